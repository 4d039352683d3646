// The engine's threads: where they run, that work is no fault, and that a stuck one is found.
#include <mpi-ext.h>
#include <sched.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <filesystem>
#include <vector>

#include "harness/program.hpp"

namespace test {
namespace {

std::vector<pid_t> threads_of(pid_t engine, const std::string& wanted) {
  std::vector<pid_t> found;
  for (const auto& task :
       std::filesystem::directory_iterator("/proc/" + std::to_string(engine) + "/task")) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    if (name == wanted) found.push_back(std::stoi(task.path().filename()));
  }
  return found;
}

MPI_Win dynamic_window(std::vector<char>& memory, MPI_Aint& address) {
  MPI_Win win;
  CHECK_MPI(MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win));
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  CHECK_MPI(MPI_Win_attach(win, memory.data(), std::ssize(memory)));
  MPI_Get_address(memory.data(), &address);
  CHECK_MPI(MPI_Bcast(&address, 1, MPI_AINT, 0, MPI_COMM_WORLD));
  return win;
}

}  // namespace

CASE(each_core_has_a_worker) {
  barrier();
  cpu_set_t mine;
  CHECK_EQ(sched_getaffinity(0, sizeof mine, &mine), 0);
  for (int beside = 0; beside != 1; sleep_for(0.01)) {  // a worker binds itself as it starts
    beside = 0;
    for (const pid_t worker : threads_of(getppid(), "tidelock-worker")) {
      cpu_set_t its;
      CHECK_EQ(sched_getaffinity(worker, sizeof its, &its), 0);
      beside += CPU_EQUAL(&mine, &its);
    }
  }
  barrier();
}

// Single bytes in a program's own memory are the dearest thing that a target can be sent.
CASE(long_work_is_no_fault) {
  constexpr int kBytes = 300'000;
  std::vector<char> memory(me == 0 ? std::size_t{kBytes} * ranks : 1);
  MPI_Aint address = 0;
  MPI_Win win = dynamic_window(memory, address);
  MPI_Datatype column;
  MPI_Type_vector(kBytes, 1, ranks, MPI_BYTE, &column);
  MPI_Type_commit(&column);
  const std::vector<char> mine(kBytes, static_cast<char>(me));
  for (const double end = now() + 6; me != 0 && now() < end;) {
    CHECK_MPI(MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win));
    CHECK_MPI(MPI_Put(mine.data(), kBytes, MPI_BYTE, 0, address + me, 1, column, win));
    CHECK_MPI(MPI_Win_unlock(0, win));
  }
  barrier();
  for (std::size_t i = 0; me == 0 && i < memory.size(); ++i) CHECK_EQ(memory[i], i % ranks);
  CHECK_MPI(MPI_Win_free(&win));
}

// Rank 1 holds a lock when one thread of its engine stops for good, and the others run on.
CASE(a_stuck_thread_is_found) {
  std::vector<char> memory(8);
  MPI_Aint address = 0;
  MPI_Win win = dynamic_window(memory, address);
  if (me == 1) {
    CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win));
    CHECK_MPI(MPI_Win_flush(0, win));
  }
  pid_t engine = getppid();
  CHECK_MPI(MPI_Bcast(&engine, 1, MPI_INT, 1, MPI_COMM_WORLD));
  barrier();
  if (me == 2) {
    const pid_t worker = threads_of(engine, "tidelock-worker").at(0);
    CHECK_EQ(ptrace(PTRACE_SEIZE, worker, 0, 0), 0);
    CHECK_EQ(ptrace(PTRACE_INTERRUPT, worker, 0, 0), 0);
    CHECK_EQ(waitpid(worker, nullptr, __WALL), worker);
    const double stuck = now();
    CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win));
    CHECK_CLASS(MPI_Win_unlock(0, win), MPIX_ERR_LOCK_RECLAIMED);
    CHECK_MSG(now() - stuck < 5, "waited %.2f s", now() - stuck);
    CHECK_EQ(ptrace(PTRACE_DETACH, worker, 0, 0), 0);
  }
  barrier();
  if (me == 1) CHECK_CLASS(MPI_Win_unlock(0, win), MPIX_ERR_LOCK_LOST);
  CHECK_MPI(MPI_Win_free(&win));
}

}  // namespace test

int main(int argc, char** argv) {
  test::join_job(argc, argv);
  test::run_case(argc, argv);
  MPI_Finalize();
}
