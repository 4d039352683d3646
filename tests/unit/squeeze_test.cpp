// The code for smooth fields gives back every bit, and reads no nonsense out of bounds.
#include "data/squeeze.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <random>
#include <vector>

namespace tidelock {
namespace {

// A wave through zero, with dry land, and here and there any bits at all.
std::vector<std::uint64_t> field(std::mt19937_64& random, std::size_t words) {
  std::vector<std::uint64_t> made(words);
  for (std::size_t i = 0; i < words; ++i) {
    const double height = std::sin((static_cast<double>(i) - 99) * 1e-6);
    made[i] = random() % 50 == 0 ? random()
              : i % 97 < 20      ? 0
                                 : std::bit_cast<std::uint64_t>(height);
  }
  return made;
}

// Rows of a wave with this many bits of noise, each of which starts anew.
std::vector<std::uint64_t> rows_of(std::size_t length, int noise, std::size_t words) {
  std::mt19937_64 random(length + noise);
  std::vector<std::uint64_t> made(words);
  double start = 0;
  for (std::size_t i = 0; i < words; ++i) {
    if (i % length == 0) start = static_cast<double>(random() % 1000);
    const double height = 3 + 0.9 * std::sin(start + static_cast<double>(i % length) * 1e-3);
    made[i] = std::bit_cast<std::uint64_t>(height) ^ random() >> 1 >> (63 - noise);
  }
  return made;
}

// Returns the code's share of the plain size, which is 1 for numbers that are turned down.
double check_round_trip(const std::vector<std::uint64_t>& numbers) {
  const Bytes plain = std::as_bytes(std::span(numbers));
  Buffer coded;
  Buffer again;
  if (!squeeze(plain, coded)) return 1;
  EXPECT_FALSE(unsqueeze(coded.view(), plain.size() - 1, again));
  EXPECT_TRUE(unsqueeze(coded.view(), plain.size(), again));
  EXPECT_TRUE(std::ranges::equal(again.view(), plain)) << numbers.size();
  return static_cast<double>(coded.size()) / static_cast<double>(plain.size());
}

// A field with fewer words is mostly the rough part around its zero.
constexpr std::size_t kShortField = 1500;

TEST(SqueezeTest, GivesBackEveryBit) {
  for (std::size_t words = 256; words < 9000; words += 37) {
    std::mt19937_64 random(words);
    const auto numbers = words < kShortField ? rows_of(words, 0, words) : field(random, words);
    EXPECT_LT(check_round_trip(numbers), 2.0 / 3) << words;
  }
}

TEST(SqueezeTest, TurnsDownAShortRoughFieldOrGivesItBackWhole) {
  std::size_t taken = 0;
  for (std::size_t words = 0; words < kShortField; ++words) {
    std::mt19937_64 random(words);
    taken += check_round_trip(field(random, words)) < 1 ? 1 : 0;
  }
  EXPECT_GT(taken, kShortField / 2);
}

TEST(SqueezeTest, FindsRowsOfAnyLength) {
  for (std::size_t length = 40; length <= 256; ++length) {
    const auto numbers = rows_of(length, 0, 8195);
    Buffer coded;
    ASSERT_TRUE(squeeze(std::as_bytes(std::span(numbers)), coded));
    EXPECT_LT(coded.size(), numbers.size() * 18 / 8) << length;
  }
}

TEST(SqueezeTest, GivesBackErrorsOfEveryWidth) {
  for (int noise = 0; noise < 64; ++noise) {
    auto numbers = rows_of(30 + noise, 0, 8000 + noise);
    std::ranges::copy(rows_of(30 + noise, noise, 500), numbers.end() - 500);
    const Bytes plain = std::as_bytes(std::span(numbers));
    Buffer coded;
    Buffer again;
    ASSERT_TRUE(squeeze(plain, coded) && unsqueeze(coded.view(), plain.size(), again));
    EXPECT_TRUE(std::ranges::equal(again.view(), plain)) << noise;
  }
}

TEST(SqueezeTest, TurnsDownNoiseEvenAroundASmoothSample) {
  std::vector<std::uint64_t> numbers(8192);
  std::ranges::generate(numbers, std::mt19937_64(numbers.size()));
  Buffer coded;
  EXPECT_FALSE(squeeze(std::as_bytes(std::span(numbers)), coded));
  std::fill_n(numbers.begin() + 3900, 400, 0);
  EXPECT_FALSE(squeeze(std::as_bytes(std::span(numbers)), coded));
}

TEST(SqueezeTest, RefusesACodeThatIsCutShortOrHasAWrongLength) {
  constexpr std::size_t kWords = 300;
  std::mt19937_64 random(kWords);
  const auto numbers = field(random, kWords);
  Buffer coded;
  Buffer again;
  ASSERT_TRUE(squeeze(std::as_bytes(std::span(numbers)), coded));
  for (std::size_t size = 0; size < coded.size(); ++size) {
    const std::vector<std::byte> cut(coded.data(), coded.data() + size);
    EXPECT_FALSE(unsqueeze(cut, 1 << 16, again));
  }
  for (std::size_t column = 0; column < kWords / 4; ++column) {
    std::vector<std::byte> altered(coded.data(), coded.data() + coded.size());
    altered[8 + column] = std::byte{0xff};
    EXPECT_FALSE(unsqueeze(altered, 1 << 16, again));
  }
}

}  // namespace
}  // namespace tidelock
