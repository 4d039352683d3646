#include "launch/machine/other_mpi_trap.hpp"

#include <fcntl.h>
#include <sys/epoll.h>

#include <filesystem>

#include "base/format.hpp"
#include "wire/other_mpis.hpp"

namespace tidelock::launch {

OtherMpiTrap::OtherMpiTrap(const Plan& plan, engine::Engine& engine) : ends_(socket_pair()) {
  fcntl(ends_.second.get(), F_SETFL, 0);  // so that the library waits, and adds no message
  const std::string prefix = std::filesystem::path(plan.remote.mpiexec).parent_path().parent_path();
  engine.poller().watch(ends_.first.get(), EPOLLIN, [this, &engine, prefix](std::uint32_t) {
    char greeting = 0;
    if (read(ends_.first.get(), &greeting, 1) != 1) return;
    engine.poller().forget(ends_.first.get());
    engine.abort_job(
        {1,
         formatted("a rank has started MPICH, or an MPI derived from it, and would run as a job "
                   "of its own. Build the program with {0}/bin/mpicc or, if it uses the standard "
                   "ABI (libmpi_abi), run it with LD_LIBRARY_PATH={0}/lib",
                   prefix)});
  });
}

void OtherMpiTrap::set_for(std::vector<int>& descriptors, Strings& settings) const {
  descriptors.push_back(ends_.second.get());
  settings.push_back(formatted("{}={}", wire::kMpichVariable, ends_.second.get()));
  settings.push_back(formatted("{}={}", wire::kOpenMpiVariable, wire::kOpenMpiValue));
}

}  // namespace tidelock::launch
