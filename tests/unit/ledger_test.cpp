// The ledger against a model that keeps one entry for each byte, with logs short and long.
#include "protocol/rma/ledger.hpp"

#include <gtest/gtest.h>
#include <malloc.h>

#include <list>
#include <random>

namespace tidelock::protocol {
namespace {

constexpr std::int64_t kWindow = 1 << 16;
constexpr int kClean = -1;

using ByteFlags = std::vector<int>;  // kClean, or a range's flags

ByteFlags by_byte(const RangeMap<Mark>& ranges) {
  ByteFlags flags(kWindow, kClean);
  std::int64_t last_end = -1;
  Mark last_mark;
  for (const auto& [start, piece] : ranges.pieces()) {
    EXPECT_TRUE(start > last_end || (start == last_end && piece.value != last_mark));
    std::fill(flags.begin() + start, flags.begin() + piece.end, piece.value.flags);
    last_end = piece.end;
    last_mark = piece.value;
  }
  return flags;
}

struct Holder {
  Writer writer;
  ByteFlags unsaved = ByteFlags(kWindow, kClean);
};

class LedgerTest : public testing::TestWithParam<int> {
 protected:
  std::int64_t below(std::int64_t limit) { return static_cast<std::int64_t>(random_() % limit); }

  void write(Holder& holder) {
    const std::int64_t length = 1 + below(4);
    // Strided runs come from a small set, so that some repeat.
    const tidelock::Run run = below(4) == 0 ? tidelock::Run{64 * below(512), length, 4, 16}
                                            : tidelock::Run{below(kWindow - length), length};
    ledger_.record(holder.writer, run);
    for (std::int64_t i = 0; i < run.bytes(); ++i) {
      const std::int64_t byte = run.offset + i / length * run.stride + i % length;
      const auto rewrite = [&](ByteFlags& flags) {
        if (flags[byte] != kClean) flags[byte] |= wire::kRewritten;
      };
      for (Holder& other : holders_) rewrite(other.unsaved);
      for (ByteFlags& report : reports_) rewrite(report);
      holder.unsaved[byte] = 0;
    }
  }

  void flush(Holder& holder) {
    holder.writer.acknowledged = ++holder.writer.position;
    ledger_.confirm(holder.writer, holder.writer.acknowledged);
    holder.unsaved.assign(kWindow, kClean);
  }

  void reclaim(Holder& holder) {
    ledger_.file(holder.writer, 0, Cause::kFailed, false);
    reports_.push_back(holder.unsaved);
  }

  void check_and_retire() {
    while (!ledger_.settle()) {
    }
    ASSERT_EQ(ledger_.reports().size(), reports_.size());
    for (std::size_t i = 0; i < reports_.size(); ++i) {
      ASSERT_EQ(by_byte(ledger_.reports()[i].ranges), reports_[i]);
    }
    ledger_.retire(ledger_.newest());
    reports_.clear();
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  std::list<Holder> holders_;
  std::vector<ByteFlags> reports_;
  Ledger ledger_;
};

TEST_P(LedgerTest, ReportsAreExact) {
  const std::size_t most_holders = 1 + GetParam() % 3;
  for (int round = 0; round < 80; ++round) {
    while (holders_.size() < most_holders) ledger_.open(holders_.emplace_back().writer);
    const auto holder = std::next(holders_.begin(), below(std::ssize(holders_)));
    for (std::int64_t writes = below(below(6) == 0 ? 40000 : 200); writes > 0; --writes) {
      write(*holder);
    }
    const std::int64_t choice = below(6);
    if (choice == 0) flush(*holder);
    if (choice == 1) check_and_retire();
    if (choice == 2) reclaim(*holder);
    if (choice == 2 || choice == 3) {
      ledger_.close(holder->writer);
      holders_.erase(holder);
    }
  }
  check_and_retire();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LedgerTest, testing::Range(0, 9));

TEST(LedgerMemory, OfALongLogIsFreedByTheNextShortEpoch) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers have their own heap";
#endif
  const auto in_use = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  Ledger ledger;
  const auto epoch = [&](std::int64_t writes) {
    Writer writer;
    ledger.open(writer);
    for (std::int64_t i = 0; i < writes; ++i) ledger.record(writer, tidelock::Run{2 * i, 1});
    ledger.close(writer);
  };
  const std::size_t before = in_use();
  epoch(10'000);
  EXPECT_GT(in_use(), before + 400'000);  // the next may be as long
  epoch(1);
  EXPECT_LT(in_use(), before + 50'000);
}

}  // namespace
}  // namespace tidelock::protocol
