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

TEST(SqueezeTest, GivesBackEveryBit) {
  for (std::size_t words = 256; words < 9000; words += 37) {
    std::mt19937_64 random(words);
    const auto numbers = field(random, words);
    const Bytes plain = std::as_bytes(std::span(numbers));
    Buffer coded;
    Buffer again;
    ASSERT_TRUE(squeeze(plain, coded));
    EXPECT_LT(coded.size(), plain.size() * 2 / 3);
    EXPECT_FALSE(unsqueeze(coded.view(), plain.size() - 1, again));
    ASSERT_TRUE(unsqueeze(coded.view(), plain.size(), again));
    EXPECT_TRUE(std::ranges::equal(again.view(), plain));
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
  for (std::size_t pair = 0; pair < kWords / 2; ++pair) {
    std::vector<std::byte> altered(coded.data(), coded.data() + coded.size());
    altered[8 + pair] = std::byte{0xff};
    EXPECT_FALSE(unsqueeze(altered, 1 << 16, again));
  }
}

}  // namespace
}  // namespace tidelock
