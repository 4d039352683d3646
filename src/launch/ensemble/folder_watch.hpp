// Finds out that an ensemble's folder hangs on this host alone, by having another host try it. If
// it hangs everywhere, or nothing shows otherwise, the best that a machine can do is to wait.
#pragma once

#include <optional>

#include "base/clock.hpp"
#include "launch/link/survey.hpp"

namespace tidelock::launch {

class FolderWatch {
 public:
  static constexpr int kLooksPerPatience = 5;

  FolderWatch(const Plan& plan, MachineId self) : plan_(plan), self_(self), witness_(self) {}

  // To be called often. `syncs` counts those that have returned on this host.
  bool hangs_only_here(Time now, bool is_waiting, std::uint64_t syncs);

 private:
  // An unbroken time in which the witness's syncs have kept returning.
  struct Spell {
    std::uint64_t syncs = 0;
    Time from{};
    Time until{};
  };

  void hear_witness(Time now);
  void ask_witness();

  const Plan& plan_;
  const MachineId self_;
  const Time patience_ = from_seconds(plan_.limits.expel_after_s);
  std::uint64_t syncs_ = 0;
  MachineId witness_;
  std::optional<Spell> spell_;
  Time ask_at_{};
  engine::Poller poller_;
  std::optional<Survey> survey_;
};

}  // namespace tidelock::launch
