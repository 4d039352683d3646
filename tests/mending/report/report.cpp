// Finds out whether every member is done, and if so reports.
#include "report/report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "faults.hpp"
#include "model/answer.hpp"
#include "report/summary.hpp"

namespace ensemble {

bool Report::publish(std::vector<Outcome> results, Round& round) {
  faults::at(faults::kGather);
  Measurements measured{.results = std::move(results)};
  measured.add(logbook_.own(), true);
  for (const Logbook::Record& record : logbook_.of_lost_wards()) measured.add(record, false);
  if (!measured.gather(survivors())) return false;
  if (is_first_survivor() && !printed_) conclude(measured, round);
  return round.share();
}

void Report::conclude(const Measurements& measured, Round& round) {
  // With a time budget, the answer reaches as far as the highest member that was computed.
  const bool is_out_of_time =
      options_.seconds > 0 && std::ranges::any_of(measured.ranks, [](const auto& rank) {
        return rank.totals.first_idle > 0;
      });
  std::int64_t members = is_out_of_time ? 1 : options_.members;
  for (const Outcome& each : measured.results) members = std::max(members, each.member + 1);
  std::vector<const Outcome*> firsts(members);
  for (const Outcome& each : measured.results) {
    const Outcome*& first = firsts[each.member];
    if (!first || each.progress.times.back() < first->progress.times.back()) first = &each;
  }
  round.members.clear();
  std::vector<Result> results;
  std::vector<Progress> progress;
  for (int member = 0; member < members; ++member) {
    if (firsts[member]) {
      results.push_back(firsts[member]->result);
      progress.push_back(firsts[member]->progress);
    } else {
      round.members.push_back(member);
    }
  }
  round.terms.is_first = false;
  if (is_out_of_time) round.terms.deadline = 0;

  if (!round.members.empty()) {
    const auto asked = std::ranges::count(measured.ranks, 1, &Measurements::Rank::is_asked_to_stop);
    printed_ = round.terms.is_stopped = 2 * asked > std::ssize(members_of(survivors()));
    if (!printed_) return;
    fmt::print(
        "\nStopped       {} of {} members are done, and those under way are saved.\n"
        "To go on      Give the same command again, on any machines.\n",
        results.size(), members);
    std::fflush(stdout);
    return;
  }

  printed_ = true;
  faults::at(faults::kReport);
  const Answer answer(coast_, options_.seed, results, options_.check);
  passed_ = answer.is_right();
  const Summary summary(options_, round.terms, placement_, window_bytes_, measured, answer,
                        progress);
  summary.print();
  if (!options_.output.empty()) passed_ &= summary.write_files();
}

}  // namespace ensemble
