// How far SIGTERM or the time limit has taken a machine: see cluster::Stop.
#pragma once

#include <cstdint>

namespace tidelock::protocol {

// Of several, the last counts.
enum class StopCause : std::uint8_t { kNone, kAllHosts, kLauncher, kTimeLimit };

enum class StopStage : std::uint8_t {
  kNone,
  kWarned,   // this host has had SIGTERM, and the job may yet stop
  kLeaving,  // the others have had their time, and go on without it
  // The job stops.
  kSaving,
  kSealing,  // all have saved, so no rank may have another answer
  kWriting,  // none can, so whatever was confirmed is on its way to the disk
  kOver,
};

struct StopState {
  StopStage stage = StopStage::kNone;
  StopCause cause = StopCause::kNone;  // from kSaving on
  bool has_savers = false;             // some rank of the job has made a State or Queue call
  bool is_astir = false;               // the job, or some machine that remains, has been warned
};

}  // namespace tidelock::protocol
