#include "protocol/queue/client.hpp"

#include <algorithm>

#include "base/format.hpp"
#include "base/point.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol::queue {
namespace {

using Kind = Operation::Kind;

// Takers that look at the same time start at different places. Each has the stamps of a few tasks
// read, in case rivals get some of them first.
void add_shortlist(std::vector<Task>& stamped, const std::vector<Task>& free, Word start) {
  constexpr std::size_t kLength = 4;
  for (std::size_t i = 0; i < std::min(free.size(), kLength); ++i)
    stamped.push_back(free[(start + i) % free.size()]);
}

Operation note_release() { return {Kind::kAdd, offsetof(Header, releases), {1}}; }

Operation swap_if(std::int64_t offset, Stamp expected, Stamp stamp, Stamp& seen) {
  return {Kind::kSwapIf, offset, {stamp.word, expected.word}, place_of(seen)};
}

}  // namespace

std::optional<Task> Client::take(const Taker& taker, Past past, const Layout& layout) {
  // Only a fresh header can refuse other sizes, since the queue may have been dropped.
  if (header_.job != self_.job || Layout::of(header_) != layout)
    header_ = open(host_, layout, self_.job, self_.seats);
  if (past == Past::kHadLast) {
    // A team keeps its seats, by which its next attempt would get the last task again.
    complete(host_, {self_.has_teams
                         ? Operation{Kind::kOr, offsetof(Header, last), {Stamp::kSeal}}
                         : Operation{Kind::kOr, offsetof(Header, closed), {Header::kLastCounts}}});
    return kNone;
  }
  if (past == Past::kUnseated && !has_losses_changed()) {
    const std::optional<Task> ticket = draw(false);
    if (ticket && claim(taker, *ticket, {}, false)) return ticket;
  }
  return search(taker);
}

std::optional<Task> Client::search(const Taker& taker) {
  std::vector<Task> stamped;
  for (Word round = 0;; ++round) {
    // First, since a rank may claim a task and die just after the survey.
    const std::optional<Word> losses = host_.losses();
    const Survey survey(host_, header_, stamped);
    header_ = survey.header();
    const Survey::Findings findings = survey.findings_for(taker, host_);
    calm_ = {findings.free.empty() ? losses : std::nullopt, header_.releases};
    if (header_.closed != 0) return kNone;
    if (!findings.free.empty()) {
      const auto ready = std::ranges::find_if(
          findings.free, [&](Task task) { return survey.stamp(task).has_value(); });
      if (ready != findings.free.end() &&
          claim(taker, *ready, *survey.stamp(*ready), findings.lets_go_for(*ready))) {
        const bool is_last = *ready == layout().last();
        for (const Task task : is_last ? survey.to_drop() : survey.overdue_drops_for(taker))
          host_.begin_drop(task);
        return is_last ? kLast : *ready;
      }
      // A task that is being recorded shows as such only while its stamp is read.
      std::erase_if(stamped, [&](Task task) {
        return !is_being_recorded(*survey.stamp(task), self_.job, host_);
      });
      add_shortlist(
          stamped, findings.free,
          round == 0 ? taker.front().seat / taker.size() : scramble(self_.rank + (round << 32)));
    } else if (header_.drawn < header_.tasks()) {
      const std::optional<Task> ticket = draw(true);
      if (ticket && claim(taker, *ticket, {}, findings.lets_go_for(*ticket))) return ticket;
    } else if (findings.is_seated) {
      release(taker);  // or two parts of a former taker could each leave its task to the other
    } else {
      watched_ =
          survey.undone_from(static_cast<Task>(scramble(self_.rank) % (header_.tasks() + 1)));
      awaited_ = findings.holders;
      return self_.has_teams ? std::optional(kNone) : std::nullopt;
    }
  }
}

// A ticket only says which task to claim. One that is lost is found by the surveys at the end.
std::optional<Task> Client::draw(bool is_surveyed) {
  Task ticket = ticket_.value_or(0);
  Epoch epoch{get(0, header_)};
  if (!ticket_) epoch.push_back({Kind::kAdd, offsetof(Header, drawn), {1}, place_of(ticket)});
  complete(host_, epoch);
  point("queue_drawn");
  ticket_ = ticket < header_.tasks() ? std::optional(ticket) : std::nullopt;
  if (!is_surveyed && header_.releases != calm_.releases) return std::nullopt;
  return std::exchange(ticket_, std::nullopt);
}

// The seats come first, so that whoever sees the stamp also sees who holds the task. If the claim
// fails, they keep the task from others until this take has moved them.
bool Client::claim(const Taker& taker, Task task, Stamp seen, bool lets_go) {
  Epoch epoch;
  if (const std::int64_t seats = taker.back().seat + 1; seats > header_.seats) {
    const std::int64_t ample = seats <= self_.seats ? self_.seats : seats + seats / 4;
    const std::int64_t wanted = layout().fits(ample) ? ample : seats;
    if (!layout().fits(wanted)) throw Refusal(formatted("has no room for {} ranks", seats));
    host_.grow(layout().seat(wanted));
    epoch.push_back({Kind::kMax, offsetof(Header, seats), {static_cast<Word>(wanted)}});
  }
  if (lets_go) epoch.push_back(note_release());
  seat(epoch, taker, task);
  const Stamp mine = Stamp::of_claim(self_.rank, self_.job + ++claims_);
  Stamp found;
  Word done = 0;
  Word closed = 0;
  if (task == layout().last()) {
    epoch.push_back(swap_if(offsetof(Header, last), seen, mine, found));
  } else {
    epoch.push_back({Kind::kOr, layout().handed_out_mask(task), {Masks::bit_of(task)}});
    epoch.push_back(swap_if(layout().stamp(task), seen, mine, found));
    epoch.push_back(get(layout().done_mask(task), done));
  }
  epoch.push_back(get(offsetof(Header, closed), closed));
  complete(host_, epoch);
  point("queue_claimed");
  claimed_ = task;
  claim_ = mine;
  has_taken_over_ = seen != Stamp{};
  return closed == 0 && (done & Masks::bit_of(task)) == 0 && (found == seen || found == mine);
}

void Client::seat(Epoch& epoch, const Taker& taker, std::optional<Task> task) const {
  std::int64_t next = -1;
  for (const Member& member : taker) {
    if (member.seat != next) epoch.push_back({Kind::kReplace, layout().seat(member.seat)});
    epoch.back().words.push_back(task ? Seat::of(member.rank, *task).word : 0);
    next = member.seat + 1;
  }
}

void Client::release(const Taker& taker) {
  if (header_.job != self_.job || taker.back().seat >= header_.seats) header();
  if (header_.job != self_.job) return;
  Taker seated = taker;
  std::erase_if(seated, [&](const Member& member) { return member.seat >= header_.seats; });
  Epoch epoch{note_release()};
  seat(epoch, seated, std::nullopt);
  complete(host_, epoch);
}

// While the watched task is undone, the last one is not due.
bool Client::has_news() {
  Word done = 0;
  Epoch epoch{get(0, header_)};
  if (watched_) epoch.push_back(get(layout().done_mask(*watched_), done));
  complete(host_, epoch);
  const auto lives = [this](Rank rank) { return host_.standing(rank) == Standing::kLive; };
  return header_.closed != 0 || header_.releases != calm_.releases ||
         (watched_ && (done & Masks::bit_of(*watched_)) != 0) ||
         !std::ranges::all_of(awaited_, lives);
}

const Header& Client::header_with(Task task) {
  if (task < 0 || task >= header_.tasks()) header();
  if (task < 0 || task >= header_.tasks())
    throw Refusal(formatted("has {} tasks, so none has the number {}", header_.tasks(), task));
  return header_;
}

bool Client::record(Task task, Bytes result, const Taker& holders, bool may_have_checkpoint) {
  header_with(task);
  point("queue_recording");
  const bool is_first = seal(task);
  point("queue_sealed");
  Epoch epoch = forget_drops();
  Word announced = 0;
  epoch.push_back(get(layout().to_drop_mask(task), announced));
  if (may_have_checkpoint)
    epoch.push_back({Kind::kOr, layout().to_drop_mask(task), {Masks::bit_of(task)}});
  if (is_first) {
    epoch.push_back({.kind = Kind::kPut, .offset = layout().result(task), .in = result});
    epoch.push_back({Kind::kOr, layout().done_mask(task), {Masks::bit_of(task)}});
  }
  if (!holders.empty() && header_.job != self_.job) header();
  seat(epoch, holders, std::nullopt);
  complete(host_, epoch);
  point("queue_recorded");
  const bool is_announced = (announced & Masks::bit_of(task)) != 0;
  if (holders.empty() || is_announced) saved_by_others_.insert(task);
  if (may_have_checkpoint || is_announced) host_.begin_drop(task);
  return is_first;
}

bool Client::announce_save(Task task) {
  header_with(task);
  Word done = 0;
  Word closed = 0;
  complete(host_, {{Kind::kOr, layout().to_drop_mask(task), {Masks::bit_of(task)}},
                   get(layout().done_mask(task), done),
                   get(offsetof(Header, closed), closed)});
  return (done & Masks::bit_of(task)) == 0 && !Header::is_dropped_in(closed, self_.job);
}

// A drop that is never forgotten is made again, at the latest by the taker of the last task.
Epoch Client::forget_drops() {
  Epoch epoch;
  for (const Task task : host_.take_dropped()) {
    if (saved_by_others_.erase(task) == 0)
      epoch.push_back({Kind::kAnd, layout().to_drop_mask(task), {~Masks::bit_of(task)}});
  }
  return epoch;
}

void Client::finish() {
  if (const Epoch epoch = forget_drops(); !epoch.empty()) complete(host_, epoch);
}

// Wins the right to write the result, unless the task is done.
bool Client::seal(Task task) {
  const Stamp mine = Stamp::of_seal(self_.rank, self_.job);
  Stamp expected = task == claimed_ ? claim_ : Stamp{};
  for (int round = 0;;) {
    Stamp found;
    Word done = 0;
    complete(host_, {swap_if(layout().stamp(task), expected, mine, found),
                     get(layout().done_mask(task), done)});
    if ((done & Masks::bit_of(task)) != 0) return false;
    if (found == expected || found == mine) return true;
    if (is_being_recorded(found, self_.job, host_)) {
      host_.pause(round++);
    } else {
      expected = found;
    }
  }
}

// A report reads all results in order, and one that is done never changes. So those that follow in
// the same block come in the same round trip. They are used only for as long as a drop that begins
// meanwhile cannot have ended, since a rank may learn of that in ways that pass no engine.
bool Client::read_result(Task task, MutableBytes result) {
  constexpr std::int64_t kMostReadAhead = 64 * 1024;
  const auto bytes = static_cast<std::size_t>(header_with(task).result_bytes());
  const std::int64_t entry = layout().entry_bytes();
  const auto is_known = [&] {
    return task >= read_.first && task < read_.end && (read_.done & Masks::bit_of(task)) != 0;
  };
  if (const Time now = host_.now(); !is_known() || now >= read_.until) {
    const Task most =
        task == read_.end || is_known() ? std::max<Task>(kMostReadAhead / entry, 1) : 1;
    const Task end =
        std::min({task + most, (task / Masks::kTasks + 1) * Masks::kTasks, header_.tasks()});
    Results read{task, end, 0, std::vector<std::byte>((end - task - 1) * entry + bytes)};
    Word closed = 0;
    complete(host_, {get(layout().done_mask(task), read.done),
                     get(offsetof(Header, closed), closed),
                     {.kind = Kind::kGet, .offset = layout().result(task), .out = read.entries}});
    if (!Header::is_dropped_in(closed, self_.job)) read.until = now + timing::kReadAheadFor;
    read_ = std::move(read);
  }
  if (!is_known()) return false;
  std::copy_n(read_.entries.begin() + (task - read_.first) * entry, std::min(bytes, result.size()),
              result.begin());
  return true;
}

}  // namespace tidelock::protocol::queue
