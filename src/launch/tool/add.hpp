// `tidelock add`, which has a job's launcher start one more machine.
#pragma once

#include "launch/tool/contact.hpp"

namespace tidelock::launch {

// `host` is empty for a stand-in. Returns once its slots can be used. Throws UserError.
std::string add_machine(const Choice& choice, const std::string& host);

}  // namespace tidelock::launch
