#include "protocol/checkpoint/codec.hpp"

#include <lz4.h>

#include <algorithm>
#include <array>
#include <utility>

#include "data/squeeze.hpp"
#include "data/trim.hpp"
#include "protocol/checkpoint/changes.hpp"
#include "protocol/disk/checksum.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

constexpr std::size_t kShortest = 1024;  // that is worth compressing
constexpr int kLongestStreak = 16;

// Follows the code of a compressed piece.
struct Trailer {
  std::uint64_t checksum = 0;  // of the plain bytes, so that no fault of a code gives wrong ones
  std::array<std::uint64_t, 15> samples{};
};

// They lie an odd number of words apart, so that they follow no column of an array.
auto samples_of(Bytes plain) {
  decltype(Trailer::samples) samples;
  const std::size_t apart = ((plain.size() / 8 / samples.size()) - 1) | 1;
  for (std::size_t i = 0; i < samples.size(); ++i)
    std::memcpy(&samples[i], &plain[(i * apart + apart / 2) * 8], 8);
  return samples;
}

Trailer trailer_of(Bytes coded) {
  coded = coded.last(sizeof(Trailer));
  return wire::take<Trailer>(coded).value();
}

// False unless that saves a fifth.
bool compress(Code code, Bytes plain, Buffer& coded, Effort& allowance) {
  allowance -= std::ssize(plain) / 2;
  if (code == Code::kSqueezed) return squeeze(plain, coded);
  coded.resize(plain.size() * 4 / 5);
  coded.resize(LZ4_compress_default(
      reinterpret_cast<const char*>(plain.data()), reinterpret_cast<char*>(coded.data()),
      static_cast<int>(plain.size()), static_cast<int>(coded.size())));
  return !coded.empty();
}

bool decompress(Code code, Bytes coded, std::size_t length, Buffer& plain) {
  if (code == Code::kSqueezed) return unsqueeze(coded, length, plain) && plain.size() == length;
  if (code == Code::kTrimmed) return untrim(coded, length, plain);
  plain.resize(length);
  return std::cmp_equal(
      LZ4_decompress_safe(reinterpret_cast<const char*>(coded.data()),
                          reinterpret_cast<char*>(plain.data()), static_cast<int>(coded.size()),
                          static_cast<int>(length)),
      length);
}

}  // namespace

bool Coded::suits(std::size_t length) const {
  if (!is_compressed()) return bytes.size() == (code == Code::kZeros ? 0 : length);
  return code <= Code::kTrimmed && length >= kShortest && bytes.size() > sizeof(Trailer) &&
         bytes.size() <= length;
}

const std::byte* Coded::decode(std::size_t length, Buffer& spare, Effort& allowance) const {
  if (!is_compressed()) return code == Code::kZeros ? zeros() : bytes.data();
  allowance -= static_cast<Effort>(length / 3);
  const Bytes body = bytes.first(bytes.size() - sizeof(Trailer));
  const bool is_sound = decompress(code, body, length, spare);
  return is_sound && disk::checksum(spare.view()) == trailer_of(bytes).checksum ? spare.data()
                                                                                : nullptr;
}

bool Coded::is_far_from(Bytes plain) const {
  if (!is_compressed()) return false;
  const auto before = trailer_of(bytes).samples;
  const auto now = samples_of(plain);
  std::size_t differing = 0;
  for (std::size_t i = 0; i < now.size(); ++i) differing += now[i] != before[i] ? 1 : 0;
  return 4 * differing > now.size();
}

Coded Encoder::encode(Bytes plain, Effort& allowance) {
  thread_local Buffer steady;
  thread_local Buffer best;
  thread_local Buffer other;
  if (std::memcmp(plain.data(), zeros(), plain.size()) == 0) return {};
  if (plain.size() < kShortest) return {Code::kPlain, plain};
  const bool stays_plain = left_-- > 0 && code_ == Code::kPlain;
  if (stays_plain && !is_frugal_) return {Code::kPlain, plain};
  steady.resize(plain.size());
  std::ranges::copy(plain, steady.data());
  plain = steady.view();
  if (!stays_plain && (left_ < 0 || !compress(code_, plain, best, allowance))) {
    Code winner =
        compress(Code::kSqueezed, plain, best, allowance) ? Code::kSqueezed : Code::kPlain;
    if (compress(Code::kLz4, plain, other, allowance) &&
        (winner == Code::kPlain || other.size() < best.size())) {
      std::swap(best, other);
      winner = Code::kLz4;
    }
    streak_ = std::exchange(code_, winner) == winner ? std::min(2 * streak_, kLongestStreak) : 1;
    left_ = streak_ - 1;
  }
  Code code = code_;
  if (code == Code::kPlain) {
    if (!is_frugal_ || !trim(plain, best) || best.size() + sizeof(Trailer) >= plain.size())
      return {code, plain};
    allowance -= std::ssize(plain) / 4;
    code = Code::kTrimmed;
  }
  const Trailer trailer{disk::checksum(plain), samples_of(plain)};
  std::memcpy(best.extend(sizeof trailer), &trailer, sizeof trailer);
  return {code, best.view()};
}

}  // namespace tidelock::protocol::checkpoint
