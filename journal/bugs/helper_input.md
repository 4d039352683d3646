# A helper taken for a filter

Found by a tester of the launcher (a model).

**How it showed.** A model that was fed by a here-string and left a monitor running made its job wait 30 s and exit 1. 0.1.0 exited 0 at once.

**Cause.** The fix of [filtered_output.md](filtered_output.md) took any process with a pipe as its input for a filter, and the monitor had inherited the model's.

**Fix.** The engine notes the input of each process that calls `MPI_Init`, and the agent treats those pipes as it does the job's input.

**Cost, and what is left.** A program that never calls `MPI_Init` is not seen, so its helper still costs 30 s and status 1. So does a helper with a pipe of its own that ignores the end of it.

**Tests.** Case `operator/helper_input`.
