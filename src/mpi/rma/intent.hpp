// This rank's intent on one window. It hosts the protocol's IntentUser: it tells the engine, waits,
// and hears the news.
#pragma once

#include <functional>

#include "mpi/core/group.hpp"
#include "mpi/port/port.hpp"
#include "protocol/origin/intent_user.hpp"

namespace tidelock::mpi::rma {

class Intent {
 public:
  // Must precede the window's exposure. Throws MPI_ERR_NO_MEM if the rank has too many windows.
  Intent(ContextId window, const Group& members);
  // Once the window is withdrawn.
  ~Intent();
  Intent(const Intent&) = delete;
  Intent& operator=(const Intent&) = delete;

  static void route(const wire::IntentNews& news);

  // What the window's epochs are under, or wait for.
  wire::Intent kind() const { return user_.intent(); }
  // Comes before an epoch. If it returns false, await_grant() follows. leave() does in any case.
  bool enter(wire::Intent kind) { return user_.enter(kind); }
  // Other threads may enter the library meanwhile.
  void await_grant(const std::function<bool()>& is_in_vain) const;
  void leave() {
    if (user_.leave()) [[unlikely]] {
      tell_engine();
      port::wake_threads();  // that were held back
    }
  }

  // As far as this rank has heard.
  bool is_recalled() const { return user_.is_recalled(); }
  bool is_overtaken() const { return user_.is_overtaken(); }
  bool is_disputed() const { return user_.is_disputed(); }
  bool has_stopped_waiting() const { return user_.has_stopped_waiting(); }
  // Asks the arbiter. Once the question is answered, is_overtaken() is up to date.
  // A question for a file must also allow for an arbiter that was frozen together with this rank.
  // Under the exclusive intent, it is answered only if that is no longer disputed.
  std::uint32_t ask(bool is_for_file = false);
  bool is_settled(std::uint32_t question) const { return is_reached(settled_, question); }
  bool is_answered(std::uint32_t question) const { return is_reached(answered_, question); }

 private:
  static bool is_reached(std::uint32_t count, std::uint32_t question) {
    return static_cast<std::int32_t>(count - question) >= 0;
  }
  void tell_engine() const;

  const ContextId window_;
  const std::uint32_t slot_;
  protocol::IntentUser user_;
  // Numbers of questions, which wrap.
  std::uint32_t asked_ = 0;
  std::uint32_t settled_ = 0;
  std::uint32_t answered_ = 0;
};

}  // namespace tidelock::mpi::rma
