// The code of each line of eight words is a byte with a width, and the eight errors in that many
// bytes each. Zeros follow the last, so that whole words can be read.
#include "data/trend.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "data/widest_vectors.hpp"

namespace tidelock {
namespace {

using Word = std::uint64_t;
static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kWord = sizeof(Word);
constexpr std::size_t kLanes = 4;
constexpr std::size_t kBlocksAhead = 24;  // the versions are cold, since a whole step has passed

using Lanes [[gnu::vector_size(kLanes * kWord)]] = Word;

struct Words {
  [[gnu::always_inline]] static Words at(const void* place) {
    Words words;
    std::memcpy(&words.low, place, sizeof(Lanes));
    std::memcpy(&words.high, static_cast<const std::byte*>(place) + sizeof(Lanes), sizeof(Lanes));
    return words;
  }
  [[gnu::always_inline]] void put(void* place) const {
    std::memcpy(place, &low, sizeof(Lanes));
    std::memcpy(static_cast<std::byte*>(place) + sizeof(Lanes), &high, sizeof(Lanes));
  }
  [[gnu::always_inline]] Words operator-(const Words& other) const {
    return {low - other.low, high - other.high};
  }
  [[gnu::always_inline]] Words operator+(const Words& other) const {
    return {low + other.low, high + other.high};
  }

  Lanes low, high;
};

}  // namespace

// `code` is given a line's number and its guesses, and sets its words or returns false. A guess
// follows the polynomial through all five versions. It counts in integers, so no bit is rounded.
template <class Code>
bool Trend::pass(Code code) {
  const bool is_first = versions_ == 0;
  std::array<std::size_t, kVersions> by_age{};  // from the oldest
  for (std::size_t i = 0; i < kVersions; ++i) by_age[i] = (versions_ + i) % kVersions;
  ++versions_;
  const auto fetch = [](const Block& block) __attribute__((always_inline)) {
    for (const Line& line : block.lines) __builtin_prefetch(&line);
  };
  for (const Block& block : std::span(blocks_).first(std::min(kBlocksAhead, blocks_.size())))
    fetch(block);
  return with_widest_vectors([ by_age, is_first, code, fetch,
                               blocks = std::span(blocks_) ]() __attribute__((always_inline)) {
    for (std::size_t at = 0; at < blocks.size(); ++at) {
      if (at + kBlocksAhead < blocks.size()) fetch(blocks[at + kBlocksAhead]);
      auto& lines = blocks[at].lines;
      const auto version = [&](std::size_t i) __attribute__((always_inline)) {
        return Words::at(&lines[by_age[i]]);
      };
      const Words inner = version(3) - version(2);
      const Words fifth = version(4) - version(1) - inner - inner;
      const Words guesses = version(0) + fifth + Words{fifth.low << 2, fifth.high << 2};
      Words words;
      if (!code(at, guesses, words)) return false;
      words.put(&lines[by_age[0]]);
      for (std::size_t i = 1; is_first && i < kVersions; ++i) words.put(&lines[i]);
    }
    return true;
  });
}

void Trend::encode(Bytes plain, Buffer& coded) {
  Line last{};
  const std::size_t whole = plain.size() / kLineBytes;
  std::ranges::copy(plain.subspan(whole * kLineBytes), reinterpret_cast<std::byte*>(&last));
  std::byte* next = coded.extend(blocks_.size() * (1 + kLineBytes) + kWord);
  pass([&next, &last, whole,
        plain ](std::size_t at, const Words& guesses, Words& words) __attribute__((always_inline)) {
    // Each word is read once, since its rank can rewrite it at any time.
    words = at < whole ? Words::at(&plain[at * kLineBytes]) : Words::at(&last);
    __builtin_prefetch(&plain[std::min((at + kBlocksAhead) * kLineBytes, plain.size() - 1)]);
    const auto [low, high] = words - guesses;
    const Words folded{low << 1 ^ -(low >> 63), high << 1 ^ -(high >> 63)};
    const Lanes all = folded.low | folded.high;
    const std::size_t width = (std::bit_width(all[0] | all[1] | all[2] | all[3]) + 7) / 8;
    Line errors;
    folded.put(&errors);
    std::byte* place = next;
    *place++ = static_cast<std::byte>(width);
#pragma GCC unroll 8
    for (const Word error : errors) std::memcpy(std::exchange(place, place + width), &error, kWord);
    next = place;
    return true;
  });
  coded.resize(std::fill_n(next, kWord, std::byte{}) - coded.data());
}

bool Trend::decode(Bytes coded, Buffer& plain) {
  plain.resize(blocks_.size() * kLineBytes);
  std::size_t read = 0;
  const bool is_sound = pass([&read, coded, to = plain.data() ](
      std::size_t at, const Words& guesses, Words& words) __attribute__((always_inline)) {
    if (read >= coded.size()) return false;
    const std::byte* next = &coded[read];
    const auto width = std::to_integer<std::size_t>(*next++);
    read += 1 + 2 * kLanes * width;
    if (width > kWord || read + kWord > coded.size()) return false;
    const auto error = [&](std::size_t i) __attribute__((always_inline)) {
      Word word = 0;
      std::memcpy(&word, next + i * width, kWord);
      return word;
    };
    const Word mask = (Word{1} << 4 * width << 4 * width) - 1;
    const Lanes low = Lanes{error(0), error(1), error(2), error(3)} & mask;
    const Lanes high = Lanes{error(4), error(5), error(6), error(7)} & mask;
    words = guesses + Words{low >> 1 ^ -(low & 1), high >> 1 ^ -(high & 1)};
    words.put(to + at * kLineBytes);
    return true;
  });
  plain.resize(bytes_);
  return is_sound && read + kWord == coded.size();
}

void Trend::copy_last(Buffer& plain) const {
  plain.clear();
  for (const Block& block : blocks_)
    std::memcpy(plain.extend(kLineBytes), &block.lines[(versions_ - 1) % kVersions], kLineBytes);
  plain.resize(bytes_);
}

}  // namespace tidelock
