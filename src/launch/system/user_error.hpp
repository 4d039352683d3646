// The exception that becomes one line for the user and an exit status.
#pragma once

#include <stdexcept>
#include <string>

namespace tidelock::launch {

// A mistake in what the user asked for, with the status to exit with.
struct UserError : std::runtime_error {
  explicit UserError(const std::string& message, int exit_status = 2)
      : std::runtime_error(message), status(exit_status) {}
  int status;
};

}  // namespace tidelock::launch
