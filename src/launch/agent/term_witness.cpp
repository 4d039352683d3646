#include "launch/agent/term_witness.hpp"

#include <sys/wait.h>

#include <csignal>

#include "launch/system/files.hpp"
#include "launch/system/process.hpp"

namespace tidelock::launch {

// A copy of this program would be picked along with the agent, by its name or its file.
TermWitness::TermWitness(pid_t group, const Strings& command) {
  Strings words{"sh", "-c", "read term_witness", "sh"};
  words.insert(words.end(), command.begin(), command.end());
  const std::vector<char*> arguments = c_strings(words);
  std::array<char*, 1> environment{};
  const Fd null = open_null();
  Pipe pipe = make_pipe();
  input_ = std::move(pipe.write);
  pid_ = checked(fork(), "fork");
  setpgid(pid_, group);  // on both sides
  if (pid_ != 0) return;
  dup2(pipe.read.get(), STDIN_FILENO);
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) dup2(null.get(), stream);
  for (int signal = 1; signal < NSIG; ++signal) {
    std::signal(signal, signal == SIGTERM ? SIG_DFL : SIG_IGN);
  }
  unblock_all_signals();
  execve("/bin/sh", arguments.data(), environment.data());
  _exit(127);
}

TermWitness::~TermWitness() {
  // Reaped here, or it would pass for a process that a rank had left running.
  if (pid_ != 0 && kill(pid_, SIGKILL) == 0) waitpid(pid_, nullptr, 0);
}

bool TermWitness::testifies(pid_t pid, int wait_status) {
  if (pid != pid_ || WIFSTOPPED(wait_status) || WIFCONTINUED(wait_status)) return false;
  pid_ = 0;
  return WIFSIGNALED(wait_status) && WTERMSIG(wait_status) == SIGTERM;
}

}  // namespace tidelock::launch
