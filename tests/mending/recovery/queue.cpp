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
// Only hosts ever touch the results' pages.
void Queue::open_window() {
  if (window_.is_open()) outcomes_ = outcomes(true);
  results_offset_ = placement_.machines() * sizeof(std::int64_t);
  done_offset_ = results_offset_ + options_.members * sizeof(Outcome);
  window_.open(done_offset_ + options_.members, done_offset_);
  window_.clear(done_offset_, options_.members);
}

void Queue::start() {
  drawn_.assign(placement_.pods().size(), 0);
  window_.clear(0, results_offset_);
}

// No epoch here waits for a reply, so captains never queue up behind a lock that is held across the
// network. The pods that one helps lie far apart, so that work evens out over the whole job.
std::optional<int> Queue::draw() {
  const auto pods = static_cast<int>(drawn_.size());
  const int served = std::min(pods, 17);  // its own and a few more, not a link between each pair
  const double deadline = round_.terms.deadline;
  for (int k = 0; k < served && (deadline == 0 || now() < deadline); ++k) {
    const int pod = (placement_.pod() + k + k * k * (pods - served) / (served * served)) % pods;
    if (!member_for(pod, drawn_[pod])) continue;
    static const std::int64_t one = 1;
    std::int64_t ticket = 0;
    const int deputy_turn = visit(pod, 0, [&] {
      catch_up(pod);
      window_.fetch_and_op(&one, &ticket, pod * sizeof ticket, MPI_SUM);
      faults::at(faults::kQueueLock);
    });
    drawn_[pod] = ticket + 1;
    if (!member_for(pod, ticket)) continue;
    visit(pod, deputy_turn, [&] { catch_up(pod); });
    faults::at(faults::kDrawn);
    return member_for(pod, ticket);
  }
  return {};
}

void Queue::catch_up(int pod) {
  window_.fetch_and_op(&drawn_[pod], &unused_, pod * sizeof unused_, MPI_MAX);
}

void Queue::remind_hosts(int member) {
  const int index = index_in_sorted(round_.members, member);
  if (index < 0) return;
  const std::vector<Pod>& pods = placement_.pods();
  const int group = index % placement_.groups();
  const auto its = std::ranges::upper_bound(pods, group, {}, &Pod::first_group) - 1;
  const auto pod = static_cast<int>(its - pods.begin());
  const std::int64_t ticket = index / placement_.groups() * its->groups + group - its->first_group;
  drawn_[pod] = std::max(drawn_[pod], ticket + 1);
  const auto remind = [&] { catch_up(pod); };
  visit(pod, visit(pod, 0, remind), remind);
}

// Members are dealt to the groups in turn, and a pod's queue has those of its groups.
std::optional<int> Queue::member_for(int pod, std::int64_t ticket) const {
  const Pod& its = placement_.pods()[pod];
  const auto index =
      ticket / its.groups * placement_.groups() + its.first_group + ticket % its.groups;
  return index < std::ssize(round_.members) ? std::optional(round_.members[index]) : std::nullopt;
}

// Runs `body` on the first candidate that answers from turn `first` on, and returns the next turn.
// They are the last rank of each machine, counting down from the pod's last; then the last but
// one... Those on slow or draining machines are passed over.
int Queue::visit(int pod, int first, const Window::Body& body) {
  const int machines = placement_.machines();
  const int last = placement_.pods()[pod].last_machine;
  for (int turn = first;; ++turn) {  // this rank answers, at least
    const auto& ranks = placement_.ranks_on((last + machines - turn % machines) % machines);
    const int host = ranks.rbegin()[turn / machines % std::ssize(ranks)];
    if ((host != world_rank() && !window_.is_healthy(host)) || !window_.epoch(host, body)) continue;
    if (first == 0 && turn > 0) events::queue_moved(host);
    return turn + 1;
  }
}

void Queue::hand_in(const Outcome& outcome) {
  static const char done = 1;
  outcomes_.push_back(outcome);
  const auto write = [&] {
    window_.put(&done, 1, done_offset_ + outcome.member);
    faults::at(faults::kHandIn);
    window_.put(&outcome, sizeof outcome, results_offset_ + outcome.member * sizeof outcome);
  };
  const int deputy_turn = visit(placement_.pod(), 0, write);
  visit(placement_.pod(), deputy_turn, write);
}

std::vector<Outcome> Queue::outcomes(bool with_copies) {
  std::vector<Outcome> all = outcomes_;
  if (!with_copies) return all;
  window_.epoch(world_rank(), [&] {
    for (int member = 0; member < options_.members; ++member) {
      if (window_.at<char>(done_offset_ + member) == 0) continue;
      all.push_back(window_.at<Outcome>(results_offset_ + member * sizeof(Outcome)));
    }
  });
  return all;
}

}  // namespace ensemble
