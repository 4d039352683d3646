// The collective part of the report.
#include "report/report.hpp"

#include <algorithm>
#include <utility>

#include "faults.hpp"
#include "report/answer.hpp"
#include "report/summary.hpp"

namespace ensemble {
namespace {

bool is_among(MPI_Comm survivors, int rank) {
  MPI_Group world;
  MPI_Group group;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Comm_group(survivors, &group);
  int translated = MPI_UNDEFINED;
  MPI_Group_translate_ranks(world, 1, &rank, group, &translated);
  MPI_Group_free(&world);
  MPI_Group_free(&group);
  return translated != MPI_UNDEFINED;
}

}  // namespace

bool Report::publish(MPI_Comm survivors, int reporter, const std::vector<Result>& results) {
  if (!collect(survivors, reporter)) return false;
  if (measured_.ranks.empty() || std::exchange(printed_, true)) return true;
  measured_.gathering_seconds = now() - measured_.work_seconds;
  faults::at(faults::kReport);
  const Answer answer(options_, coast_, results);
  passed_ = answer.is_right();
  const Summary summary(options_, placement_, window_bytes_, measured_, answer);
  summary.print();
  if (!options_.output.empty()) passed_ &= summary.write_files();
  return true;
}

// Each survivor brings its own logbook, and its ward's if the ward was lost.
bool Report::collect(MPI_Comm survivors, int reporter) {
  using Rank = Measurements::Rank;
  const Logbook::Record own = logbook_.own();
  std::array<Rank, 2> brought{Rank{own.rank, Rank::kSurvived, own.totals}};
  std::vector<Row> rows = own.rows;
  if (!is_among(survivors, logbook_.ward())) {
    const Logbook::Record ward = logbook_.ward_record();
    brought[1] = {ward.rank, Rank::kLostWithCopy, ward.totals};
    rows.resize(std::max(rows.size(), ward.rows.size()));
    for (std::size_t tick = 0; tick < ward.rows.size(); ++tick) rows[tick].add(ward.rows[tick]);
  }

  int rank = 0;
  int size = 0;
  MPI_Comm_rank(survivors, &rank);
  MPI_Comm_size(survivors, &size);
  int ticks = std::max(static_cast<int>(rows.size()), 1);
  if (checked(MPI_Allreduce(MPI_IN_PLACE, &ticks, 1, MPI_INT, MPI_MAX, survivors))) return false;
  rows.resize(ticks);
  measured_.rows.resize(ticks);
  const int words = ticks * static_cast<int>(sizeof(Row) / sizeof(std::int64_t));
  std::vector<Rank> all(rank == reporter ? brought.size() * size : 0);
  if (checked(MPI_Reduce(rows.data(), measured_.rows.data(), words, MPI_INT64_T, MPI_SUM, reporter,
                         survivors)) ||
      checked(MPI_Gather(&brought, sizeof brought, MPI_BYTE, all.data(), sizeof brought, MPI_BYTE,
                         reporter, survivors))) {
    return false;
  }

  measured_.ranks.assign(rank == reporter ? world_size() : 0, {});
  for (const Rank& one : all) {
    if (one.fate != Rank::kUnknown) measured_.ranks[one.rank] = one;
  }
  return true;
}

}  // namespace ensemble
