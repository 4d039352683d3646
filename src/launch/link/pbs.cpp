#include "launch/link/pbs.hpp"

#include <unistd.h>

#include "base/format.hpp"
#include "launch/system/process.hpp"

namespace tidelock::launch {
namespace {

// Takes the job's id, a process and the job's PATH. PBS's settings are written for a shell to read.
// Torque has pbs_track in place of pbs_attach.
constexpr const char* kAttach = R"(
  conf=${PBS_CONF_FILE:-/etc/pbs.conf}
  [ -r "$conf" ] && . "$conf"
  PATH=${PBS_EXEC:+$PBS_EXEC/bin:}$PATH${3:+:$3}
  if command -v pbs_track > /dev/null; then said=$(pbs_track -j "$1" -a "$2" 2>&1)
  else said=$(pbs_attach -j "$1" -p "$2" 2>&1)
  fi || printf %s "${said:-it refused}"
)";

std::string launchers_variable(const Plan& plan, const std::string& name) {
  for (const std::string& setting : plan.environment) {
    if (setting.starts_with(name + "=")) return setting.substr(name.size() + 1);
  }
  return "";
}

}  // namespace

std::string attach_to_pbs(const Plan& plan, MachineId self) {
  if (plan.hosts[self].local || plan.remote.by_srun) return "";
  const std::string job = launchers_variable(plan, "PBS_JOBID");
  // A login that PBS has made itself, as by pbs_tmrsh, has a task of its own.
  const char* task = std::getenv("PBS_TASKNUM");
  if (job.empty() || (task != nullptr && task != launchers_variable(plan, "PBS_TASKNUM")))
    return "";
  const std::string trouble = output_of(
      {"sh", "-c", kAttach, "sh", job, std::to_string(getpid()), launchers_variable(plan, "PATH")});
  return trouble.empty() ? "" : formatted("PBS may neither count nor end the ranks: {}", trouble);
}

}  // namespace tidelock::launch
