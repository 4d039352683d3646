#include "protocol/queue/survey.hpp"

#include <algorithm>
#include <bit>

namespace tidelock::protocol::queue {
namespace {

// A taker's right to an undone task. Of those that its seats give, the last in this list counts.
enum class Right : std::uint8_t {
  kUnclaimed,
  kOrphan,
  kReserved,  // for another team, so none. Two teams that each left it to the other would lose it
  kOwnTeams,
  kOwn,
  kHeld,  // none
};

Right right_against(Standing holder, bool is_last) {
  switch (holder) {
    case Standing::kLive:
      return Right::kHeld;
    case Standing::kSucceeded:
      return is_last ? Right::kHeld : Right::kOrphan;
    case Standing::kComingBack:
      return Right::kReserved;
    case Standing::kForerunner:
      return Right::kOwnTeams;
    default:
      return Right::kOrphan;
  }
}

}  // namespace

bool is_being_recorded(Stamp stamp, Word job, Host& host) {
  return stamp.is_seal_in(job) && host.standing(stamp.rank()) == Standing::kLive;
}

Survey::Survey(Host& host, const Header& known, const std::vector<Task>& stamped)
    : header_(known), layout_(Layout::of(known)), masks_(layout_.blocks()) {
  do {
    seats_.resize(header_.seats);
    Epoch epoch{get(0, header_),
                {.kind = Operation::Kind::kGet,
                 .offset = layout_.handed_out_mask(0),
                 .out = std::as_writable_bytes(std::span(masks_)),
                 .stride = layout_.block_bytes()},
                {.kind = Operation::Kind::kGet,
                 .offset = layout_.seat(0),
                 .out = std::as_writable_bytes(std::span(seats_))}};
    for (const Task task : stamped) {
      if (task != layout_.last()) epoch.push_back(get(layout_.stamp(task), stamps_[task]));
    }
    complete(host, epoch);
  } while (header_.seats > std::ssize(seats_));
  stamps_[layout_.last()] = header_.last;
}

std::optional<Stamp> Survey::stamp(Task task) const {
  const auto found = stamps_.find(task);
  return found == stamps_.end() ? std::nullopt : std::optional(found->second);
}

bool Survey::is_done(Task task) const {
  return task >= 0 && task < layout_.tasks &&
         (masks_[task / Masks::kTasks].done & Masks::bit_of(task)) != 0;
}

std::optional<Task> Survey::undone_from(Task start) const {
  for (const Task first : {start, Task{0}}) {
    for (Task task = first; task < layout_.tasks; task += Masks::kTasks - task % Masks::kTasks) {
      const Word undone = ~masks_[task / Masks::kTasks].done >> task % Masks::kTasks;
      const Task found = task + std::countr_zero(undone);
      if (undone != 0 && found < layout_.tasks) return found;
    }
  }
  return std::nullopt;
}

std::vector<Task> Survey::select(const std::function<Word(const Masks&)>& bits) const {
  std::vector<Task> tasks;
  for (Task first = 0; first < layout_.tasks; first += Masks::kTasks) {
    Word left = bits(masks_[first / Masks::kTasks]);
    for (; left != 0 && first + std::countr_zero(left) < layout_.tasks; left &= left - 1)
      tasks.push_back(first + std::countr_zero(left));
  }
  return tasks;
}

std::vector<Task> Survey::to_drop() const {
  return select([](const Masks& masks) { return masks.to_drop & masks.done; });
}

// A living taker's mark stays until its next task is done, by when each has drawn about twice.
std::vector<Task> Survey::overdue_drops_for(const Taker& taker) const {
  constexpr Task kDrawsUntilOverdue = 4;
  const Task takers = std::max<Task>(std::ssize(seats_) / std::ssize(taker), 1);
  const Task own = taker.front().seat / std::ssize(taker) % takers;
  std::vector<Task> tasks = to_drop();
  std::erase_if(tasks, [&](Task task) {
    return task % takers != own || task + kDrawsUntilOverdue * takers > header_.drawn ||
           std::ranges::count(seats_, task, &Seat::task) > 0;
  });
  return tasks;
}

std::vector<Task> Survey::maybe_saved() const {
  return select(
      [](const Masks& masks) { return masks.to_drop | (masks.handed_out & ~masks.done); });
}

std::vector<Task> Survey::undone_and_offered() const {
  if (!undone_from(0)) return {layout_.last()};
  const Word drawn = header_.drawn >= layout_.tasks ? ~Word{0} : 0;
  return select([=](const Masks& masks) { return (masks.handed_out | drawn) & ~masks.done; });
}

Survey::Findings Survey::findings_for(const Taker& taker, Host& host) const {
  Findings findings;
  std::map<Task, Right> rights;
  for (const Task task : undone_and_offered()) {
    const bool was_handed_out = task == layout_.last() || (masks_[task / Masks::kTasks].handed_out &
                                                           Masks::bit_of(task)) != 0;
    rights.emplace_hint(rights.end(), task, was_handed_out ? Right::kOrphan : Right::kUnclaimed);
  }
  for (std::int64_t number = 0; number < std::ssize(seats_); ++number) {
    if (seats_[number].is_empty()) continue;
    const Task task = seats_[number].task();
    const bool is_own = std::ranges::binary_search(taker, number, {}, &Member::seat);
    findings.is_seated |= is_own;
    if (is_done(task)) continue;
    if (is_own) findings.own.insert(task);
    const Right right =
        is_own ? Right::kOwn
               : right_against(host.standing(seats_[number].rank()), task == layout_.last());
    rights[task] = std::max(rights[task], right);
    if (right == Right::kHeld) findings.holders.push_back(seats_[number].rank());
  }
  Right best = Right::kUnclaimed;
  for (const auto& [task, right] : rights) {
    if (right < best || right == Right::kHeld || right == Right::kReserved) continue;
    if (is_being_recorded(stamp(task).value_or(Stamp{}), header_.job, host)) {
      findings.holders.push_back(stamp(task)->rank());
      continue;
    }
    if (std::exchange(best, right) < right) findings.free.clear();
    findings.free.push_back(task);
  }
  return findings;
}

}  // namespace tidelock::protocol::queue
