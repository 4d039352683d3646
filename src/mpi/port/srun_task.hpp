// A program that srun has started as one task of several. See journal/srun.md.
#pragma once

#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <string_view>

#include "base/environment.hpp"

namespace tidelock::mpi::port {

inline constexpr const char* kSrunOptionsVariable = "TIDELOCK_SRUN_OPTIONS";

// Whether srun offers its PMI-2 service to this process, for a step that has several tasks or has
// options.
bool is_offered_pmi();
// A rank has its Slurm step in this, as JOB.STEP or "none". What it starts is no task of that step.
inline constexpr const char* kStepVariable = "TIDELOCK_SLURM_STEP";
bool was_started_by_rank();
// sbatch passes a rank's variables on to the Slurm job that it submits, where they mean nothing.
inline bool was_submitted_by_rank() {
  const std::string job = variable("SLURM_JOB_ID");
  const std::string step = variable(kStepVariable);
  return !job.empty() && !step.empty() && !step.starts_with(job + ".");
}

// Waits for the other tasks, and leaves this process with the environment that mpiexec would have
// given it. Throws std::runtime_error.
void join_srun_step();
bool is_srun_task();
// Slurm kills the engine once the node's tasks have ended, so a task stays until the job is over.
// exit() sees to that by itself. Before _exit(), call this, which is safe in a signal handler.
void stay_as_srun_task(int status);
// The same by an exec, which ends the program's other threads and frees its memory. It returns in
// any other process than a task.
void stay_without_program(std::uint8_t status);

// A task runs `mpiexec --srun-task`, with a socket as its standard input. The packets on it are:
// to the task, the engine's pid and NAME=VALUE settings, each as text that ends in a null; from the
// task, a byte with its exit status; and to the task, a byte with the job's.
inline constexpr std::string_view kSrunTaskOption = "--srun-task";
// For the last two, exit() makes the task `mpiexec --srun-stay STATUS`, with the same input.
inline constexpr std::string_view kSrunStayOption = "--srun-stay";

// Returns the status with which the task should exit.
inline int trade_statuses(int socket, std::uint8_t own) {
  send(socket, &own, 1, MSG_NOSIGNAL);
  std::uint8_t of_job = 1;
  TEMP_FAILURE_RETRY(recv(socket, &of_job, 1, 0));
  return own != 0 ? own : of_job;
}

}  // namespace tidelock::mpi::port
