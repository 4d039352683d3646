// The bytes of one window, as its target's engine reaches them.
#pragma once

#include <memory>

#include "protocol/rma/gate.hpp"

namespace tidelock::protocol {

class Memory {
 public:
  enum class Result : std::uint8_t {
    kDone,
    kFault,      // the program has unmapped the bytes
    kOwnerGone,  // the process has ended
  };

  virtual ~Memory() = default;

  // Where the engine has the window mapped, if it has. Otherwise it uses the methods below.
  std::byte* base() const { return base_; }

  // These two copy between `runs`, which are within the window, and their packed bytes.
  virtual Result read(std::span<const Run> /*runs*/, std::byte* /*packed*/) {
    return Result::kFault;
  }
  virtual Result write(std::span<const Run> /*runs*/, const std::byte* /*packed*/) {
    return Result::kFault;
  }

  // Null if local ranks cannot get there by themselves.
  virtual std::unique_ptr<Gate> make_gate() { return nullptr; }

 protected:
  explicit Memory(std::byte* base) : base_(base) {}

 private:
  std::byte* base_;
};

}  // namespace tidelock::protocol
