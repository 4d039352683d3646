// `tidelock save`.
#pragma once

#include "launch/tool/contact.hpp"

namespace tidelock::launch {

// Has every program that offers save, and waits for that. Throws UserError if some have not begun
// within `patience` or have lost their ranks, and otherwise returns a line for the user.
std::string save_now(const Contact& contact, Time patience);

}  // namespace tidelock::launch
