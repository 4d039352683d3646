// For cases that put messages and faults in order. The cues are files in the current folder.
#pragma once

#include <fstream>
#include <string>

#include "harness/sleepers.hpp"
#include "messaging/support.hpp"

namespace test {

inline void send_number(int number, int to, int tag = 0) {
  CHECK_MPI(MPI_Send(&number, 1, MPI_INT, to, tag, world));
}

inline int receive_number(int from, int tag = 0) {
  int number = 0;
  CHECK_MPI(MPI_Recv(&number, 1, MPI_INT, from, tag, world, MPI_STATUS_IGNORE));
  return number;
}

inline void touch(const std::string& name) { fclose(fopen(name.c_str(), "w")); }

inline void await_file(const std::string& name) {
  while (access(name.c_str(), F_OK) != 0) usleep(1'000);
}

inline pid_t stop_own_engine() {
  // The engine's parent would resume it.
  std::string skipped;
  pid_t agent = 0;
  std::ifstream("/proc/" + std::to_string(getppid()) + "/stat") >> skipped >> skipped >> skipped >>
      agent;
  CHECK(agent > 1);
  stop_process(agent);
  stop_process(getppid());
  return agent;
}

inline void resume_own_engine(pid_t agent) {
  kill(getppid(), SIGCONT);
  kill(agent, SIGCONT);
}

}  // namespace test
