// mpi4py reduces objects along a tree. A rank whose operation raised would leave the tree without a
// word to MPI, and the others would wait for it. So the exception goes on in place of the result,
// and is raised at the end: at that rank, and at those for which the result was meant.
#pragma once

namespace tidelock::mpi::port::python {

// Does nothing unless this process has begun to import mpi4py.
void guard_reductions();

}  // namespace tidelock::mpi::port::python
