// The part of a job's status that is about single ranks, for people.

#include <map>

#include "base/format.hpp"
#include "launch/tool/stalls.hpp"
#include "launch/tool/status.hpp"
#include "launch/watch/printable.hpp"
#include "launch/watch/words.hpp"

namespace tidelock::launch {
namespace {

constexpr std::size_t kMostLines = 10;

std::string describe_activity(const std::string& activity) {
  return activity == "lock" ? "for a lock" : formatted("in a {}", activity);
}

std::string describe_state(const Json& rank) {
  std::string state = rank.at("state");
  if (state == "stopped") return describe_halt(rank.at("cause"));
  if (state != "waiting") return state;
  const Json& awaited = rank.at("awaited");
  return formatted("waiting {}{}", describe_activity(rank.at("activity")),
                   !awaited.empty()                   ? " for " + list_ranks(awaited)
                   : rank.at("activity") == "receive" ? " from any rank"
                                                      : "");
}

const Json& state_of(const Json& status, Rank rank) {
  const Json& all = status.at("rank_states");
  return *std::partition_point(all.begin(), all.end(),
                               [=](const Json& each) { return each.at("rank") < rank; });
}

std::vector<Rank> ranks_in(const Json& rank_states, const Strings& states) {
  std::vector<Rank> ranks;
  for (const Json& rank : rank_states) {
    if (std::ranges::count(states, rank.at("state").get<std::string>()) > 0) {
      ranks.push_back(rank.at("rank"));
    }
  }
  return ranks;
}

std::string stall_line(const Json& status, const Json& stall) {
  std::map<std::string, std::vector<Rank>> by_state;
  for (const Rank rank : stall.at("held_up_by"))
    by_state[describe_state(state_of(status, rank))].push_back(rank);
  Strings causes;
  for (const auto& [state, ranks] : by_state)
    causes.push_back(formatted("{}: {}", list_ranks(ranks), state));
  Strings activities;
  for (const Json& activity : stall.at("activities"))
    activities.push_back(describe_activity(activity));
  return formatted("{}, {}, up to {:.0f} s\n    held up by {}", list_ranks(stall.at("ranks")),
                   fmt::join(activities, " or "), stall.at("seconds").get<double>(),
                   causes.empty() ? "each other" : formatted("{}", fmt::join(causes, "; ")));
}

std::string attempt_line(const Json& rank_states) {
  std::vector<Rank> ranks;
  Strings hosts;
  for (const Json& rank : rank_states) {
    ranks.push_back(rank.at("rank"));
    if (hosts.empty() || rank.at("host") != hosts.back()) hosts.push_back(rank.at("host"));
  }
  return formatted("  {} {}, attempt {}: {} on {}\n",
                   rank_states[0].contains("team") ? "team" : "member",
                   printable(rank_states[0].at("member").get<std::string>()),
                   to_text(rank_states[0].at("attempt")), list_ranks(ranks), list_names(hosts));
}

std::string section(std::string_view title, const Strings& lines) {
  std::string text = formatted("{}:{}\n", title, lines.empty() ? " none" : "");
  for (std::size_t i = 0; i < std::min(lines.size(), kMostLines); ++i)
    text += formatted("  {}\n", lines[i]);
  if (lines.size() > kMostLines) text += formatted("  and {} more\n", lines.size() - kMostLines);
  return text;
}

}  // namespace

std::string rank_summary(const Json& status) {
  Strings stopped;
  for (const Rank number : ranks_in(status.at("rank_states"), {"stopped"})) {
    const Json& rank = state_of(status, number);
    stopped.push_back(formatted("rank {} on {}, process {}: {} for {:.0f} s", number,
                                rank.at("host").get<std::string>(), rank.at("pid").get<int>(),
                                describe_state(rank), rank.at("seconds").get<double>()));
  }
  Strings stalls;
  for (const Json& stall : status.at("stalls")) stalls.push_back(stall_line(status, stall));
  std::string attempts;
  for (const Json& part : split_by_member(status.at("rank_states"))) {
    if (part[0].contains("member")) attempts += attempt_line(part);
    const std::vector<Rank> finalized = ranks_in(part, {"finalized"});
    std::vector<Rank> unfinished;
    for (const Json& rank : part) {
      if (is_unfinished(rank)) unfinished.push_back(rank.at("rank"));
    }
    if (!finalized.empty() && !unfinished.empty()) {
      stalls.push_back(formatted("{}, in MPI_Finalize\n    held up by {}", list_ranks(finalized),
                                 list_ranks(unfinished)));
    }
  }
  const std::vector<Rank> spares = ranks_in(status.at("rank_states"), {"spare"});
  const Strings held = status.at("held_members");
  return (attempts.empty() ? "" : "Attempts:\n" + attempts) +
         (held.empty() ? "" : formatted("Members held back: {}\n", printable(list_names(held)))) +
         section("Stopped ranks", stopped) + section("Long waits", stalls) +
         (spares.empty() ? "" : formatted("Spares: {}\n", list_ranks(spares)));
}

std::string rank_table(const Json& status) {
  std::string table = formatted("{:>6}  {:<16}{:>9}  {}\n", "RANK", "MACHINE", "PROCESS", "STATE");
  for (const Json& rank : status.at("rank_states")) {
    table += formatted(
        "{:>6}  {:<16}{:>9}  {}{}\n", rank.at("rank").get<Rank>(),
        rank.at("host").get<std::string>(), rank.contains("pid") ? to_text(rank.at("pid")) : "-",
        describe_state(rank),
        rank.contains("seconds") ? formatted(", {:.0f} s", rank.at("seconds").get<double>()) : "");
  }
  return table;
}

}  // namespace tidelock::launch
