// Words and files for what a run did.
#pragma once

#include <string>
#include <vector>

#include "model/answer.hpp"
#include "report/report.hpp"

namespace ensemble {

class Summary {
 public:
  Summary(const Options& options, const Round::Terms& terms, const Placement& placement,
          std::size_t window_bytes, const Measurements& measured, const Answer& answer,
          const std::vector<Progress>& progress);

  void print() const;
  bool write_files() const;  // false, with a message, if it cannot

 private:
  void add_ranks();
  std::string answer_lines() const;
  std::string speed_lines() const;
  std::string fault_lines() const;
  std::string timeline() const;
  std::string json() const;

  const Options& options_;
  const Placement& placement_;
  std::size_t window_bytes_;
  int full_size_;
  const Measurements& measured_;
  const Answer& answer_;

  double work_seconds_ = 0;  // until the last step
  double busy_seconds_ = 0;  // until the first group found no member left
  double goodput_ = 0;       // members' steps a second that count towards the answer, until then
  Row total_;
  Totals extremes_;
  std::vector<double> tick_rates_;  // sorted; the whole ticks of busy_seconds_
  double worst_rank_share_ = 0;
  std::vector<int> lost_;
  int logbooks_lost_ = 0;
  std::vector<int> dropped_survivors_;
  std::vector<events::Event> events_;  // by time, one for each thing that happened
};

}  // namespace ensemble
