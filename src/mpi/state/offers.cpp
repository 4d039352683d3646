#include "mpi/state/offers.hpp"

#include <list>
#include <set>

#include "base/clock.hpp"
#include "base/memory_limits.hpp"
#include "mpi/checkpoint/claims.hpp"
#include "mpi/collective/collective.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/port/account.hpp"
#include "mpi/port/unhurried.hpp"
#include "mpi/state/drag.hpp"
#include "mpi/state/outlook.hpp"
#include "mpi/state/state_call.hpp"
#include "mpi/state/stopping.hpp"

namespace tidelock::mpi::state {
namespace {

using checkpoint::CheckpointCall;
using checkpoint::Name;
using checkpoint::Outcome;
using checkpoint::Task;

constexpr std::size_t kMostNames = 64;  // that a communicator remembers

// The stores finish it by themselves. The rank only gives it up if a member fails.
class OfferedSave final : message::Task {
 public:
  OfferedSave(CommPtr members, const Name& name, std::unique_ptr<CheckpointCall> call)
      : members_(std::move(members)), name_(name), call_(std::move(call)) {
    schedule();
    advance();
  }

  bool is_under_way() const { return members_ != nullptr; }
  const Name& name() const { return name_; }

 private:
  void advance() override {
    std::optional<Outcome> outcome;
    std::optional<Error> error;  // the next meeting finds it too
    attempt(error, [&] { outcome = call_->test(*members_); });
    if (!outcome && !error) return;
    unschedule();
    members_.reset();
  }

  CommPtr members_;
  const Name name_;
  const std::unique_ptr<CheckpointCall> call_;
};

// The offers of one name.
struct Series {
  Name name;
  std::int64_t stride = 1;  // offers from one meeting to the next
  std::int64_t left = 1;
  Time met_at{};
  Time saved_at{};
  std::int64_t step = 0;  // of the last offer
  std::int64_t first_step = 0;
  Time began_at{};
  bool is_claimed = false;  // as offered
  bool is_put_off = false;  // its save, at the last meeting
  Drag drag;
};

// Every member has the same, but for the times.
struct Offers {
  std::weak_ptr<Comm> comm;
  std::uint64_t machines = 0;
  double bytes = 0;                 // of all members, at the last meeting
  std::list<Series> series;         // the last to have met is first
  Time pause{};                     // of the last save
  Time drag{};                      // likewise
  std::optional<Time> until_safe;   // of the last that was done
  std::optional<Series> last_task;  // that was done
  std::optional<OfferedSave> save;  // kept until every member has its result
};

// Never destroyed, because ending a save sends a record.
auto& by_comm = *new std::map<ContextId, Offers>;

// What one rank brings to a meeting, or all of them.
struct Vote {
  Name name;
  std::int64_t step = 0;
  Time since_meeting{};
  Time since_save{};
  Time interval{};
  bool unanimous = true;
  bool is_asked = false;
  bool is_saving = false;
  double bytes = 0;
};

Vote combine(const Vote& lower, const Vote& higher) {
  return {
      lower.name,
      lower.step,
      std::max(lower.since_meeting, higher.since_meeting),
      std::max(lower.since_save, higher.since_save),
      std::max(lower.interval, higher.interval),
      lower.unanimous && higher.unanimous && lower.name == higher.name && lower.step == higher.step,
      lower.is_asked || higher.is_asked,
      lower.is_saving || higher.is_saving,
      lower.bytes + higher.bytes};
}

Series* find_series(const Comm& comm, const char* name) {
  const auto offers = by_comm.find(comm.context);
  if (offers == by_comm.end() || name == nullptr) return nullptr;
  for (Series& each : offers->second.series) {
    if (std::strcmp(each.name.bytes.data(), name) == 0) return &each;
  }
  return nullptr;
}

Offers& offers_on(Comm& comm) {
  std::erase_if(by_comm,
                [](const auto& each) { return each.second.comm.expired() && !each.second.save; });
  const auto [place, is_new] = by_comm.try_emplace(comm.context);
  Offers& offers = place->second;
  if (!is_new) return offers;
  offers.comm = comm.weak_from_this();
  std::set<MachineId> machines;
  for (int i = 0; i < comm.size(); ++i) machines.insert(port::machine_of(comm.group->job_rank(i)));
  offers.machines = machines.size();
  return offers;
}

Series& bring_to_front(Offers& offers, const Name& name, std::int64_t step, Time now) {
  std::list<Series>& all = offers.series;
  const auto found = std::ranges::find(all, name, &Series::name);
  if (found != all.end()) {
    all.splice(all.begin(), all, found);
  } else {
    all.push_front({.name = name,
                    .met_at = now - kLongestGap,
                    .saved_at = now,
                    .first_step = step,
                    .began_at = now});
    if (all.size() > kMostNames) all.pop_back();
  }
  all.front().step = step;
  return all.front();
}

// A task is taken to end at the same step as the last of its queue, until it has passed that.
std::optional<double> to_come(const Offers& offers, const Series& series) {
  const auto queue_of = [](const Name& name) {
    return name.text().substr(0, name.text().rfind('/'));
  };
  const std::optional<Series>& last = offers.last_task;
  if (!last || queue_of(last->name) != queue_of(series.name) || series.step > last->step ||
      series.step <= series.first_step) {
    return std::nullopt;
  }
  return static_cast<double>(last->step - series.step) /
         static_cast<double>(series.step - series.first_step);
}

// Returns false if some machine needs its memory for another group's save. Unless this one is
// wanted at once, it is also put off while room is being made for its captures.
bool save_in_turn(Comm& comm, Offers& offers, wire::CheckpointOffer offer, const Vote& vote) {
  const port::Spending spending(port::Use::kSaving);
  const Time began = read_clock();
  offer.resident = static_cast<std::int64_t>(private_bytes());
  std::optional<Segment> segment;
  std::optional<Error> ignored;  // the save meets it too, and tells all
  if (!vote.is_asked && vote.interval > 0s) attempt(ignored, [&] { segment.emplace(); });
  CheckpointCall turn({.call = fresh_contexts(1),
                       .task = Task::kReserve,
                       .window = comm.context,
                       .member = static_cast<std::uint32_t>(comm.rank()),
                       .members = static_cast<std::uint32_t>(comm.size()),
                       .name = vote.name,
                       .arrays = segment ? describe(segment->runs) : wire::CheckpointArrays{},
                       .offer = offer});
  const bool has_turn = turn.await(nullptr).outcome == Outcome::kDone;
  segment.reset();
  if (!collective::allreduce_value(comm, has_turn, std::logical_and())) return false;
  StateCall save(comm,
                 {.task = Task::kSave, .step = vote.step, .in_background = 1, .offer = offer});
  save.run(vote.name.bytes.data());
  if (!save.call) return true;
  turn.pass_on();
  offers.pause = read_clock() - began;
  offers.save.emplace(share(comm), vote.name, std::move(save.call));
  return true;
}

void meet(Comm& comm, const char* name, std::int64_t step) {
  message::begin_call();
  note_offers();
  const Time now = read_clock();
  Offers& offers = offers_on(comm);
  Series& series = bring_to_front(offers, checkpoint::checked_name(name), step, now);
  series.left = 1;  // so that an error comes again
  if (offers.save && offers.save->name() == series.name && !offers.save->is_under_way())
    offers.until_safe = now - series.saved_at;
  const Outlook outlook{now - series.began_at, to_come(offers, series), offers.until_safe,
                        offers.bytes / static_cast<double>(offers.machines)};
  const wire::CheckpointOffer offer{.bytes = protected_bytes(),
                                    .pause_ns = offers.pause.count(),
                                    .machines = offers.machines,
                                    .drag_ns = offers.drag.count(),
                                    .useful_ns = outlook.useful().count()};
  std::optional<port::Unhurried> unhurried(std::in_place);
  const Time advice(
      CheckpointCall(
          {.call = fresh_contexts(1), .task = Task::kAdvise, .name = series.name, .offer = offer})
          .await(nullptr)
          .interval_ns);
  // A name that is asked for does not give way to another, which might always meet just before it.
  if (offers.save && (advice == 0s || (advice < 0s && offers.save->name() != series.name)))
    checkpoint::await_results_of_saves(offers.save->name());
  const Vote vote = collective::allreduce_value(
      comm,
      Vote{series.name, step, now - series.met_at, now - series.saved_at, advice, true, advice < 0s,
           offers.save && offers.save->is_under_way(), static_cast<double>(offer.bytes)},
      combine);
  unhurried.reset();
  if (!vote.unanimous) throw Error(MPI_ERR_ARG, "the ranks offered different names or steps");
  offers.bytes = vote.bytes;
  if (!vote.is_saving) offers.save.reset();
  offers.drag =
      series.drag.note(vote.since_meeting, series.stride, vote.is_saving || series.is_put_off)
          .value_or(offers.drag);
  if (!series.is_claimed) checkpoint::claim(comm, series.name, true);
  series.is_claimed = true;

  const Time period = vote.interval < 0s ? kMeetEvery : std::min(kMeetEvery, vote.interval);
  const bool is_due = vote.is_asked || vote.since_save + period / 2 >= vote.interval;
  series.is_put_off = is_due && !vote.is_saving && !save_in_turn(comm, offers, offer, vote);
  if (is_due && !vote.is_saving && !series.is_put_off) series.saved_at = now;
  const Time longest =
      vote.is_asked ? kMeetEvery : longest_gap(vote.interval, is_due ? 0s : vote.since_save);
  series.left = series.stride = next_stride(series.stride, vote.since_meeting, longest);
  series.met_at = read_clock();
}

// After a task that was offered, the engine expects no save of it until the next meeting.
void end_series(std::string_view name) {
  const auto ends = [&](const auto& each) {
    return std::ranges::count(each.second.series, Name::of(name), &Series::name) > 0;
  };
  if (std::ranges::any_of(by_comm, ends)) note_end_of_task(Name::of(name));
}

}  // namespace

void offer(Comm& comm, const char* name, std::int64_t step) {
  if (step < 0) throw Error(MPI_ERR_ARG, "step {} is negative", step);
  port::note_step(step);
  Series* series = find_series(comm, name);
  if (series == nullptr || --series->left == 0) return meet(comm, name, step);
  series->step = step;
}

void restart_interval(const Comm& comm, std::string_view name) {
  Series* series = find_series(comm, Name::of(name).bytes.data());
  if (series == nullptr) return;
  series->saved_at = read_clock();
  series->is_claimed = false;
}

void settle_saves(std::string_view name) {
  checkpoint::await_results_of_saves(Name::of(name));
  end_series(name);
}

void abandon_saves(std::string_view name) {
  for (auto& [context, offers] : by_comm) {
    if (offers.save && offers.save->name().text() == name) offers.save.reset();
    const auto task = std::ranges::find(offers.series, Name::of(name), &Series::name);
    if (task != offers.series.end()) offers.last_task = *task;
  }
  end_series(name);
}

}  // namespace tidelock::mpi::state
