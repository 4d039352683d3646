// The Python interpreter that this process may hold. The library is linked with none.
#pragma once

namespace tidelock::mpi::port::python {

bool is_running();
// Whether it is the process's main program, and not embedded in another.
bool is_main_program();
// Gives up the interpreter's lock for good, if this thread has it.
void leave_interpreter();

// After this, has_left_exception() tells whether the script has ended with an uncaught one.
// An MPI error that ends the thread of a pool of mpi4py.futures fails the rank.
void watch_for_exception();
bool has_left_exception();

}  // namespace tidelock::mpi::port::python
