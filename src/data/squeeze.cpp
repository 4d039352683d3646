// The code: the number of words, then half a byte for each with the length of its error, then the
// errors, and last enough zeros for whole words to be read.
#include "data/squeeze.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

namespace tidelock {
namespace {

using Word = std::uint64_t;
static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kWord = sizeof(Word);
constexpr std::size_t kSampleWords = 256;

// By length. Those over a word occur only in nonsense.
constexpr auto kMasks = [] {
  std::array<Word, 16> masks{};
  for (std::size_t i = 1; i < masks.size(); ++i) masks[i] = masks[i - 1] << 8 | 0xff;
  return masks;
}();

// Follows a parabola through the last three words. It counts in integers, so no bit is rounded.
class Predictor {
 public:
  // The sign goes into the lowest bit.
  Word error_of(Word word) {
    const Word error = word - guess();
    pass(word);
    return error << 1 ^ -(error >> 63);
  }
  Word word_of(Word error) {
    pass(guess() + (error >> 1 ^ -(error & 1)));
    return last_;
  }

 private:
  Word guess() const { return 3 * (last_ - second_) + third_; }
  void pass(Word word) { third_ = second_, second_ = last_, last_ = word; }

  Word last_ = 0;
  Word second_ = 0;
  Word third_ = 0;
};

Word load(const std::byte* place) {
  Word word = 0;
  std::memcpy(&word, place, kWord);
  return word;
}

std::size_t length_of(Word error) { return (71 - std::countl_zero(error | 1)) / 8 - (error == 0); }
std::size_t errors_start(std::size_t words) { return kWord + (words + 1) / 2; }
bool is_worth_it(std::size_t coded, std::size_t plain) { return 5 * coded <= 4 * plain; }

bool looks_smooth(const std::byte* sample) {
  Predictor predictor;
  std::size_t bytes = kSampleWords / 2;
  for (std::size_t i = 0; i < kSampleWords; ++i)
    bytes += length_of(predictor.error_of(load(sample + i * kWord)));
  return is_worth_it(bytes, kSampleWords * kWord);
}

}  // namespace

bool squeeze(Bytes plain, Buffer& coded) {
  const Word words = plain.size() / kWord;
  if (plain.size() % kWord != 0 || words < kSampleWords ||
      !looks_smooth(&plain[(words - kSampleWords) / 2 * kWord])) {
    return false;
  }
  coded.resize(errors_start(words) + plain.size() + kWord);
  std::byte* const start = coded.data();
  std::memcpy(start, &words, kWord);
  std::byte* next = start + errors_start(words);
  Predictor predictor;
  const auto add = [&](std::size_t i) {
    const Word error = predictor.error_of(load(&plain[i * kWord]));
    std::memcpy(next, &error, kWord);
    next += length_of(error);
    return length_of(error);
  };
  for (std::size_t i = 0; i < words; i += 2) {
    const std::size_t low = add(i);
    start[kWord + i / 2] = static_cast<std::byte>(low | (i + 1 < words ? add(i + 1) << 4 : 0));
  }
  coded.resize(std::fill_n(next, kWord, std::byte{}) - start);
  return is_worth_it(coded.size(), plain.size());
}

bool unsqueeze(Bytes coded, std::size_t most, Buffer& plain) {
  if (coded.size() < kWord) return false;
  const Word words = load(coded.data());
  if (words > most / kWord) return false;
  plain.resize(words * kWord);
  std::byte* const to = plain.data();
  std::size_t next = errors_start(words);
  Predictor predictor;
  for (std::size_t i = 0; i < words; ++i) {
    if (next + kWord > coded.size()) return false;
    const auto length = std::to_integer<std::size_t>(coded[kWord + i / 2]) >> (i % 2 * 4) & 15;
    const Word word = predictor.word_of(load(&coded[next]) & kMasks[length]);
    std::memcpy(to + i * kWord, &word, kWord);
    next += length;
  }
  return next + kWord == coded.size();
}

}  // namespace tidelock
