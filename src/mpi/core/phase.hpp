// Where this process stands between MPI_Init and MPI_Finalize.
#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>

namespace tidelock::mpi {

// kForked is that of a running rank's child, which shares its mailbox and must not use it.
enum class Phase : std::uint8_t { kBeforeInit, kRunning, kFinalized, kForked };

// Atomic because MPI_Initialized and MPI_Finalized may be called from any thread at any time.
inline std::atomic<Phase> phase = Phase::kBeforeInit;

// Which program of mpiexec's command line this is, from 0.
inline int program_number = 0;
// The job's slots at MPI_Init.
inline int universe_size = 0;

// Ends the job with a message that names this rank, its machine and the cause.
[[noreturn]] void end_job(int status, std::string_view cause, bool follows_death = false);

// Throws, unless this is a forked child and the routine uses only the process's own memory.
[[gnu::cold]] void check_outside_rank(std::string_view routine);

inline void require_running(const char* routine = __builtin_FUNCTION()) {
  if (phase.load(std::memory_order_relaxed) != Phase::kRunning) [[unlikely]] {
    check_outside_rank(routine);
  }
}

}  // namespace tidelock::mpi
