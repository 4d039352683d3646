// Error classes and codes, the standard's, Tidelock's and the program's, and their texts.
#pragma once

#include <string>

#include "mpi/core/error.hpp"

namespace tidelock::mpi {

// Whether it is one of the MPIX_ classes, which report a fault and not a misuse.
bool is_fault_class(int error_class);

// The error's function, message and class, as one line.
std::string describe(const Error& error);
// Makes that line the text of the error's class.
void remember(const Error& error);
// What MPI_Error_string gives. Empty for a code that has no text.
std::string error_string(int code);

// The value of the attribute MPI_LASTUSEDCODE.
int* last_used_code();

}  // namespace tidelock::mpi
