// The words are cut into stretches of one length, which are coded side by side. A column has one
// word of each. The code is a Head, a byte for each column with its order and its width, the errors
// of all columns in those widths, and last enough zeros for whole words to be read.
#include "data/squeeze.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <cstdint>
#include <cstring>

#include "data/widest_vectors.hpp"

namespace tidelock {
namespace {

using Word = std::uint64_t;
static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kWord = sizeof(Word);
constexpr std::size_t kSampleWords = 256;
constexpr std::size_t kLongestPeriod = 256;
constexpr std::size_t kStretches = 4;
constexpr std::size_t kOrders = 6;
constexpr std::size_t kRowsForEachChoice = 8;

using Column [[gnu::vector_size(kStretches * kWord)]] = Word;

struct Head {
  std::uint32_t words;
  std::uint32_t columns;
};

// In bits. Up to this many can be read from any bit with one load.
constexpr unsigned kLongestField = 56;
constexpr auto kWidths = [] {
  std::array<std::uint8_t, 256 / kOrders> widths{};
  for (std::size_t i = 1; i < widths.size(); ++i) widths[i] = widths[i - 1] + (i <= 18 ? 1 : 2);
  return widths;
}();
static_assert(kWidths.back() == 64);
// By bits: the index of the least width that holds them.
constexpr auto kWidthFor = [] {
  std::array<std::uint8_t, 65> indices{};
  for (std::size_t bits = 1; bits < indices.size(); ++bits)
    indices[bits] = indices[bits - 1] + (kWidths[indices[bits - 1]] < bits ? 1 : 0);
  return indices;
}();

Word load(const std::byte* place) {
  Word word = 0;
  std::memcpy(&word, place, kWord);
  return word;
}

// Guess i follows the polynomial through the last i + 1 words. It counts in integers, so no bit is
// rounded.
struct Predictor {
  // The sign goes into the lowest bit. Returns the bits in the largest.
  [[gnu::always_inline]] std::uint8_t find_errors(std::size_t order, const Column& words,
                                                  Column& errors) const {
    errors = words - guesses[order];
    errors = errors << 1 ^ -(errors >> 63);
    return std::bit_width(errors[0] | errors[1] | errors[2] | errors[3]);
  }
  [[gnu::always_inline]] void pass(const Column& words) {
    Column below{};
    Column sum{};
    for (Column& guess : guesses) {
      sum += words - below;
      below = guess;
      guess = sum;
    }
  }

  Column guesses[kOrders]{};  // NOLINT(modernize-avoid-c-arrays): a template drops the attribute
};

struct BitWriter {
  [[gnu::always_inline]] void add(Word field, unsigned width) {
    pending |= field << bits;
    std::memcpy(next, &pending, kWord);
    bits += width;
    next += bits / 8;
    pending >>= bits & ~7U;
    bits %= 8;
  }
  [[gnu::always_inline]] void add(const Column& fields, unsigned width) {
    if (kStretches * width <= kLongestField) {
      return add(fields[0] | fields[1] << width | fields[2] << 2 * width | fields[3] << 3 * width,
                 kStretches * width);
    }
    const unsigned excess = width <= kLongestField ? 0 : 8;
    for (std::size_t i = 0; i < kStretches; ++i) {
      if (excess != 0) add(fields[i] & 0xff, excess);
      add(fields[i] >> excess, width - excess);
    }
  }

  std::byte* next;
  Word pending = 0;
  unsigned bits = 0;  // that are pending
};

// The bits in the third difference at each word, which needs three words before the first.
[[gnu::always_inline]] inline void find_roughness(const std::byte* first,
                                                  std::span<std::uint8_t> roughness) {
  for (std::uint8_t& bits : roughness) {
    const Word error =
        load(first) - load(first - 3 * kWord) - 3 * (load(first - kWord) - load(first - 2 * kWord));
    bits = std::bit_width(error << 1 ^ -(error >> 63));
    first += kWord;
  }
}

// An array is roughest where each of its rows starts. Stretches that are whole rows apart have
// those places in the same columns. Returns the length of a row, or 0 for noise.
[[gnu::always_inline]] inline std::size_t find_period(Bytes plain) {
  std::array<std::uint8_t, kSampleWords + kLongestPeriod> roughness{};
  const std::size_t usable = plain.size() / kWord - 3;
  const std::size_t count = std::min(roughness.size(), usable);
  find_roughness(&plain[(3 + (usable - count) / 2) * kWord], {roughness.data(), count});
  int bits = 0;
  for (std::size_t i = 0; i < kSampleWords; ++i) bits += roughness[i];
  if (bits > 48 * int{kSampleWords}) return 0;
  decltype(roughness) leaps{};
  for (std::size_t i = 2; i < count; ++i)
    leaps[i] = std::max(roughness[i] - std::max(roughness[i - 1], roughness[i - 2]) - 4, 0);
  std::size_t best = 1;
  int least = INT_MAX;
  const std::size_t longest = std::min(kLongestPeriod, usable / (4 * kStretches));
  for (std::size_t period = 1; period <= longest && least > 0; ++period) {
    int mismatch = 0;
    for (std::size_t i = 0; i < kSampleWords; ++i)
      mismatch += std::abs(leaps[i] - leaps[i + period]);
    if (mismatch < least) least = mismatch, best = period;
  }
  return best;
}

// Returns the length of the code, or 0 for noise.
[[gnu::always_inline]] inline std::size_t encode(Bytes plain, Buffer& coded) {
  const std::size_t period = find_period(plain);
  if (period == 0) return 0;
  const std::size_t words = plain.size() / kWord;
  const std::size_t rows = (words - 1) / (kStretches * period) + 1;
  const std::size_t columns = rows * period;
  coded.resize(sizeof(Head) + columns * (1 + sizeof(Column)) + 2 * kWord);
  const Head head{static_cast<std::uint32_t>(words), static_cast<std::uint32_t>(columns)};
  std::memcpy(coded.data(), &head, sizeof head);
  std::byte* const choices = coded.data() + sizeof head;
  BitWriter writer{choices + columns};
  Predictor predictor;
  std::array<std::uint8_t, kLongestPeriod> orders{};  // by place in the row
  const auto word = [&](std::size_t i) { return load(&plain[std::min(i, words - 1) * kWord]); };
  for (std::size_t row = 0, at = 0; row < rows; ++row) {
    const bool tries_all = row == 0 || row % kRowsForEachChoice == 1;
    for (std::uint8_t& order : std::span(orders.data(), period)) {
      const Column values{word(at), word(at + columns), word(at + 2 * columns),
                          word(at + 3 * columns)};
      Column errors;
      for (std::uint8_t each = 0, least = UINT8_MAX; tries_all && each < kOrders; ++each) {
        const std::uint8_t bits = predictor.find_errors(each, values, errors);
        order = bits < least ? each : order;
        least = std::min(least, bits);
      }
      const std::size_t index = kWidthFor[predictor.find_errors(order, values, errors)];
      predictor.pass(values);
      choices[at++] = static_cast<std::byte>(index * kOrders + order);
      writer.add(errors, kWidths[index]);
    }
  }
  writer.add(0, 7);
  return std::fill_n(writer.next, kWord, std::byte{}) - coded.data();
}

[[gnu::always_inline]] inline bool decode(Bytes coded, std::size_t columns, std::byte* plain) {
  std::size_t next = 8 * (sizeof(Head) + columns);
  const std::size_t end = 8 * (coded.size() - kWord);
  const auto field_at = [&](std::size_t bit) { return load(&coded[bit / 8]) >> bit % 8; };
  const auto word_at = [&](std::size_t bit) { return field_at(bit) | field_at(bit + 8) << 8; };
  Predictor predictor;
  for (std::size_t at = 0; at < columns; ++at) {
    const auto choice = std::to_integer<std::uint8_t>(coded[sizeof(Head) + at]);
    if (choice / kOrders >= kWidths.size()) return false;
    const Word width = kWidths[choice / kOrders];
    if (next + kStretches * width > end) return false;
    Column errors;
    if (kStretches * width <= kLongestField) {
      const Word all = field_at(next);
      errors = Column{all, all >> width, all >> 2 * width, all >> 3 * width} & ~(~Word{0} << width);
    } else {
      errors = Column{word_at(next), word_at(next + width), word_at(next + 2 * width),
                      word_at(next + 3 * width)};
      errors &= ~Word{0} >> (64 - width);
    }
    next += kStretches * width;
    const Column values = predictor.guesses[choice % kOrders] + (errors >> 1 ^ -(errors & 1));
    predictor.pass(values);
    for (std::size_t i = 0; i < kStretches; ++i) {
      const Word word = values[i];
      std::memcpy(plain + (i * columns + at) * kWord, &word, kWord);
    }
  }
  return end - next < 8;
}

}  // namespace

bool squeeze(Bytes plain, Buffer& coded) {
  if (plain.size() % kWord != 0 || plain.size() < kSampleWords * kWord) return false;
  coded.resize(
      with_widest_vectors([&]() __attribute__((always_inline)) { return encode(plain, coded); }));
  return !coded.empty() && 5 * coded.size() <= 4 * plain.size();
}

bool unsqueeze(Bytes coded, std::size_t most, Buffer& plain) {
  if (coded.size() < sizeof(Head)) return false;
  const auto head = std::bit_cast<Head>(load(coded.data()));
  const std::size_t room = head.columns * kStretches;
  if (head.words > most / kWord || head.words > room ||
      room > head.words + kStretches * kLongestPeriod ||
      coded.size() < sizeof head + head.columns + kWord) {
    return false;
  }
  plain.resize(room * kWord);
  const bool is_sound = with_widest_vectors([&]() __attribute__((always_inline)) {
    return decode(coded, head.columns, plain.data());
  });
  plain.resize(head.words * kWord);
  return is_sound;
}

}  // namespace tidelock
