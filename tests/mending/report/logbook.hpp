// One rank's measurements. Once a second they are copied to the next rank of its group, so that
// they outlive it.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/latencies.hpp"
#include "recovery/crew.hpp"
#include "report/events.hpp"

namespace ensemble {

// One tick of the timeline. Every field adds up across ranks.
struct Row {
  void add(const Row& other);

  std::int64_t operations = 0;
  std::int64_t crossing = 0;  // operations whose target is on another machine
  std::int64_t bytes = 0;
  std::int64_t epochs = 0;
  Latencies latencies;
};

void add_rows(std::vector<Row>& sum, const std::vector<Row>& rows);

struct Totals {
  std::int64_t operations = 0;
  std::int64_t smallest_strip = 0;
  std::int64_t largest_strip = 0;
  std::int64_t members_computed = 0;  // as captain
  double longest_stall = 0;
  LongestCalls longest;
  double first_idle = 0;  // when its group first found no member left, if it has
  double last_step = 0;
};

class Logbook {
 public:
  static constexpr int kMaxRows = 512;  // whatever comes later goes into the last row

  Logbook(const Options& options, const Placement& placement)
      : options_(options), placement_(placement) {}

  bool has_healthy_regular() { return window_.has_healthy_rank(); }
  void open_window();  // collective over the survivors
  void count_epoch(int target, std::span<const Letter> strips, double started);
  void count_member(int member);
  void count_empty_queues();
  // Marks a finished time step, or the start or end of a spell without work. A stall is the time
  // between two marks of a rank that had work and was not itself stopped.
  void mark(bool has_work);
  bool has_work() const { return had_work_; }
  // Collective over a group that parts. Its substitutes' figures go to the captain, since no
  // regular keeps a copy of them. False if a failure interrupted it.
  bool collect(MPI_Comm group, int captain, bool is_substitute);

  struct Record {
    int rank;
    Totals totals;
    events::List events;
    std::vector<Row> rows;
  };
  const Record& own();
  // As last copied here, of those wards that are not among the survivors.
  const std::vector<Record>& of_lost_wards();

 private:
  void copy_to_keeper();

  const Options& options_;
  const Placement& placement_;
  int keeper_ = -1;
  int ward_ = -1;
  Window window_{"logbook", options_};
  Record own_{};
  std::vector<Record> lost_wards_;
  std::size_t rows_copied_ = 0;
  double last_copy_ = 0;
  double last_mark_ = 0;
  bool had_work_ = false;
  int awakenings_ = 0;
};

}  // namespace ensemble
