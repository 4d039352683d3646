#include "launch/system/deadline.hpp"

#include <cmath>
#include <csignal>

#include "launch/system/files.hpp"

namespace tidelock::launch {
namespace {

std::string last_words;

void expire(int /*signal*/) {
  write_all(STDERR_FILENO, last_words);
  _exit(1);
}

}  // namespace

Deadline::Deadline(double seconds, const std::string& line) {
  last_words = "tidelock: " + line + "\n";
  struct sigaction action {};
  action.sa_handler = expire;
  sigaction(SIGALRM, &action, nullptr);
  alarm(static_cast<unsigned>(std::ceil(seconds)));
}

Deadline::~Deadline() {
  alarm(0);
  std::signal(SIGALRM, SIG_DFL);
}

}  // namespace tidelock::launch
