// A rank attaches and detaches at random, and then scribbles over its log. The engine must take
// just the attached bytes for the window, and must survive the nonsense.
#include <gtest/gtest.h>
#include <unistd.h>

#include <bitset>
#include <random>

#include "engine/local/dynamic_memory.hpp"

namespace tidelock::engine {
namespace {

using wire::RegionLog;

constexpr std::int64_t kBytes = 128;

class Bench {
 public:
  explicit Bench(std::uint64_t seed) : random_(seed) {}

  // A third are detachments. Changes that overlap, or name no region, must have no effect.
  void change() {
    const std::int64_t address = below(kBytes - 32);
    const std::int64_t size = below(3) == 0 ? -1 : 1 + below(32);
    append({address, size});
    if (size < 0) {
      for (int i = 0; i < sizes_[address]; ++i) attached_.reset(address + i);
      sizes_[address] = 0;
    } else if (attached_bytes({address, size}) == 0) {
      for (int i = 0; i < size; ++i) attached_.set(address + i);
      sizes_[address] = size;
    }
  }

  // Returns whether the run was attached.
  bool check() {
    const Run run = any_run();
    const bool attached = attached_bytes(run) == run.bytes();
    EXPECT_EQ(memory_.has_attached({&run, 1}), attached);
    EXPECT_EQ(log_->read, log_->written);
    return attached;
  }

  void scribble() {
    append({number(), number()});
    if (below(50) == 0) log_->written = number();
    if (below(50) == 0) log_->read = number();
    const Run run = any_run();
    const Run negative{-1 - below(kBytes), 1 + below(kBytes)};
    memory_.has_attached({&run, 1});
    EXPECT_FALSE(memory_.has_attached({&negative, 1}));
  }

 private:
  std::int64_t below(std::uint64_t limit) { return static_cast<std::int64_t>(random_() % limit); }
  std::int64_t number() {
    return below(2) == 0 ? below(kBytes) - 8 : static_cast<std::int64_t>(random_()) >> below(64);
  }
  Run any_run() { return {24 + below(64), 1 + below(8), 1 + below(3), below(25) - 12}; }

  std::int64_t attached_bytes(const Run& run) const {
    std::int64_t found = 0;
    for (std::int64_t i = 0; i < run.bytes(); ++i) {
      found += attached_[run.offset + i / run.length * run.stride + i % run.length] ? 1 : 0;
    }
    return found;
  }

  void append(RegionLog::Change change) {
    log_->changes[log_->written++ % RegionLog::kChanges] = change;
  }
  Mapping make_log() {
    Mapping mapping = Mapping::unshared(sizeof(RegionLog), alignof(RegionLog));
    log_ = mapping.as<RegionLog>();
    return mapping;
  }

  std::mt19937_64 random_;
  std::bitset<kBytes> attached_;
  std::array<std::int64_t, kBytes> sizes_{};  // of the region that starts there
  const Job job_{.machines = {{"m0"}}, .machine_of = {0}};
  const Directory directory_{job_};
  Arena arena_{directory_, 0, {}};
  Ports ports_{directory_, 0, arena_};
  Gates gates_{arena_, ports_};
  Exposures exposures_{arena_};
  RegionLog* log_ = nullptr;
  RankPort& owner_ = *ports_.find(0);
  const pid_t pid_ = owner_.pid = getpid();
  std::byte mark_{};
  DynamicMemory memory_{gates_, exposures_, owner_,
                        wire::Expose{.mark = reinterpret_cast<std::uintptr_t>(&mark_)}, make_log()};
};

TEST(Fuzz, Regions) {
  for (std::uint64_t seed = 0; seed < 10 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Bench bench(seed);
    int attached = 0;
    for (std::size_t i = 0; i < RegionLog::kChanges; ++i) bench.change();
    for (std::size_t i = 0; i < RegionLog::kChanges; ++i) {
      attached += bench.check() ? 1 : 0;
      bench.change();
    }
    EXPECT_GT(attached, 400) << "too few runs are attached";
    EXPECT_LT(attached, 3600) << "too few runs are refused";
    for (int i = 0; i < 300; ++i) bench.scribble();
  }
}

}  // namespace
}  // namespace tidelock::engine
