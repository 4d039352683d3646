// Finds out whether every member is done, and if so reports.
#include "report/report.hpp"

#include <algorithm>
#include <utility>

#include "faults.hpp"
#include "report/answer.hpp"
#include "report/summary.hpp"

namespace ensemble {

bool Report::publish(MPI_Comm survivors, std::vector<MemberResult> results,
                     std::vector<int>& missing) {
  faults::at(faults::kGather);
  const std::vector<int> ranks = members_of(survivors);
  Measurements measured{.results = std::move(results)};
  measured.add(logbook_.own(), true);
  if (!std::ranges::binary_search(ranks, logbook_.ward()))
    measured.add(logbook_.ward_record(), false);
  if (!measured.gather(survivors)) return false;

  missing.clear();
  if (world_rank() == ranks[0] && !printed_) print_if_complete(measured, missing);
  auto count = static_cast<int>(missing.size());
  if (checked(MPI_Bcast(&count, 1, MPI_INT, 0, survivors))) return false;
  missing.resize(count);
  return count == 0 || !checked(MPI_Bcast(missing.data(), count, MPI_INT, 0, survivors));
}

void Report::print_if_complete(const Measurements& measured, std::vector<int>& missing) {
  // With a time budget, the answer reaches as far as the highest member that was computed.
  std::int64_t members = options_.seconds > 0 ? 1 : options_.members;
  for (const MemberResult& each : measured.results) members = std::max(members, each.member + 1);
  std::vector<Result> results(members);
  std::vector<bool> done(members);
  for (const auto& [member, result] : measured.results) {
    results[member] = result;
    done[member] = true;
  }
  for (int member = 0; member < members; ++member) {
    if (!done[member]) missing.push_back(member);
  }
  if (!missing.empty()) return;

  printed_ = true;
  faults::at(faults::kReport);
  const Answer answer(options_, coast_, results);
  passed_ = answer.is_right();
  const Summary summary(options_, placement_, window_bytes_, measured, answer);
  summary.print();
  if (!options_.output.empty()) passed_ &= summary.write_files();
}

}  // namespace ensemble
