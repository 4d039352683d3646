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

}  // namespace

Queue::Queue(const Options& options, const Placement& placement, std::function<bool(int)> has_life)
    : options_(options),
      placement_(placement),
      has_life_(std::move(has_life)),
      claims_offset_(kResults + options.members * sizeof(Result)),
      done_offset_(claims_offset_ + placement.groups() * sizeof(std::int32_t)),
      window_("queue", done_offset_ + options.members, claims_offset_),
      suspect_(placement.group()) {}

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

std::optional<int> Queue::draw_from(int host) {
  const std::int64_t take =
      host != dry_host_ && (options_.seconds == 0 || now() < options_.seconds);
  std::int64_t ticket = 0;
  const auto is_fresh = [&] { return take == 1 && ticket < options_.members; };
  const bool answered = window_.epoch(host, [&] {
    window_.fetch_and_op(&take, &ticket, kNext, MPI_SUM);
    if (take == 1 && window_.flush() && is_fresh()) claim(placement_.group(), int(ticket));
    faults::at(faults::kQueueLock);
  });
  if (!answered) return {};
  if (is_fresh()) return ticket;
  dry_host_ = host;
  return sweep(host, std::clamp<std::int64_t>(ticket, 1, options_.members));
}

// No fresh member is left. Looks for one below `count` that was lost on the way.
std::optional<int> Queue::sweep(int host, std::int64_t count) {
  Survey survey{std::vector<std::int32_t>(placement_.groups()), std::vector<char>(count)};
  do {
    if (!window_.epoch(host, [&] { read(survey); })) return {};
    if (std::ranges::count(survey.done, 0) == 0) {
      if (!window_.epoch(host, [&] { window_.put(&count, sizeof count, kCount); })) return {};
      return kAllDone;
    }
  } while (find_orphan(survey) == kNothingYet && release_if_dead(host, survey));

  // Only now hold the lock across a round trip, so that idle groups do not crowd it.
  int member = find_orphan(survey);
  if (member == kNothingYet) return member;
  const bool answered = window_.epoch(host, [&] {
    read(survey);
    member = window_.flush() ? find_orphan(survey) : kNothingYet;
    claim(placement_.group(), member);
  });
  return answered ? std::optional(member) : std::nullopt;
}

void Queue::read(Survey& survey) {
  window_.get(survey.claims.data(), survey.claims.size() * sizeof(std::int32_t), claims_offset_);
  window_.get(survey.done.data(), survey.done.size(), done_offset_);
}

// The first member that is not done and that no other group has claimed.
int Queue::find_orphan(const Survey& survey) const {
  std::vector<std::int32_t> others = survey.claims;
  others[placement_.group()] = 0;
  for (int member = 0; member < std::ssize(survey.done); ++member) {
    if (!survey.done[member] && std::ranges::count(others, member + 1) == 0) return member;
  }
  return kNothingYet;
}

// Checks on one busy group, a different one each time. One living rank is enough for a group.
bool Queue::release_if_dead(int host, const Survey& survey) {
  std::vector<int> busy;
  for (int group = 0; group < placement_.groups(); ++group) {
    const int member = survey.claims[group] - 1;
    const bool open = member >= 0 && member < std::ssize(survey.done) && !survey.done[member];
    if (open) busy.push_back(group);
  }
  const int group = busy[suspect_++ % busy.size()];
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
