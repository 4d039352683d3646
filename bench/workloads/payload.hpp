// A buffer that is rewritten before each send and read after each receive, as a model's is.
#pragma once

#include <cstdint>
#include <vector>

namespace bench {

class Payload {
 public:
  explicit Payload(int bytes) : words_(bytes / sizeof(std::uint64_t)) {}

  std::uint64_t* data() { return words_.data(); }
  int words() const { return static_cast<int>(words_.size()); }

  // Both touch one word of every cache line. The sum of the stamps of several ranks is the stamp
  // of the sum of their values.
  void stamp(std::uint64_t value) { stamp(data(), value); }
  bool holds(std::uint64_t value) { return holds(data(), value); }

  // The same for other memory of this size.
  void stamp(std::uint64_t* words, std::uint64_t value) const {
    for (std::size_t i = 0; i < words_.size(); i += kLine) words[i] = value * (i + 1);
  }
  bool holds(const std::uint64_t* words, std::uint64_t value) const {
    std::uint64_t wrong = 0;
    for (std::size_t i = 0; i < words_.size(); i += kLine) wrong |= words[i] ^ (value * (i + 1));
    return wrong == 0;
  }

 private:
  static constexpr std::size_t kLine = 8;
  std::vector<std::uint64_t> words_;
};

}  // namespace bench
