// Protects one connection with the job's key. Each side sends a greeting with a fresh random
// number, and both numbers go into the connection's keys, so a recording is of no use later.
#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

#include "base/job.hpp"

namespace tidelock::launch {

struct WrongKey : std::runtime_error {
  WrongKey() : std::runtime_error("its job has a different key") {}
};

class Cipher {
 public:
  enum class Side : std::uint8_t { kCaller, kAnswerer };
  static constexpr std::size_t kGreetingBytes =
      52;  // "TLad", version [16], key tag [8], random [24]

  Cipher(const Key& job_key, Side side);

  // Lets one who lacks the key tell this job from another that has since been given its port.
  static std::string key_tag(const Key& job_key);
  static std::string key_tag_in(std::string_view greeting);

  const std::string& greeting() const { return greeting_; }
  bool ready() const { return ready_; }

  // These two throw std::runtime_error, with a message for the user.
  void accept_greeting(std::string_view theirs);
  std::string open(std::string_view sealed);
  std::string seal(std::string_view plain);

 private:
  struct Direction {
    Key key{};
    std::array<unsigned char, 12> nonce{};
  };

  Key job_key_;
  Side side_;
  std::string greeting_;
  bool ready_ = false;
  Direction out_;
  Direction in_;
};

}  // namespace tidelock::launch
