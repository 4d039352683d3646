#include "launch/agent/leftovers.hpp"

#include <algorithm>
#include <csignal>
#include <iterator>

#include "launch/system/process.hpp"
#include "launch/system/process_state.hpp"

namespace tidelock::launch {
namespace {

Halt halt_of(pid_t pid) { return ProcessProbe(pid).look().value_or(ProcessProbe::Sight{}).halt; }

std::vector<pid_t> mortal_children() {
  std::vector<pid_t> children = list_children();
  std::erase_if(children, [](pid_t child) { return halt_of(child) == Halt::kStuck; });
  return children;
}

bool has_unlisted_children() { return has_children() && list_children().empty(); }

}  // namespace

bool Leftovers::any() { return !mortal_children().empty() || has_unlisted_children(); }

bool Leftovers::kill_all_but_readers() {
  const std::vector<pid_t> children = mortal_children();
  // Before any kill, on which a reader may close its input.
  std::ranges::copy_if(children, std::inserter(readers_, readers_.end()),
                       [](pid_t child) { return reads_a_pipe(child).value_or(false); });
  for (const pid_t child : children) {
    if (!readers_.contains(child)) end(child);
  }
  return !children.empty();
}

bool Leftovers::kill_all() {
  // They die with the machine's process group, when the agent ends.
  if (has_unlisted_children()) killed_.insert("processes that could not be listed");
  return std::ranges::count_if(mortal_children(), [this](pid_t child) { return end(child); }) > 0;
}

bool Leftovers::end(pid_t child) {
  const bool alive = halt_of(child) < Halt::kCoreDump;
  if (alive) killed_.insert(program_name_of(child));
  kill(child, SIGKILL);
  return alive;
}

}  // namespace tidelock::launch
