// Waits until other threads or processes of this host have fallen asleep or stopped.
#pragma once

#include <csignal>
#include <filesystem>
#include <future>

#include "harness/program.hpp"

namespace test {

// `state` is the kernel's letter. A process's id stands for its first thread.
inline void await_state(pid_t thread, char state) {
  const std::string path = "/proc/" + std::to_string(thread) + "/stat";
  const double deadline = now() + 30;
  for (std::string line;; sleep_for(0.001)) {
    CHECK_MSG(std::getline(std::ifstream(path), line), "%d has ended", thread);
    if (line[line.rfind(')') + 2] == state) return;
    CHECK_MSG(now() < deadline, "never in state %c: %s", state, line.c_str());
  }
}

// Returns once all of its threads have stopped.
inline void stop_process(pid_t process) {
  CHECK_EQ(kill(process, SIGSTOP), 0);
  for (const auto& task :
       std::filesystem::directory_iterator("/proc/" + std::to_string(process) + "/task")) {
    await_state(std::stoi(task.path().filename()), 'T');
  }
}

// Returns once the new thread sleeps in `body`.
template <class Body>
std::future<void> start_sleeper(Body body) {
  std::promise<pid_t> started;
  std::future<pid_t> id = started.get_future();
  auto ended = std::async(std::launch::async, [body, started = std::move(started)]() mutable {
    started.set_value(gettid());
    body();
  });
  await_state(id.get(), 'S');
  return ended;
}

// Every rank calls this. It returns at `late` once the others sleep in whatever they do next.
inline void let_others_fall_asleep(int late) {
  constexpr int kTag = 998;
  pid_t process = getpid();
  if (me != late) return CHECK_MPI(MPI_Send(&process, 1, MPI_INT, late, kTag, MPI_COMM_WORLD));
  for (int other = 0; other < ranks; ++other) {
    if (other == late) continue;
    CHECK_MPI(MPI_Recv(&process, 1, MPI_INT, other, kTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
    await_state(process, 'S');
  }
}

}  // namespace test
