// Operations that recur shrink, come back bit for bit, and take only the memory that they may.
#include "protocol/link/series.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace tidelock::protocol {
namespace {

using Array = std::vector<std::byte>;

// Rough in space, and smooth in time. An odd length cuts its last number short.
Array field(int number, int step, std::size_t bytes = 8000) {
  std::mt19937_64 random(number);
  std::uniform_real_distribution<double> between(35, 60);
  std::vector<double> values(bytes / 8 + 1);
  for (double& value : values) value = between(random) + std::sin(between(random) + step * 0.005);
  const Bytes all = std::as_bytes(std::span(values)).first(bytes);
  return {all.begin(), all.end()};
}

Array noise(int seed, std::size_t bytes = 8000) {
  std::mt19937 random(seed);
  Array array(bytes);
  for (std::byte& each : array) each = static_cast<std::byte>(random());
  return array;
}

struct SeriesTest : testing::Test {
  static constexpr std::size_t kBudget = 1 << 20;

  SeriesTest() {
    for (int i = 0; i <= Squeezer::kLeastSamples; ++i) path.note_rate(100'000'000, now);
  }

  // One epoch. Returns the share of its bytes that crosses the link.
  double send(const std::vector<Array>& arrays, Rank target = 1) {
    const wire::Header header{.kind = wire::Kind::kOperation, .destination = target};
    double plain = 0;
    double crossed = 0;
    for (const Array& array : arrays) {
      const bool is_coded = sent.encode({header, array}, path, !received.is_full(), now, code);
      plain += static_cast<double>(array.size());
      crossed += static_cast<double>(is_coded ? code.size() : array.size());
      codes += is_coded ? 1 : 0;
      // A receiver that lacks a lease comes back to the record.
      for (int times = 0; is_coded && times < 1 + codes % 2; ++times) {
        Buffer restored;
        EXPECT_TRUE(received.decode(code.view(), restored));
        EXPECT_TRUE(std::ranges::equal(restored.view(), array));
      }
    }
    sent.note_sync(header);
    pass(10ms);
    return crossed / plain;
  }
  void pass(Time time) {
    for (const SeriesEnd& end : sent.take_ended(now += time)) received.forget(end);
  }

  Time now{};
  Squeezer path;
  SeriesBudget sender_budget{2 * kBudget};
  SeriesBudget receiver_budget{kBudget};
  SentSeries sent{sender_budget};
  ReceivedSeries received{receiver_budget};
  Buffer code;
  int codes = 0;
};

TEST_F(SeriesTest, RoughFieldsOfOneLengthShrinkInAnyOrderAndInAnyEpochs) {
  for (int step = 0; step < 30; ++step) {
    const double first = send({field(step % 2, step), field(1 - step % 2, step)});
    const double second = send({field(2, step)});
    if (step > 6) EXPECT_LT(std::max(first, second), 0.3);
  }
}

TEST_F(SeriesTest, FieldsThatStartAlikeDoNotShareASeries) {
  for (int step = 0; step < 30; ++step) {
    const double share = send({field(0, step), field(0, -2 * step)});
    if (step > 6) EXPECT_LT(share, 0.3);
  }
}

TEST_F(SeriesTest, EveryLengthAndEveryWidthOfErrorComesBack) {
  for (const std::size_t bytes : {1024, 1025, 1087, 4100, 65584, 71424}) {
    for (int step = 0; step < 20; ++step) {
      Array array = field(0, 0, bytes);
      array[step % 8] ^= std::byte{0xa5};
      array.back() = static_cast<std::byte>(step);
      send({array});
      EXPECT_LE(code.size(), wire::kMaxBodyBytes);
    }
  }
  EXPECT_EQ(codes, 6 * 19);
}

TEST_F(SeriesTest, NoiseIsNeverCoded) {
  for (int step = 0; step < 300; ++step) send({noise(step), noise(-step - 1)});
  EXPECT_EQ(codes, 0);
}

TEST_F(SeriesTest, NoiseThatFoolsTheSamplesIsSeldomCoded) {
  for (int step = 0; step < 3000; ++step) {
    Array array = noise(step, 8192);
    for (int i = 0; i < 8; ++i) std::fill_n(&array[8 * (127 * i + 127)], 8, std::byte{});
    send({array});
  }
  EXPECT_EQ(codes, 3 * SentSeries::kMostPoor);
}

TEST_F(SeriesTest, NoneBeginsWhileTheReceiverIsFullAndIdleOnesMakeRoom) {
  const auto coded_in_last_of_three_steps = [&](Rank first) {
    for (int step = 0; step < 3; ++step) {
      codes = 0;
      for (Rank target = first; target < first + 40; ++target) send({field(0, step)}, target);
    }
    return codes;
  };
  const int fitting = static_cast<int>(kBudget / Trend::weight(8000)) + 1;
  EXPECT_EQ(coded_in_last_of_three_steps(0), fitting);
  EXPECT_EQ(coded_in_last_of_three_steps(100), 0);
  pass(SentSeries::kKeptFor);
  EXPECT_EQ(coded_in_last_of_three_steps(200), fitting);
}

TEST_F(SeriesTest, NoneBeginsWhileTheSenderIsFull) {
  send({field(0, 0)});
  auto others = sender_budget.charge(2 * kBudget);
  send({field(0, 1)});
  EXPECT_EQ(codes, 0);
  others.reset();
  send({field(0, 2)});
  EXPECT_EQ(codes, 1);
}

TEST_F(SeriesTest, ACodeThatIsCutShortOrOutOfTurnIsRefused) {
  send({field(0, 0, 1024)});
  send({field(0, 1, 1024)});
  Buffer plain;
  for (std::size_t bytes = 0; bytes < code.size(); ++bytes) {
    const Array part(code.data(), code.data() + bytes);
    EXPECT_FALSE(ReceivedSeries(receiver_budget).decode(part, plain));
  }
  send({field(0, 2, 1024)});
  EXPECT_FALSE(ReceivedSeries(receiver_budget).decode(code.view(), plain));
}

}  // namespace
}  // namespace tidelock::protocol
