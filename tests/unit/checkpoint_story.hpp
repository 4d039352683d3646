// A simulated job with one checkpoint, whose bytes follow from its step.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <numeric>

#include "base/scramble.hpp"
#include "unit/checkpoint_world.hpp"

namespace tidelock::protocol::checkpoint {

enum class Fault : std::uint8_t { kCrash, kSilence, kExpulsion, kRankDeath, kRevocation };

// Every byte depends on its place, and a third of them on the step. None is zero.
inline Contents contents_at(std::int64_t step, std::size_t segment, std::size_t size) {
  Contents bytes(size);
  for (std::size_t at = 0; at < size; at += 100) {
    const std::size_t value = at / 100 + segment + ((at / 100 + step) % 3 == 0 ? step * 7 : 0);
    std::memset(&bytes[at], static_cast<int>(1 + value % 255),
                std::min<std::size_t>(100, size - at));
  }
  return bytes;
}

inline void scramble(Contents& bytes) {
  for (std::uint64_t at = 0, word = 0; at + sizeof word <= bytes.size(); at += sizeof word) {
    std::memcpy(&word, &bytes[at], sizeof word);
    word ^= tidelock::scramble(at + 1);
    std::memcpy(&bytes[at], &word, sizeof word);
  }
}

struct Story : CheckpointWorld {
  Story(std::uint64_t seed, MachineId its_machines, Rank its_ranks_each,
        std::vector<std::size_t> its_sizes, disk::ModelFiles* folder = nullptr,
        const std::vector<std::string>& domains = {})
      : CheckpointWorld(seed, its_machines, its_ranks_each, folder, domains),
        machines(its_machines),
        ranks_each(its_ranks_each),
        sizes(std::move(its_sizes)) {}

  std::vector<Contents> all_at(std::int64_t step) const {
    std::vector<Contents> all;
    for (const std::size_t size : sizes) all.push_back(contents_at(step, all.size(), size));
    if (is_incompressible) std::ranges::for_each(all, scramble);
    return all;
  }
  std::int64_t bytes() const {
    return static_cast<std::int64_t>(std::reduce(sizes.begin(), sizes.end()));
  }

  // Living ranks, from `first` on.
  std::vector<Rank> group(Rank first) const {
    std::vector<Rank> ranks;
    const auto all = static_cast<Rank>(directory().ranks());
    for (Rank i = 0; i < all && ranks.size() < sizes.size(); ++i) {
      const Rank rank = (first + i) % all;
      if (is_alive(rank)) ranks.push_back(rank);
    }
    return ranks;
  }

  ModelCall& save(std::int64_t step, Rank first = 0) {
    ModelCall& started = call(Task::kSave, group(first), all_at(step), step);
    started.in_background = saves_in_background;
    return started;
  }
  ModelCall& restore(Rank first) { return call(Task::kRestore, group(first), all_at(kUnsaved)); }
  ModelCall& drop(Rank first) { return call(Task::kDrop, {group(first)[0]}, {Contents{}}); }
  ModelCall& sync(Rank first) { return call(Task::kSync, {group(first)[0]}, {Contents{}}); }

  bool holds(const ModelCall& done, std::int64_t step) const {
    return std::ranges::equal(done.members, all_at(step), {},
                              [](const auto& member) { return member.window->bytes; });
  }

  // The step that a finished restore gave, whose bytes are checked, or kMissing.
  std::int64_t restored(const ModelCall& done) const {
    if (done.outcome == Outcome::kMissing) return kMissing;
    EXPECT_EQ(done.outcome, Outcome::kDone);
    EXPECT_TRUE(holds(done, done.step));
    return done.step;
  }

  Outcome finish(const ModelCall& started) {
    run();
    return started.outcome;
  }

  // What the name has once all is quiet. Its copies must be complete, and nothing else be kept.
  std::int64_t settled_step(int copies = 2) {
    run();
    const ModelCall& check = restore(static_cast<Rank>(below(machines * ranks_each)));
    run();
    const std::int64_t step = restored(check);
    EXPECT_TRUE(step != kMissing || holds(check, kUnsaved));
    const std::int64_t plain = step == kMissing ? 0 : copies * bytes();
    EXPECT_TRUE(is_incompressible ? memory() == plain : memory() <= plain) << memory() << " bytes";
    const auto shown = status();
    EXPECT_TRUE(step == kMissing
                    ? shown.empty() || (shown.size() == 1 && shown[0].copies == 0)
                    : shown.size() == 1 && shown[0].step == step && shown[0].copies == copies);
    return step;
  }

  void strike(Fault fault, MachineId machine, ModelCall* during) {
    if (fault == Fault::kCrash) crash(machine);
    if (fault == Fault::kRankDeath) kill(machine * ranks_each);
    if (fault == Fault::kRevocation && during != nullptr) during->revoked = true;
    if (fault != Fault::kSilence && fault != Fault::kExpulsion) return;
    silence(machine, true);
    run(static_cast<int>(below(100)));
    fault == Fault::kSilence ? silence(machine, false) : expel(machine);
  }

  static constexpr std::int64_t kUnsaved = 1000;
  static constexpr std::int64_t kMissing = -1;
  bool saves_in_background = false;
  // With noise, each copy takes exactly the bytes of its segment. test_unit.py runs both kinds.
  bool is_incompressible = std::getenv("TEST_COMPRESSIBLE") == nullptr;
  const MachineId machines;
  const Rank ranks_each;
  const std::vector<std::size_t> sizes;
};

}  // namespace tidelock::protocol::checkpoint
