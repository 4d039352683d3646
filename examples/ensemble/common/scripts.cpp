// Kills or stops this rank, or its machine, where and when a script says.
#include "common/scripts.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <ctime>
#include <optional>
#include <regex>
#include <string_view>
#include <thread>

#include "common/clock.hpp"

namespace ensemble::faults {
namespace {

struct Script {
  std::string action;
  int first_rank;
  int last_rank;
  int attempt;
  std::string place;
  int visits;    // strikes at this visit to the place...
  double after;  // ...counting from this time
  double duration;
};

std::vector<Script> armed;
int own_rank = 0;
volatile std::sig_atomic_t resumed = 0;

std::optional<Script> parse(const std::string& text) {
  static const std::regex form(
      R"(([a-z]+):(\d{1,7})(?:-(\d{1,7}))?(?:@([1-9]\d{0,5}))?:([a-z-]+):)"
      R"((?:([1-9]\d{0,8})|(\d{1,6}(?:\.\d+)?)s)(?::(\d{1,6}(?:\.\d+)?))?)");
  std::smatch part;
  if (!std::regex_match(text, part, form)) return {};
  return Script{.action = part[1],
                .first_rank = std::stoi(part[2]),
                .last_rank = std::stoi(part[part[3].matched ? 3 : 2]),
                .attempt = part[4].matched ? std::stoi(part[4]) : 1,
                .place = part[5],
                .visits = part[6].matched ? std::stoi(part[6]) : 1,
                .after = part[7].matched ? std::stod(part[7]) : 0,
                .duration = part[8].matched ? std::stod(part[8]) : 0};
}

// The kernel's timer resumes this process, so no helper process is left behind. It repeats, since
// a short one can expire before the process has stopped.
timer_t wake_after(double seconds) {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGCONT;
  itimerspec when{};
  when.it_value.tv_sec = static_cast<time_t>(seconds);
  when.it_value.tv_nsec = static_cast<long>((seconds - when.it_value.tv_sec) * 1e9);
  when.it_interval = when.it_value;
  timer_t timer{};
  timer_create(CLOCK_MONOTONIC, &event, &timer);
  timer_settime(timer, 0, &when, nullptr);
  return timer;
}

void strike(const Script& script) {
  // An operation may stay with its origin for 50 ms. Let those of an open epoch land.
  std::this_thread::sleep_for(std::chrono::milliseconds(80));
  fmt::print(stderr, "{:7.2f} s  fault: {} at rank {}, {}\n", now(), script.action, own_rank,
             script.place);
  const bool machine = script.action == "crash" || script.action == "silence";
  const pid_t victim = machine ? 0 : getpid();  // a machine is one process group
  if (script.action == "kill" || script.action == "crash") kill(victim, SIGKILL);
  timer_t timer = wake_after(script.duration);  // never, if that is 0
  kill(victim, SIGSTOP);
  timer_delete(timer);
  kill(victim, SIGCONT);
}

}  // namespace

std::string complaint(const std::string& script, int ranks, Words actions, Words places) {
  const std::optional<Script> parsed = parse(script);
  if (!parsed || std::ranges::count(actions, parsed->action) == 0 ||
      std::ranges::count(places, parsed->place) == 0) {
    return fmt::format(
        "'{}' is not ACTION:RANK[-RANK][@ATTEMPT]:PLACE:WHEN[:SECONDS]. ACTION is one of {}. "
        "PLACE is one of {}. WHEN is a count of visits, or a time such as 2.5s",
        script, fmt::join(actions, ", "), fmt::join(places, ", "));
  }
  if (parsed->last_rank >= ranks) return fmt::format("there is no rank {}", parsed->last_rank);
  if (parsed->action == "pause" && parsed->duration == 0) return "a pause needs its SECONDS";
  return {};
}

void arm(const std::vector<std::string>& scripts, int rank, int attempt) {
  own_rank = rank;
  struct sigaction action {};
  action.sa_handler = [](int) { resumed = resumed + 1; };
  action.sa_flags = SA_RESTART;
  sigaction(SIGCONT, &action, nullptr);
  for (const std::string& text : scripts) {
    const Script script = parse(text).value();
    if (script.first_rank <= rank && rank <= script.last_rank && script.attempt == attempt)
      armed.push_back(script);
  }
}

void at(Place place) {
  for (Script& script : armed) {
    if (script.place != place || script.visits == 0 || now() < script.after) continue;
    if (--script.visits == 0) strike(script);
  }
}

int awakenings() { return resumed; }

}  // namespace ensemble::faults
