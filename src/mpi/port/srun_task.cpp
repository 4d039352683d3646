#include "mpi/port/srun_task.hpp"

#include <fcntl.h>
#include <stdio_ext.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <charconv>
#include <csignal>
#include <cstdio>
#include <cstring>

#include "mpi/port/singleton.hpp"

namespace tidelock::mpi::port {
namespace {

ino_t inode_of(const Fd& fd) {
  struct stat about {};
  fstat(fd.get(), &about);
  return about.st_ino;
}

struct Task {
  Fd socket;
  ino_t socket_inode = inode_of(socket);  // the program may close it, and reuse its number
  pid_t pid = getpid();
  std::string mpiexec = find_mpiexec();
  std::string stay_option{kSrunStayOption};
};

Task* task = nullptr;  // outlives every destructor

std::string step_name() { return variable("SLURM_JOB_ID") + "." + variable("SLURM_STEP_ID"); }

// False in a forked child, and if the program has closed the socket.
bool prepare_to_stay() {
  if (task == nullptr || task->pid != getpid() || inode_of(task->socket) != task->socket_inode)
    return false;
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  alarm(0);
  return true;
}

void flush_and_stay(int status, void* /*unused*/) {
  __fsetlocking(stdin, FSETLOCKING_BYCALLER);  // a thread that waits for input holds its lock
  std::fflush(nullptr);
  stay_without_program(status & UINT8_MAX);
}

// A handler that is added while the libraries' destructors run comes after them all.
[[gnu::destructor]] void stay_after_exit() {
  if (task != nullptr) on_exit(flush_and_stay, nullptr);
}

}  // namespace

bool is_offered_pmi() {
  return !variable("PMI_FD").empty() && !variable("PMI_JOBID").empty() &&
         !variable("SLURM_STEP_ID").empty() &&
         (variable("PMI_SIZE") != "1" || !variable(kSrunOptionsVariable).empty());
}

bool was_started_by_rank() { return variable(kStepVariable) == step_name(); }

void join_srun_step() {
  setenv(kStepVariable, step_name().c_str(), 1);
  Fd socket = run_mpiexec({std::string(kSrunTaskOption)});
  if (socket.get() <= STDERR_FILENO)  // the task was started with that one closed
    socket = Fd(checked(fcntl(socket.get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1), "dup"));
  unsetenv("PMI_SIZE");
  std::array<char, 4096> text{};
  if (TEMP_FAILURE_RETRY(recv(socket.get(), text.data(), text.size() - 2, 0)) <= 1) {
    throw std::runtime_error("the tasks that srun started could not form a job");
  }
  take_engine(std::stoi(text.data()), text.data() + std::strlen(text.data()) + 1);
  task = new Task{std::move(socket)};
}

bool is_srun_task() { return task != nullptr; }

void stay_without_program(std::uint8_t status) {
  if (!prepare_to_stay()) return;
  dup2(task->socket.get(), STDIN_FILENO);
  std::array<char, 4> number{};
  std::to_chars(number.data(), &number.back(), status);
  execl(task->mpiexec.c_str(), task->mpiexec.c_str(), task->stay_option.c_str(), number.data(),
        nullptr);
}

void stay_as_srun_task(int status) {
  if (prepare_to_stay()) trade_statuses(task->socket.get(), status);
}

}  // namespace tidelock::mpi::port
