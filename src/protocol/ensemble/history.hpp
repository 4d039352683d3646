// What has become of an ensemble's members, over all the runs that have used its folder.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/attempt_host.hpp"

namespace tidelock::protocol::ensemble {

using Date = std::int64_t;  // in milliseconds since 1970, or 0 if it is not known

// How an attempt ended. All but the first two are values of $TIDELOCK_CAUSE.
enum class Ending : std::uint8_t {
  kRunning,
  kDone,
  kMachine,
  kKilled,
  kStalled,
  kDrained,
  kSlow,
  kStopped,
  kPrepare,
  kProgram,
  kCheck,
};

std::string_view name_of(Ending ending);
std::optional<Ending> ending_named(std::string_view name);
Ending ending_for(AttemptCause cause);

struct Attempt {
  std::uint32_t number = 0;
  std::uint32_t run = 0;
  std::vector<std::string> hosts;  // none if only its folder is known
  Date start = 0;
  Date end = 0;
  Ending ending = Ending::kRunning;
  std::string reason;    // for people
  bool excused = false;  // it uses no budget, since the member had yet to be tried elsewhere

  bool operator==(const Attempt&) const = default;
};

struct Budgets {
  std::uint32_t restarts = 5;
  std::uint32_t retries = 0;

  bool operator==(const Budgets&) const = default;
};

enum class MemberState : std::uint8_t { kWaiting, kRunning, kDone, kFailed };

std::string_view name_of(MemberState state);

struct Member {
  std::string name;
  bool listed = true;  // by the last run's command
  bool failed = false;
  std::uint32_t forgiven = 0;     // attempts up to this number count against no budget
  std::uint32_t prepared = 0;     // the latest attempt whose prepare command succeeded, or 0
  std::vector<Attempt> attempts;  // by number
  bool marked = false;            // the last run saw the mark of its done attempt in its folder

  MemberState state() const;
  std::uint32_t last_number() const { return attempts.empty() ? 0 : attempts.back().number; }
  // Whether one more such ending would make it fail.
  bool is_at_limit(Ending ending, const Budgets& budgets) const;
  // Returns whether it was news. Accounts may come twice, and in any order.
  bool note(const Attempt& attempt, const Budgets& budgets);

  bool operator==(const Member&) const = default;
};

// One `tidelock ensemble` command that got the folder.
struct Run {
  std::uint32_t number = 0;
  std::string job;
  Budgets budgets;
  Date start = 0;
  Date end = 0;               // without a status, when it was last known to live
  std::optional<int> status;  // none if it still runs, or was killed

  bool operator==(const Run&) const = default;
};

// What a folder is made for.
struct Model {
  std::vector<std::string> command;  // the program's absolute path, and its arguments
  std::uint32_t ranks = 0;

  bool operator==(const Model&) const = default;
};

// Of the listed members.
struct Tally {
  std::uint32_t waiting = 0;
  std::uint32_t running = 0;
  std::uint32_t done = 0;
  std::uint32_t failed = 0;

  std::uint32_t left() const { return waiting + running; }
  std::uint32_t all() const { return left() + done + failed; }
  // Of a run that ends now.
  int status() const { return left() > 0 ? kUnfinishedStatus : failed > 0 ? 1 : 0; }
};

struct History {
  Model model;
  std::vector<Run> runs;
  std::vector<Member> members;      // the listed ones first, in their order
  std::vector<std::string> events;  // about machines, as lines of `--events`
  bool marks_finished = true;       // a folder of version 1 has no such marks
  bool is_stamped = true;           // its last run has put its number among the members' folders

  Tally tally() const;
  // The last run is dead, so its attempts count as stopped.
  void close_attempts();
  void begin_run(const Run& run, const std::vector<std::string>& names, bool retry_failed);

  bool operator==(const History&) const = default;
};

}  // namespace tidelock::protocol::ensemble
