// What a rank does about a scheduler's SIGTERM, which may strike it and its filters directly.
#pragma once

namespace tidelock::mpi::port {

// In MPI_Init. Another rank of its world may save, and then needs this one.
void guard_against_sigterm();
// In each State or Queue call.
void note_saver();
// It offers or takes tasks, and so writes no output for others that a stop would have to await.
void note_worker();
// In MPI_Finalize. Tells the engine if the program cannot have been cut short by catching it.
void vouch_for_end();
// For a task of srun that saves checkpoints. If SIGTERM would kill it, it ends only its program.
void stay_after_sigterm();

}  // namespace tidelock::mpi::port
