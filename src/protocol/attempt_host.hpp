// What a machine has its host do for the attempts that have ranks there.
#pragma once

#include "protocol/attempt.hpp"

namespace tidelock::protocol {

// With which a machine leaves an ensemble whose members remain to be run.
inline constexpr int kUnfinishedStatus = 75;
inline constexpr int kUnrunnableStatus = 126;
// Ends the reason of a job that fails because of a queue. Another job would do no better.
inline constexpr std::string_view kUnreadableQueue =
    "cannot be read from the checkpoint folder; `tidelock checkpoints` says why";

// A team has only the second.
enum class AttemptStep : std::uint8_t {
  kPrepare,  // on its first machine: make its folder, and run the prepare command
  kCollect,  // once its ranks here have ended: write their output, and end what they left running
  kCheck,    // on its first machine, after a status of 0
};

// All calls come from the control plane's thread, and none may block or call back.
class AttemptHost {
 public:
  virtual AttemptScheduler& scheduler() = 0;
  virtual bool has_check() const = 0;

  // The other calls for a world come between these two.
  virtual void begin_attempt(WorldId world) = 0;
  virtual void end_attempt(WorldId world) = 0;
  // Machine::step_ended() must follow, also if the attempt is killed.
  virtual void run_step(WorldId world, AttemptStep step) = 0;
  // Its ranks are to get SIGTERM, and time to save. This and the next come at most once.
  virtual void warn_attempt(WorldId world, AttemptCause cause) = 0;
  // Ends whatever of it runs now.
  virtual void kill_attempt(WorldId world, AttemptCause cause) = 0;

  // Every machine is told of these for every team, right after its scheduler.
  virtual void team_started(WorldId /*world*/) {}
  virtual void team_ended(WorldId /*world*/, const AttemptResult& /*result*/) {}
  virtual void team_waits(std::uint32_t /*team*/) {}  // for slots

 protected:
  ~AttemptHost() = default;
};

}  // namespace tidelock::protocol
