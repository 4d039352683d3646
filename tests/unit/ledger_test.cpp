// The ledger against a model that keeps one entry for each byte, with logs short and long.
#include "protocol/rma/ledger.hpp"

#include <gtest/gtest.h>
#include <malloc.h>

#include <list>
#include <random>

namespace tidelock::protocol {
namespace {

constexpr int kClean = -1;

using ByteFlags = std::vector<int>;  // kClean, or a range's flags

std::vector<wire::Ranges> read_all(Ledger::Reader& reader, Effort slice = kSlice) {
  std::vector<wire::Ranges> all;
  std::vector<wire::Ranges> some;
  for (bool done = false; !done; all.insert(all.end(), some.begin(), some.end())) {
    Effort allowance = slice;
    done = reader.read(some, allowance);
  }
  return all;
}

std::vector<wire::Ranges> read_newest(Ledger& ledger) {
  Ledger::Reader reader(ledger, ledger.reports().back());
  return read_all(reader);
}

void file(Ledger& ledger, Writer& writer, bool in_doubt = false) {
  Effort allowance = kSlice;
  ledger.file(writer, 0, Cause::kFailed, in_doubt, allowance);
}

class LedgerTest : public testing::TestWithParam<int> {
 protected:
  // The bytes lie across the border of two groups of tiles.
  static constexpr std::int64_t kBase = (1 << 20) - 20'000;
  static constexpr std::int64_t kBytes = 1 << 16;

  struct Holder {
    Writer writer;
    ByteFlags unsaved = ByteFlags(kBytes, kClean);
  };

  std::int64_t below(std::int64_t limit) { return static_cast<std::int64_t>(random_() % limit); }

  tidelock::Run draw_run() {
    const std::int64_t length = 1 + below(4);
    const std::int64_t kind = below(2000);
    if (kind == 0) return {below(kBytes - 20'000), 1 + below(20'000)};
    if (kind < 4) return {below(20'000), 1 + below(90), 1 + below(200), 1 + below(200)};
    if (kind < 20) return {kBytes - 5 - below(999), length, 1 + below(6), -below(12'000)};
    // These come from a small set, so that some repeat and some go on from the one before.
    if (kind < 500) return {64 * below(8) + 16'200 * below(4), length, 4, 16};
    return {below(kBytes - length), length};
  }

  void write(Holder& holder) {
    const tidelock::Run run = draw_run();
    ledger_.record(holder.writer, {kBase + run.offset, run.length, run.count, run.stride});
    for (std::int64_t i = 0; i < run.bytes(); ++i) {
      const std::int64_t byte = run.offset + i / run.length * run.stride + i % run.length;
      const auto rewrite = [&](ByteFlags& flags) {
        if (flags[byte] != kClean) flags[byte] |= wire::kRewritten;
      };
      for (Holder& other : holders_) rewrite(other.unsaved);
      for (ByteFlags& report : reports_) rewrite(report);
      holder.unsaved[byte] = 0;
    }
  }

  void acknowledge(Holder& holder) {
    holder.writer.acknowledge(holder.writer.acknowledged + 1);
    for (int& flags : holder.unsaved) flags |= wire::kInDoubt;
  }

  void confirm(Holder& holder) {
    ledger_.confirm(holder.writer, holder.writer.acknowledged);
    for (int& flags : holder.unsaved) flags = (flags & wire::kInDoubt) != 0 ? kClean : flags;
  }

  void reclaim(Holder& holder) {
    if (below(6) == 0) {
      ledger_.file_direct(kBase + kBytes, 0, Cause::kFailed);
      reports_.emplace_back(kBytes, wire::kDirect);
      return;
    }
    const bool in_doubt = below(2) == 0;
    file(ledger_, holder.writer, in_doubt);
    for (int& flags : reports_.emplace_back(holder.unsaved)) {
      if (flags != kClean && !in_doubt) flags &= wire::kRewritten;
    }
  }

  static ByteFlags by_byte(const std::vector<wire::Ranges>& packed) {
    ByteFlags flags(kBytes, kClean);
    std::int64_t last_end = -1;
    std::uint64_t last_flags = 0;
    for (const auto& [run, its_flags] : packed) {
      for (std::int64_t i = 0, start = run.offset; i < run.count; ++i, start += run.stride) {
        EXPECT_TRUE(start > last_end || (start == last_end && its_flags != last_flags));
        last_end = start + run.length;
        last_flags = its_flags;
        std::fill(flags.begin() + std::max<std::int64_t>(start - kBase, 0),
                  flags.begin() + (last_end - kBase), its_flags);
      }
    }
    return flags;
  }

  void check() {
    ASSERT_EQ(ledger_.reports().size(), reports_.size());
    for (std::size_t i = 0; i < reports_.size(); ++i) {
      Ledger::Reader reader(ledger_, ledger_.reports()[i]);
      ASSERT_TRUE(by_byte(read_all(reader, 1 + below(5000))) == reports_[i]);
    }
  }

  void retire_some() {
    const std::int64_t count = below(std::ssize(reports_) + 1);
    if (count > 0) ledger_.retire(ledger_.reports()[count - 1]->id);
    reports_.erase(reports_.begin(), reports_.begin() + count);
    Effort allowance = 1;
    ledger_.sweep(allowance);
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  std::list<Holder> holders_;
  std::vector<ByteFlags> reports_;
  Ledger ledger_;
};

TEST_P(LedgerTest, ReportsAreExact) {
  const std::size_t most_holders = 1 + GetParam() % 3;
  for (int round = 0; round < 120; ++round) {
    for (; holders_.size() < most_holders; ledger_.open()) holders_.emplace_back();
    const auto holder = std::next(holders_.begin(), below(std::ssize(holders_)));
    for (std::int64_t writes = below(below(9) == 0 ? 40000 : 200); writes > 0; --writes) {
      write(*holder);
    }
    const std::int64_t choice = below(9);
    if (choice < 2) acknowledge(*holder);
    if (choice == 1 || choice == 2) confirm(*holder);
    if (choice == 3 || choice == 4) check();
    if (choice == 4) retire_some();
    if (choice == 5 || choice == 6) reclaim(*holder);
    if (choice >= 5 && choice <= 7) {
      ledger_.close(holder->writer);
      holders_.erase(holder);
    }
  }
  check();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LedgerTest, testing::Range(0, 9));

TEST(Ledger, AStridedWriteIsReportedAsItsDescription) {
  Ledger ledger;
  Writer writer;
  ledger.open();
  for (std::int64_t i = 0; i < 2048; ++i) ledger.record(writer, {i * 8192 * 24, 8, 8192, 24});
  file(ledger, writer);
  EXPECT_EQ(ledger.reports().back()->summary.bytes, 2048 * 8192 * 8);
  const auto packed = read_newest(ledger);
  ASSERT_EQ(packed.size(), 1);
  EXPECT_EQ(packed[0].run.count, 2048 * 8192);
  EXPECT_EQ(packed[0].run.stride, 24);
}

TEST(Ledger, AReaderFinishesWhileWritersGoOnAndItsReportIsRetired) {
  Ledger ledger;
  Writer dead;
  Writer live;
  ledger.open();
  ledger.open();
  ledger.record(dead, {64, 8});
  file(ledger, dead);
  const auto write_column = [&](std::int64_t column) {
    ledger.record(live, {8 * column, 8, 1000, 64});
    live.acknowledge(live.acknowledged + 1);
    ledger.confirm(live, live.acknowledged);
  };
  for (int i = 0; i < 1000; ++i) write_column(1 + i % 7);
  write_column(0);
  Ledger::Reader reader(ledger, ledger.reports().back());
  ledger.retire(ledger.newest());
  std::vector<wire::Ranges> ranges;
  for (int slices = 0;; ++slices) {
    ASSERT_LT(slices, 2000);
    for (int column = 0; column < 8; ++column) write_column(column);
    Effort allowance = 1;
    if (reader.read(ranges, allowance)) break;
  }
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_EQ(ranges[0].flags, wire::kRewritten);
}

TEST(Ledger, AReaderHasLittleToFoldHoweverManyColumnsWereWritten) {
  Ledger ledger;
  Writer dead;
  ledger.open();
  ledger.record(dead, {0, 8, 1 << 18, 16});
  file(ledger, dead);
  for (std::int64_t column = 0; column < 2000; ++column) {
    ledger.record_saved({column, 8, 8000, 500});
  }
  Ledger::Reader reader(ledger, ledger.reports().back());
  std::vector<wire::Ranges> ranges;
  Effort allowance = 20 * kSlice;
  EXPECT_TRUE(reader.read(ranges, allowance));
}

class LedgerMemory : public testing::Test {
 protected:
  void SetUp() override {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "the sanitizers have their own heap";
#endif
  }
  static std::size_t in_use() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

  const std::size_t before_ = in_use();
  Ledger ledger_;
};

TEST_F(LedgerMemory, OfALongLogIsFreedByTheNextShortEpoch) {
  const auto epoch = [&](std::int64_t writes) {
    Writer writer;
    ledger_.open();
    for (std::int64_t i = 0; i < writes; ++i) ledger_.record(writer, {2 * i, 1});
    ledger_.close(writer);
  };
  epoch(10'000);
  EXPECT_GT(in_use(), before_ + 400'000);  // the next may be as long
  epoch(1);
  EXPECT_LT(in_use(), before_ + 50'000);
}

TEST_F(LedgerMemory, LevelsOffInAnEpochOfMillionsOfWrites) {
  Writer writer;
  ledger_.open();
  std::mt19937_64 random(1);  // NOLINT(cert-msc51-cpp)
  for (int i = 0; i < 3'000'000; ++i) {
    const auto offset = static_cast<std::int64_t>(random() % (1 << 22));
    ledger_.record(writer, {offset, 1 + offset % 97});
  }
  EXPECT_LT(in_use(), before_ + (4 << 20));
}

}  // namespace
}  // namespace tidelock::protocol
