// The forms in which a piece of a segment is kept. It is coded once, and then copied, sent and kept
// as it is. See journal/coded-copies.md.
#pragma once

#include "base/buffer.hpp"
#include "protocol/rma/effort.hpp"

namespace tidelock::protocol::checkpoint {

enum class Code : std::uint8_t { kZeros, kPlain, kSqueezed, kLz4, kTrimmed };

struct Coded {
  Code code = Code::kZeros;
  Bytes bytes;

  bool is_compressed() const { return code > Code::kPlain; }
  // Whether it can stand for that many bytes.
  bool suits(std::size_t length) const;
  // Null if it is damaged. The result may lie in `spare`.
  const std::byte* decode(std::size_t length, Buffer& spare, Effort& allowance) const;
  // True only if much of `plain` differs from it. It looks at a few words, and decodes nothing.
  bool is_far_from(Bytes plain) const;
};

// For the pieces of one segment in turn. Neighbours tend to suit the same code, so it compares the
// codes only now and then.
class Encoder {
 public:
  Encoder() = default;
  // A frugal one also takes the time to save about an eighth, where no code saves a fifth.
  explicit Encoder(bool is_frugal) : is_frugal_(is_frugal) {}

  bool is_frugal() const { return is_frugal_; }
  // `plain` may change meanwhile. The result lasts until this thread's next call.
  Coded encode(Bytes plain, Effort& allowance);

 private:
  bool is_frugal_ = false;
  Code code_ = Code::kPlain;
  int streak_ = 1;  // pieces from one comparison to the next
  int left_ = 0;
};

}  // namespace tidelock::protocol::checkpoint
