// Runs an epoch on this machine without the engine, if it is still whole in the outbox and the
// target's gate is open. wire/gate.hpp describes the protocol.
#pragma once

#include "base/mapping.hpp"
#include "wire/gate.hpp"

namespace tidelock::mpi::rma {

class Shortcut {
 public:
  // Takes the bytes that one operation fetched.
  class Reader {
   public:
    virtual void fetched(Bytes packed) = 0;

   protected:
    ~Reader() = default;
  };

  // `size` is 0 if the window need not be mapped. Throws std::system_error.
  Shortcut(const wire::Door& door, std::int64_t size);

  bool can_run() const { return window_.data() != nullptr; }

  // Each takes the outbox position of the epoch's Lock. What follows it must be the epoch's own.

  // The records end with the unlock. If this returns false, the engine answers what is left of
  // them.
  bool run(std::uint64_t lock, Reader& reader);
  // Takes a lock that permits direct stores. The engine finds its record when it needs to.
  bool hold(std::uint64_t lock);
  // Ends such a lock, if its record is alone in the outbox and the engine has not read it.
  bool let_go(std::uint64_t lock);

 private:
  bool enter(std::uint64_t lock, std::uint64_t as);
  void leave(std::uint64_t as, bool unfinished);
  bool apply(std::uint64_t first, Reader& reader);

  wire::Gate& gate_;
  std::uint64_t token_;
  std::uint64_t mine_;
  Mapping window_;
};

}  // namespace tidelock::mpi::rma
