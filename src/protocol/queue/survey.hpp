// All of a queue but its results, as it was at one instant, and what a taker may make of that.
// Only a take that follows a loss, or finds no new task, needs one.
#pragma once

#include <map>
#include <set>

#include "protocol/queue/host.hpp"
#include "protocol/queue/taker.hpp"

namespace tidelock::protocol::queue {

class Survey {
 public:
  struct Findings {
    // The undone tasks that the taker has most right to, in order. A task that was drawn and never
    // handed out counts only once no new one is left, since its drawer is likely to claim it.
    std::vector<Task> free;
    std::vector<Rank> holders;  // that live, of the undone tasks
    bool is_seated = false;     // some seat of the taker's is not empty
    std::set<Task> own;         // the undone tasks in those

    // Whether another task comes free if the taker claims this one.
    bool lets_go_for(Task task) const { return own.size() > own.count(task); }
  };

  // `known` is an earlier header of this job. The stamps are read only of `stamped`.
  Survey(Host& host, const Header& known, const std::vector<Task>& stamped);

  const Header& header() const { return header_; }
  std::optional<Stamp> stamp(Task task) const;
  std::vector<Task> to_drop() const;
  // Its share of those, among the old tasks that nobody holds.
  std::vector<Task> overdue_drops_for(const Taker& taker) const;
  // Those whose takers may have left a checkpoint.
  std::vector<Task> maybe_saved() const;
  // The first from `start` on, going round.
  std::optional<Task> undone_from(Task start) const;

  Findings findings_for(const Taker& taker, Host& host) const;

 private:
  bool is_done(Task task) const;
  std::vector<Task> select(const std::function<Word(const Masks&)>& bits) const;
  std::vector<Task> undone_and_offered() const;

  Header header_;
  Layout layout_;
  std::vector<Masks> masks_;
  std::vector<Seat> seats_;
  std::map<Task, Stamp> stamps_;
};

// Whether a rank that lives is writing the task's result.
bool is_being_recorded(Stamp stamp, Word job, Host& host);

}  // namespace tidelock::protocol::queue
