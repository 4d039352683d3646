// A lossless code for an array of 8-byte numbers that is sent again and again, and changes
// smoothly in time, however rough it is in space. Both ends keep its last five versions. Each word
// is predicted from its own five, and only the low bytes of the error are kept.
// See journal/remembering-strips.md.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/buffer.hpp"

namespace tidelock {

class Trend {
 public:
  static constexpr std::size_t kVersions = 5;

  // The memory that a trend of such an array takes.
  static std::size_t weight(std::size_t bytes) { return blocks_in(bytes) * sizeof(Block); }

  explicit Trend(std::size_t bytes) : bytes_(bytes), blocks_(blocks_in(bytes)) {}

  std::size_t bytes() const { return bytes_; }
  std::uint64_t versions() const { return versions_; }  // so far

  // Takes the next version, which has bytes() bytes, and appends its code.
  void encode(Bytes plain, Buffer& coded);
  // Takes the next version from its code. False if that is nonsense, which spoils the trend.
  bool decode(Bytes coded, Buffer& plain);
  void copy_last(Buffer& plain) const;

 private:
  static constexpr std::size_t kLineBytes = 64;
  using Line = std::array<std::uint64_t, kLineBytes / 8>;
  struct alignas(kLineBytes) Block {
    std::array<Line, kVersions> lines;  // by version, in a ring
  };

  static std::size_t blocks_in(std::size_t bytes) { return (bytes + kLineBytes - 1) / kLineBytes; }
  template <class Code>
  bool pass(Code code);

  std::size_t bytes_;
  std::uint64_t versions_ = 0;
  std::vector<Block> blocks_;
};

}  // namespace tidelock
