// mpiexec, which is also the program that it starts on other hosts.
#include <fmt/format.h>

#include "launch/agent/agent.hpp"
#include "launch/front/join_plan.hpp"
#include "launch/front/launcher.hpp"
#include "launch/front/srun_share.hpp"
#include "launch/link/remote_start.hpp"
#include "launch/machine/singleton.hpp"
#include "launch/machine/task_proxy.hpp"
#include "launch/plan/make_plan.hpp"
#include "launch/system/command.hpp"
#include "launch/system/network.hpp"
#include "mpi/port/singleton.hpp"
#include "mpi/port/srun_task.hpp"

namespace tidelock::launch {
namespace {

int run(const Strings& arguments) {
  if ((arguments.size() == 2 || arguments.size() == 3) && arguments[0] == kAgentOption) {
    auto [plan, self] = read_invitation(arguments[1]);
    Fd launcher = arguments.size() == 3 ? inherited_socket(arguments[2])
                                        : start_connecting(plan.remote.launcher);
    return run_agent(std::move(plan), self, std::move(launcher));
  }
  if (arguments.size() == 3 && arguments[0] == mpi::port::kOwnEngineOption) {
    return serve_singleton(std::stoi(arguments[1]), std::stoi(arguments[2]));
  }
  if (arguments.size() == 1 && arguments[0] == mpi::port::kSrunTaskOption) return serve_srun_task();
  if (arguments.size() == 2 && arguments[0] == mpi::port::kSrunStayOption) {
    return stay_for_srun_job(arguments[1]);
  }
  if (arguments.size() == 1 && arguments[0] == kProxyOption) return run_proxy();
  CommandLine request = parse_command_line(arguments);
  if (request.action == CommandLine::Action::kRun)
    return run_launcher(request.join.empty() ? make_plan(std::move(request))
                                             : fetch_join_plan(request));
  const bool help = request.action == CommandLine::Action::kHelp;
  fmt::print("{}", help ? usage() : "mpiexec (Tidelock) " TIDELOCK_VERSION "\n");
  return 0;
}

}  // namespace
}  // namespace tidelock::launch

int main(int argc, char** argv) {
  return tidelock::launch::run_command([&] {
    return tidelock::launch::run({argv + 1, argv + argc});
  });
}
