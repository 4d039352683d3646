// The code is a Frame, the low bits of each word's distance from its base, a word of zeros, and
// last a Stray for each word that lies outside the frame.
#include "data/trim.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>

namespace tidelock {
namespace {

using Word = std::uint64_t;
static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kWord = sizeof(Word);
constexpr std::size_t kSamples = 64;
constexpr std::uint32_t kNarrowest = 48;  // so that a Stray holds the rest
constexpr std::uint32_t kWidest = 56;     // so that one load reads it from any bit

struct Frame {
  Word base;
  std::uint32_t width;
  std::int32_t turn;  // 1 if signs differ, which then go into the lowest bit

  Word mask() const { return (Word{1} << width) - 1; }
  std::size_t strays_at(std::size_t words) const {
    return sizeof(Frame) + (words * width + 7) / 8 + kWord;
  }
};

struct Stray {
  std::uint16_t index;
  std::uint16_t high;
};

template <class T = Word>
T load(const std::byte* place) {
  T value{};
  std::memcpy(&value, place, sizeof value);
  return value;
}

// The one that would take the fewest bits for a sample, with equal room on both sides of that.
std::optional<Frame> find_frame(Bytes plain) {
  std::array<Word, kSamples> sample{};
  const std::size_t apart = (plain.size() / kWord / kSamples - 1) | 1;
  for (std::size_t i = 0; i < kSamples; ++i) sample[i] = load(&plain[i * apart * kWord]);
  Frame frame{.turn =
                  std::ranges::any_of(sample, [&](Word each) { return (each ^ sample[0]) >> 63; })};
  for (Word& each : sample) each = std::rotl(each, frame.turn);
  std::ranges::sort(sample);
  std::optional<Frame> best;
  std::size_t fewest = 60 * kSamples;
  for (frame.width = kNarrowest; frame.width <= kWidest; ++frame.width) {
    for (std::size_t low = 0, high = 0; high < kSamples; ++high) {
      while (sample[high] - sample[low] > frame.mask()) ++low;
      const std::size_t strays = kSamples - (high + 1 - low);
      const std::size_t bits = frame.width * kSamples + strays * 8 * sizeof(Stray);
      if (bits >= fewest) continue;
      fewest = bits;
      frame.base = sample[low] - (frame.mask() - (sample[high] - sample[low])) / 2;
      best = frame;
    }
  }
  return best;
}

}  // namespace

bool trim(Bytes plain, Buffer& coded) {
  const std::size_t words = plain.size() / kWord;
  if (plain.size() % kWord != 0 || words < 2 * kSamples || words > UINT16_MAX + 1) return false;
  const auto found = find_frame(plain);
  if (!found) return false;
  const Frame frame = *found;
  coded.resize(plain.size() * 15 / 16);
  std::memcpy(coded.data(), &frame, sizeof frame);
  std::byte* next = coded.data() + sizeof frame;
  std::byte* strays = coded.data() + frame.strays_at(words);
  std::byte* const end = coded.data() + coded.size();
  std::memset(strays - kWord, 0, kWord);
  Word pending = 0;
  for (std::size_t i = 0, bits = 0; i < words; ++i) {
    const Word word = std::rotl(load(plain.data() + i * kWord), frame.turn) - frame.base;
    pending |= (word & frame.mask()) << bits;
    std::memcpy(next, &pending, kWord);
    bits += frame.width;
    next += bits / 8;
    pending >>= bits / 8 * 8;
    bits %= 8;
    if (word <= frame.mask()) [[likely]]
      continue;
    if (end - strays < std::ptrdiff_t{sizeof(Stray)}) return false;
    const Stray stray{static_cast<std::uint16_t>(i),
                      static_cast<std::uint16_t>(word >> frame.width)};
    std::memcpy(strays, &stray, sizeof stray);
    strays += sizeof stray;
  }
  coded.resize(strays - coded.data());
  return true;
}

bool untrim(Bytes coded, std::size_t length, Buffer& plain) {
  if (length % kWord != 0 || coded.size() < sizeof(Frame)) return false;
  const auto frame = load<Frame>(coded.data());
  const std::size_t words = length / kWord;
  const std::size_t strays_at = frame.strays_at(words);
  if (frame.width < kNarrowest || frame.width > kWidest || coded.size() < strays_at ||
      (coded.size() - strays_at) % sizeof(Stray) != 0) {
    return false;
  }
  plain.resize(length);
  const auto restore = [frame, from = coded.data() + sizeof frame, to = plain.data()](std::size_t i,
                                                                                      Word high) {
    const Word low = load(from + i * frame.width / 8) >> i * frame.width % 8 & frame.mask();
    const Word word = std::rotr((high << frame.width | low) + frame.base, frame.turn & 1);
    std::memcpy(to + i * kWord, &word, kWord);
  };
  for (std::size_t i = 0; i < words; ++i) restore(i, 0);
  for (std::size_t at = strays_at; at < coded.size(); at += sizeof(Stray)) {
    const auto stray = load<Stray>(&coded[at]);
    if (stray.index >= words) return false;
    restore(stray.index, stray.high);
  }
  return true;
}

}  // namespace tidelock
