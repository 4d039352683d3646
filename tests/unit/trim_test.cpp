// The code for rough fields.
#include "data/trim.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <random>

#include "protocol/checkpoint/codec.hpp"

namespace tidelock {
namespace {

// So many in a hundred are any bits at all.
std::vector<double> field(std::mt19937_64& random, std::size_t count, unsigned odd) {
  std::normal_distribution<double> rough(0,
                                         std::ldexp(1, static_cast<int>(random() % 2000) - 1000));
  std::vector<double> all(count);
  for (double& each : all)
    each = random() % 100 < odd ? std::bit_cast<double>(random()) : rough(random);
  return all;
}

TEST(Trim, EveryBitComesBackAndDamageStaysWithinBounds) {
  std::mt19937_64 random(1);
  int trimmed = 0;
  for (int i = 0; i < 400; ++i) {
    const auto numbers = field(random, 1 + random() % 8192, i % 15);
    const Bytes plain = std::as_bytes(std::span(numbers));
    Buffer coded;
    Buffer back;
    if (!trim(plain, coded)) continue;
    ++trimmed;
    ASSERT_LE(16 * coded.size(), 15 * plain.size());
    ASSERT_TRUE(untrim(coded.view(), plain.size(), back));
    ASSERT_TRUE(std::ranges::equal(back.view(), plain));
    ASSERT_FALSE(untrim(coded.view().first(plain.size() * 3 / 4), plain.size(), back));
    std::memset(coded.extend(4), 0xFF, 4);
    ASSERT_FALSE(untrim(coded.view(), plain.size(), back));
  }
  EXPECT_GT(trimmed, 200);
  EXPECT_LT(trimmed, 400);
}

TEST(Trim, OnlyAFrugalEncoderTakesTheTime) {
  using namespace protocol::checkpoint;
  std::mt19937_64 random(2);
  const auto numbers = field(random, 8192, 0);
  const Bytes plain = std::as_bytes(std::span(numbers));
  protocol::Effort effort = 0;
  EXPECT_EQ(Encoder().encode(plain, effort).code, Code::kPlain);
  const Coded coded = Encoder(true).encode(plain, effort);
  EXPECT_LT(coded.bytes.size(), plain.size() * 89 / 100);
  ASSERT_TRUE(coded.suits(plain.size()));
  Buffer back;
  ASSERT_NE(coded.decode(plain.size(), back, effort), nullptr);
  EXPECT_TRUE(std::ranges::equal(back.view(), plain));
  EXPECT_EQ(Encoder(true)
                .encode(std::as_bytes(std::span<const double>(field(random, 8192, 100))), effort)
                .code,
            Code::kPlain);
}

}  // namespace
}  // namespace tidelock
