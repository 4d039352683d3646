#include "launch/system/command.hpp"

#include <sodium.h>

#include <csignal>
#include <cstdio>

#include "launch/system/files.hpp"
#include "launch/system/user_error.hpp"

namespace tidelock::launch {

int run_command(const std::function<int()>& body) {
  try {
    fill_standard_descriptors();
    raise_descriptor_limit();
    std::signal(SIGCHLD, SIG_DFL);  // if it came ignored, the kernel would discard exit statuses
    if (sodium_init() < 0) throw std::runtime_error("cannot initialize libsodium");
    const int status = body();
    checked(std::fflush(stdout) != 0 ? -1 : 0, "cannot write the output");
    return status;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "tidelock: %s\n", error.what());
    const auto* mistake = dynamic_cast<const UserError*>(&error);
    return mistake != nullptr ? mistake->status : 1;
  }
}

}  // namespace tidelock::launch
