// One trip up a tree. It starts as each rank runs out of work, so that when the last member ends,
// only that member's path to the root is left.
#include "report/measurements.hpp"

#include <algorithm>

#include "recovery/folder.hpp"

namespace ensemble {
namespace {

constexpr int kFanIn = 8;

template <class T>
bool send(const std::vector<T>& items, int parent, MPI_Comm comm) {
  const auto bytes = static_cast<int>(items.size() * sizeof(T));
  return !checked(MPI_Send(items.data(), bytes, MPI_BYTE, parent, 0, comm));
}

template <class T>
bool append(std::vector<T>& items, int child, MPI_Comm comm) {
  MPI_Status status;
  if (checked(MPI_Probe(child, 0, comm, &status))) return false;
  int bytes = 0;
  MPI_Get_count(&status, MPI_BYTE, &bytes);
  const std::size_t had = items.size();
  items.resize(had + bytes / sizeof(T));
  return !checked(MPI_Recv(items.data() + had, bytes, MPI_BYTE, child, 0, comm, &status));
}

}  // namespace

void Measurements::add(const Logbook::Record& record, bool is_survivor) {
  ranks.push_back({record.rank, is_survivor, is_survivor && is_asked_to_stop(), record.totals});
  std::ranges::copy_if(record.events, std::back_inserter(events),
                       [](const events::Event& event) { return event.kind != event.kNone; });
  add_rows(rows, record.rows);
}

// Written in base 8, a rank's parent is the rank with its lowest non-zero digit cleared.
bool Measurements::gather(MPI_Comm survivors) {
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(survivors, &rank);
  MPI_Comm_size(survivors, &size);
  for (int unit = 1; unit < size; unit *= kFanIn) {
    if (const int parent = rank - rank % (unit * kFanIn); parent != rank) {
      return send(results, parent, survivors) && send(ranks, parent, survivors) &&
             send(events, parent, survivors) && send(rows, parent, survivors);
    }
    for (int child = rank + unit; child < std::min(rank + unit * kFanIn, size); child += unit) {
      std::vector<Row> theirs;
      if (!(append(results, child, survivors) && append(ranks, child, survivors) &&
            append(events, child, survivors) && append(theirs, child, survivors))) {
        return false;
      }
      add_rows(rows, theirs);
    }
  }
  gathered_at = now();
  return true;
}

}  // namespace ensemble
