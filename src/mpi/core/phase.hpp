// Where this process stands between MPI_Init and MPI_Finalize.
#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>

namespace tidelock::mpi {

enum class Phase : std::uint8_t { kBeforeInit, kRunning, kFinalized };

// Atomic because MPI_Initialized and MPI_Finalized may be called from any thread at any time.
inline std::atomic<Phase> phase = Phase::kBeforeInit;

// Which program of mpiexec's command line this is, from 0.
inline int program_number = 0;

// Ends the job with a message that names this rank, its machine and the cause.
[[noreturn]] void end_job(int status, std::string_view cause);

[[noreturn]] void throw_not_running();

inline void require_running() {
  if (phase.load(std::memory_order_relaxed) != Phase::kRunning) [[unlikely]] {
    throw_not_running();
  }
}

}  // namespace tidelock::mpi
