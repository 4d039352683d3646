#include "launch/watch/words.hpp"

#include <algorithm>

#include "base/format.hpp"

namespace tidelock::launch {

std::string name_of(protocol::MachineState state) {
  constexpr std::array kNames{"live", "unreachable", "cut_off", "crashed", "expelled", "retired"};
  return kNames.at(static_cast<std::size_t>(state));
}

std::string name_of(protocol::Cause cause) {
  constexpr std::array kNames{"none", "failed", "paused", "unreachable", "held_too_long"};
  return kNames.at(static_cast<std::size_t>(cause));
}

std::string name_of(Halt halt) {
  constexpr std::array kNames{
      "none", "signal", "debugger", "frozen", "dumping_core", "exiting", "stuck_in_the_kernel",
      "ended"};
  return kNames.at(static_cast<std::size_t>(halt));
}

std::string name_of(wire::Activity activity) {
  constexpr std::array kNames{"none", "receive", "send", "collective", "request", "spare", "lock"};
  return kNames.at(std::min(static_cast<std::size_t>(activity), kNames.size() - 1));
}

std::string describe_halt(const std::string& name) {
  if (name == "signal" || name == "debugger") return formatted("stopped by a {}", name);
  return formatted("{}", fmt::join(split(name, "_"), " "));
}

std::string name_of_window(ContextId window) { return formatted("{:x}", window); }

std::string list_numbers(std::string_view noun, std::vector<Rank> numbers, std::size_t most_runs) {
  std::ranges::sort(numbers);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  if (numbers.empty()) return formatted("no {}s", noun);
  if (numbers.size() == 1) return formatted("{} {}", noun, numbers[0]);
  Strings runs;
  std::size_t next = 0;
  while (next < numbers.size() && runs.size() < most_runs) {
    const Rank first = numbers[next++];
    while (next < numbers.size() && numbers[next] == numbers[next - 1] + 1) ++next;
    const Rank last = numbers[next - 1];
    runs.push_back(first == last ? formatted("{}", first) : formatted("{}-{}", first, last));
  }
  const std::string rest =
      next < numbers.size() ? formatted(" and {} more", numbers.size() - next) : "";
  return formatted("{} {}s ({}{})", numbers.size(), noun, fmt::join(runs, ", "), rest);
}

std::string list_ranks(std::vector<Rank> ranks, std::size_t most_runs) {
  return list_numbers("rank", std::move(ranks), most_runs);
}

std::string said_of_ranks(std::size_t count, const std::string& cause) {
  return count > 1 && cause.starts_with("was ") ? "were" + cause.substr(cause.find(' ')) : cause;
}

std::string list_names(const Strings& names) {
  constexpr std::ptrdiff_t kMost = 6;
  if (std::ssize(names) <= kMost) return formatted("{}", fmt::join(names, ", "));
  return formatted("{} and {} more", fmt::join(names.begin(), names.begin() + kMost, ", "),
                   names.size() - kMost);
}

std::string time_limit_reason(double seconds) {
  return formatted("the job reached its time limit of {} s", seconds);
}

std::string counted(std::size_t count, std::string_view noun) {
  return formatted("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace tidelock::launch
