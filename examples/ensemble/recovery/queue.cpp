// A pod's queue is a counter on one of the pod's own machines, so no other pod needs that machine
// until it has run out of work. A deputy on a second machine gets each ticket and result too, and
// is next in line. A result has the same bits whoever computes it, so a ticket that is drawn twice
// costs only time. One that is lost is found out in the gathering, and goes into another round.
#include "recovery/queue.hpp"

#include <algorithm>

#include "faults.hpp"
#include "report/events.hpp"

namespace ensemble {

// The window: a counter for each pod, a result for each member, and the marks of those done.
Queue::Queue(const Options& options, const Placement& placement)
    : options_(options),
      placement_(placement),
      results_offset_(placement.machines() * sizeof(std::int64_t)),
      done_offset_(results_offset_ + options.members * sizeof(Result)),
      window_("queue", done_offset_ + options.members, done_offset_) {}

void Queue::start(const std::vector<int>& members, double deadline) {
  members_ = members;
  deadline_ = deadline;
  drawn_.assign(placement_.pods().size(), 0);
  window_.clear(results_offset_);
}

// No epoch here waits for a reply, so captains never queue up behind a lock that is held across the
// network. The pods that one helps lie far apart, so that work evens out over the whole job.
std::optional<int> Queue::draw() {
  const auto pods = static_cast<int>(drawn_.size());
  const int served = std::min(pods, 17);  // its own and a few more, not a link between each pair
  for (int k = 0; k < served && (deadline_ == 0 || now() < deadline_); ++k) {
    const int pod = (placement_.pod() + k + k * k * (pods - served) / (served * served)) % pods;
    if (!member_for(pod, drawn_[pod])) continue;
    static const std::int64_t one = 1;
    std::int64_t before = 0;
    std::int64_t ticket = 0;
    const auto catch_up = [&] {
      window_.fetch_and_op(&drawn_[pod], &before, pod * sizeof ticket, MPI_MAX);
    };
    const int deputy_turn = visit(pod, 0, [&] {
      catch_up();
      window_.fetch_and_op(&one, &ticket, pod * sizeof ticket, MPI_SUM);
      faults::at(faults::kQueueLock);
    });
    drawn_[pod] = ticket + 1;
    if (!member_for(pod, ticket)) continue;
    visit(pod, deputy_turn, catch_up);
    faults::at(faults::kDrawn);
    return member_for(pod, ticket);
  }
  return {};
}

// Members are dealt to the groups in turn, and a pod's queue has those of its groups.
std::optional<int> Queue::member_for(int pod, std::int64_t ticket) const {
  const Pod& its = placement_.pods()[pod];
  const auto index =
      ticket / its.groups * placement_.groups() + its.first_group + ticket % its.groups;
  return index < std::ssize(members_) ? std::optional(members_[index]) : std::nullopt;
}

// Runs `body` on the first candidate that answers from turn `first` on, and returns the next turn.
// They are the last rank of each machine, counting down from the pod's last; then the last but
// one...
int Queue::visit(int pod, int first, const Window::Body& body) {
  const int machines = placement_.machines();
  const int last = placement_.pods()[pod].last_machine;
  for (int turn = first;; ++turn) {  // this rank answers, at least
    const auto& ranks = placement_.ranks_on((last + machines - turn % machines) % machines);
    const int host = ranks.rbegin()[turn / machines % std::ssize(ranks)];
    if (!window_.epoch(host, body)) continue;
    if (first == 0 && turn > 0) events::queue_moved(host);
    return turn + 1;
  }
}

void Queue::hand_in(int member, const Result& result) {
  static const char done = 1;
  results_.push_back({member, result});
  const auto write = [&] {
    window_.put(&done, 1, done_offset_ + member);
    faults::at(faults::kHandIn);
    window_.put(&result, sizeof result, results_offset_ + member * sizeof result);
  };
  const int deputy_turn = visit(placement_.pod(), 0, write);
  visit(placement_.pod(), deputy_turn, write);
}

std::vector<MemberResult> Queue::results(bool with_copies) {
  std::vector<MemberResult> all = results_;
  if (!with_copies) return all;
  window_.epoch(world_rank(), [&] {
    for (int member = 0; member < options_.members; ++member) {
      if (window_.at<char>(done_offset_ + member) == 0) continue;
      all.push_back({member, window_.at<Result>(results_offset_ + member * sizeof(Result))});
    }
  });
  return all;
}

}  // namespace ensemble
