// The queue lives on the highest rank that answers, and holds nothing that cannot be made again.
// Captains keep their results and hand them in again to a new host. A member that is neither done
// nor claimed by a living group is computed again. A result has one slot, and the same bits whoever
// computes it, so a member is counted once even if two hosts serve for a while.
#include "recovery/queue.hpp"

#include <algorithm>

#include "faults.hpp"
#include "report/events.hpp"

namespace ensemble {
namespace {

// The window: the next fresh member, the final count, the results, the claims, the done marks.
constexpr std::size_t kNext = 0;
constexpr std::size_t kCount = 8;
constexpr std::size_t kResults = 64;

constexpr int kDrawing = -3;  // claimed from the taking of a ticket until its member is recorded

}  // namespace

Queue::Queue(const Options& options, const Placement& placement, std::function<bool(int)> has_life)
    : options_(options),
      placement_(placement),
      has_life_(std::move(has_life)),
      claims_offset_(kResults + options.members * sizeof(Result)),
      done_offset_(claims_offset_ + placement.groups() * sizeof(std::int32_t)),
      window_("queue", done_offset_ + options.members, claims_offset_),
      turn_(placement.group()) {}

int Queue::draw() {
  // Captains are the lowest ranks of their groups. Counting down keeps the two copies of a result
  // on different machines.
  for (int host = world_size() - 1;; --host) {  // ends at this rank, at the latest
    if (!hand_in(host)) continue;
    const std::optional<int> member = draw_from(host);
    if (!member) continue;
    if (std::exchange(last_host_, host) != host) events::queue_moved(host);
    return *member;
  }
}

bool Queue::hand_in(int host) {
  // A new host knows no claims yet, so skip the members that the other groups probably have.
  const int skip = host == last_host_ ? 1 : placement_.groups();
  for (std::size_t& count = handed_in_[host]; count < results_.size(); ++count) {
    const int member = results_[count].first;
    const std::int64_t next = member + skip;
    const char done = 1;
    std::int64_t old = 0;
    const bool saved = window_.epoch(host, [&] {
      window_.put(&done, 1, done_offset_ + member);
      faults::at(faults::kHandIn);
      window_.put(&results_[count].second, sizeof(Result), kResults + member * sizeof(Result));
      window_.fetch_and_op(&next, &old, kNext, MPI_MAX);
    });
    if (!saved) return false;
  }
  return true;
}

// No epoch here waits for a reply. Each arrives whole, so hundreds of captains never queue up
// behind a lock that is held across the network.
std::optional<int> Queue::draw_from(int host) {
  const int group = placement_.group();
  const std::int64_t take =
      host != dry_host_ && (options_.seconds == 0 || now() < options_.seconds);
  std::int64_t ticket = 0;
  const bool answered = window_.epoch(host, [&] {
    window_.fetch_and_op(&take, &ticket, kNext, MPI_SUM);
    if (take == 1) claim(group, kDrawing);
    faults::at(faults::kQueueLock);
  });
  if (!answered) return {};
  if (take == 1 && ticket < options_.members) {
    faults::at(faults::kDrawn);
    if (!window_.epoch(host, [&] { claim(group, static_cast<int>(ticket)); })) return {};
    return ticket;
  }
  dry_host_ = host;
  return sweep(host, std::clamp<std::int64_t>(ticket, 1, options_.members));
}

// No fresh member is left. Looks for one below `count` that was lost on the way. A claim is made
// in the same epoch that reads the others, so of two rivals only the first finds none.
std::optional<int> Queue::sweep(int host, std::int64_t count) {
  Survey survey{std::vector<std::int32_t>(placement_.groups()), std::vector<char>(count)};
  for (int wanted = kNothingYet;;) {
    if (!window_.epoch(host, [&] { claim_and_read(wanted, survey); })) return {};
    if (std::ranges::count(survey.done, 0) == 0) {
      if (!window_.epoch(host, [&] { window_.put(&count, sizeof count, kCount); })) return {};
      return kAllDone;
    }
    const std::vector<int> orphans = survey.orphans();
    if (std::ranges::count(orphans, wanted) > 0) return wanted;
    if (orphans.empty() && wanted == kNothingYet && !release_if_dead(host, survey)) return wanted;
    wanted = orphans.empty() ? kNothingYet : orphans[turn_++ % orphans.size()];
  }
}

void Queue::claim_and_read(int member, Survey& survey) {
  const auto read_claims = [&](int first, int end) {
    window_.get(survey.claims.data() + first, (end - first) * sizeof claim_,
                claims_offset_ + first * sizeof claim_);
  };
  claim(placement_.group(), member);
  read_claims(0, placement_.group());
  read_claims(placement_.group() + 1, placement_.groups());
  window_.get(survey.done.data(), survey.done.size(), done_offset_);
}

std::vector<int> Queue::Survey::orphans() const {
  std::vector<int> found;
  if (std::ranges::count(claims, kDrawing + 1) > 0) return found;  // it may hold any of them
  for (int member = 0; member < std::ssize(done); ++member) {
    if (!done[member] && std::ranges::count(claims, member + 1) == 0) found.push_back(member);
  }
  return found;
}

// Checks on one busy group, a different one each time. One living rank is enough for a group.
bool Queue::release_if_dead(int host, const Survey& survey) {
  std::vector<int> busy;
  for (int group = 0; group < placement_.groups(); ++group) {
    const int member = survey.claims[group] - 1;
    const bool open = member >= 0 && member < std::ssize(survey.done) && !survey.done[member];
    if (open || member == kDrawing) busy.push_back(group);
  }
  const int group = busy[turn_++ % busy.size()];
  return !has_life_(group) && window_.epoch(host, [&] { claim(group, kNothingYet); });
}

void Queue::claim(int group, int member) {
  claim_ = member + 1;
  window_.put(&claim_, sizeof claim_, claims_offset_ + group * sizeof claim_);
}

std::vector<Result> Queue::complete_ledger() {
  std::vector<Result> results;
  window_.epoch(world_rank(), [&] {
    const auto count = window_.at<std::int64_t>(kCount);
    const char* done = &window_.at<char>(done_offset_);
    const Result* first = &window_.at<Result>(kResults);
    // A repair may have erased a mark since the count was written.
    results.assign(first, first + (std::count(done, done + count, 0) == 0 ? count : 0));
  });
  return results;
}

}  // namespace ensemble
