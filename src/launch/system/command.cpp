#include "launch/system/command.hpp"

#include <pthread.h>
#include <sodium.h>

#include <algorithm>
#include <csignal>
#include <cstdio>

#include "launch/system/files.hpp"
#include "launch/system/user_error.hpp"

namespace tidelock::launch {
namespace {

// A thread gets as much as `ulimit -s` says, which users raise to gigabytes for their ranks.
void limit_thread_stacks() {
  constexpr std::size_t kMostBytes = 8 << 20;
  pthread_attr_t defaults;
  if (pthread_getattr_default_np(&defaults) != 0) return;
  std::size_t bytes = kMostBytes;
  pthread_attr_getstacksize(&defaults, &bytes);
  pthread_attr_setstacksize(&defaults, std::min(bytes, kMostBytes));
  pthread_setattr_default_np(&defaults);
  pthread_attr_destroy(&defaults);
}

}  // namespace

int run_command(const std::function<int()>& body) {
  try {
    fill_standard_descriptors();
    raise_descriptor_limit();
    limit_thread_stacks();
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
