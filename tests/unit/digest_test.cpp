// Digests against a model: a report is spoiled exactly if a store has changed a byte that it still
// calls safe to roll back.
#include <gtest/gtest.h>

#include <ctime>
#include <random>

#include "data/strided.hpp"
#include "protocol/rma/digests.hpp"

namespace tidelock::protocol {
namespace {

constexpr std::int64_t kBytes = 100'000;

class Story {
 public:
  explicit Story(std::uint64_t seed) : random_(seed) {
    for (std::byte& byte : bytes_) byte = static_cast<std::byte>(random_());
    Writer holder;
    ledger_.open();
    for (int i = 0; i < 6; ++i) {
      const Run run = draw_run();
      ledger_.record(holder, run);
      mark(run, true);
    }
    Effort allowance = kSlice;
    ledger_.file(holder, 1, Cause::kFailed, false, allowance);
    digests_.add(ledger_);
    in_slices([&](Effort& slice) { return digests_.take(memory_, slice); });
  }

  // With no `before`, as a restore does.
  void write(bool knows_before) {
    Run run = draw_run();
    if (!knows_before) run = {run.offset, run.length};
    if (below(2) == 0) run = {run.limit() - run.length, run.length, run.count, -run.stride};
    std::vector<std::byte> before(run.bytes());
    gather(before.data(), bytes_.data(), run);
    mark(run, false);
    digests_.rewritten(memory_, run, knows_before ? before.data() : nullptr);
  }

  // Returns whether there was such a byte.
  bool store(bool into_torn) {
    const auto found = std::find(torn_.begin() + below(kBytes), torn_.end(), into_torn);
    if (found == torn_.end()) return false;
    bytes_[found - torn_.begin()] ^= std::byte{1} << below(8);
    return true;
  }

  bool is_spoiled() {
    const std::uint64_t number = digests_.next_comparison();
    in_slices([&](Effort& slice) { return digests_.compare_through(number, memory_, slice); });
    return ledger_.reports().back()->is_spoiled;
  }

  bool rewrite_all() {
    digests_.rewritten(memory_, {0, kBytes}, nullptr);
    return digests_.empty();
  }

  // Nearly all of the run lies beyond the report.
  bool rewrite_bytewise(std::int64_t blocks) {
    std::vector<std::byte> before = bytes_;
    digests_.rewritten(memory_, {0, 1, blocks, 1}, before.data());
    return digests_.empty();
  }

 private:
  struct Plain final : Memory {
    explicit Plain(std::byte* bytes) : Memory(bytes) {}
  };

  std::int64_t below(std::int64_t limit) { return static_cast<std::int64_t>(random_() % limit); }

  Run draw_run() {
    const std::int64_t offset = below(kBytes / 2);
    const std::int64_t length = 1 + below(below(2) == 0 ? 20 : 20'000);
    const std::int64_t stride = length + 1 + below(50);
    return {offset, length, 1 + below(kBytes / 2 / stride), stride};
  }

  void mark(const Run& run, bool torn) {
    for_each_block({&run, 1}, [&](const Stretch& block) {
      for (std::int64_t at = block.begin; at < block.end; ++at) {
        bytes_[at] = static_cast<std::byte>(random_());
        torn_[at] = torn;
      }
    });
  }

  template <class Job>
  static void in_slices(Job job) {
    for (Effort slice = 1; job(slice) != Progress::kDone;) slice = 1000;
  }

  std::mt19937_64 random_;
  std::vector<std::byte> bytes_ = std::vector<std::byte>(kBytes);
  std::vector<bool> torn_ = std::vector<bool>(kBytes);
  Plain memory_{bytes_.data()};
  Ledger ledger_;
  Digests digests_;
};

TEST(Digests, SeeAStoreIntoTornBytesAndNoOther) {
  int spoiled = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Story story(seed);
    for (std::uint64_t i = 0; i < seed % 5; ++i) {
      story.write(i != 2);
      story.store(false);
      ASSERT_FALSE(story.is_spoiled()) << seed;
    }
    if (!story.store(true)) continue;
    ASSERT_TRUE(story.is_spoiled()) << seed;
    ++spoiled;
  }
  EXPECT_GT(spoiled, 50);
}

TEST(Digests, GoOnceAllIsRewritten) { EXPECT_TRUE(Story(1).rewrite_all()); }

TEST(Digests, AWriteCostsNoMoreThanTheReportsOwnBlocks) {
  Story story(1);
  const std::clock_t began = std::clock();
  EXPECT_TRUE(story.rewrite_bytewise(5'000'000'000));
  EXPECT_LT(std::clock() - began, 2 * CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace tidelock::protocol
