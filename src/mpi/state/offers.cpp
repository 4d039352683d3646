#include "mpi/state/offers.hpp"

#include "base/memory_limits.hpp"
#include "mpi/checkpoint/claims.hpp"
#include "mpi/collective/collective.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/port/account.hpp"
#include "mpi/port/sigterm.hpp"
#include "mpi/port/unhurried.hpp"
#include "mpi/state/meeting.hpp"
#include "mpi/state/notices.hpp"
#include "mpi/state/standstill.hpp"
#include "mpi/state/state_call.hpp"
#include "mpi/state/stopping.hpp"
#include "mpi/state/unsaved.hpp"

namespace tidelock::mpi::state {
namespace {

using checkpoint::CheckpointCall;
using checkpoint::Outcome;
using checkpoint::Task;

bool has_offered = false;

// Returns false if some machine needs its memory for another group's save. Unless this one is
// wanted at once, it is also put off while room is being made for its captures, and then holds up
// no other.
bool save_in_turn(Comm& comm, Offers& offers, Series& series, wire::CheckpointOffer offer,
                  const Vote& vote) {
  const port::Spending spending(port::Use::kSaving);
  const Time began = read_clock();
  offer.resident = static_cast<std::int64_t>(private_bytes());
  std::optional<Segment> segment;
  std::optional<Error> ignored;  // the save meets it too, and tells all
  if (!vote.is_asked && vote.interval > 0s) attempt(ignored, [&] { segment.emplace(); });
  const Time place = std::exchange(series.in_line_since, {}).value_or(vote.time_of_day);
  CheckpointCall turn({.call = fresh_contexts(1),
                       .task = Task::kReserve,
                       .window = comm.context,
                       .member = static_cast<std::uint32_t>(comm.rank()),
                       .members = static_cast<std::uint32_t>(comm.size()),
                       .step = place.count(),
                       .name = vote.name,
                       .arrays = segment ? describe(segment->runs) : wire::CheckpointArrays{},
                       .offer = offer});
  const Outcome own = turn.await(nullptr).outcome;
  segment.reset();
  const Outcome all = collective::allreduce_value(comm, own, [](Outcome lower, Outcome higher) {
    return lower == Outcome::kDone || higher == Outcome::kNoMemory ? higher : lower;
  });
  if (all == Outcome::kRefused) series.in_line_since = place;
  if (all != Outcome::kDone) return false;
  StateCall save(comm,
                 {.task = Task::kSave, .step = vote.step, .in_background = 1, .offer = offer});
  save.run(vote.name.bytes.data());
  if (!save.call) return set_clock(vote.name, 0s), true;  // it is no longer wanted
  turn.pass_on();
  offers.pause = read_clock() - began;
  go_on_saving(comm, vote.name, began, std::move(save.call));
  return true;
}

// Returns whether it is done.
bool save_at_once(Comm& comm, const wire::CheckpointOffer& offer, const Vote& vote) {
  StateCall save(comm, {.task = Task::kSave, .step = vote.step, .offer = offer});
  save.run(vote.name.bytes.data());
  if (save.result.outcome == Outcome::kNoMemory) return false;
  set_clock(vote.name, 0s);
  return true;
}

wire::CheckpointOffer describe_offer(const Offers& offers, Outlook outlook) {
  outlook.machine_bytes = offers.bytes / static_cast<double>(offers.machines);
  return {.bytes = protected_bytes(),
          .pause_ns = offers.pause.count(),
          .machines = offers.machines,
          .drag_ns = offers.drag.count(),
          .useful_ns = outlook.useful().count()};
}

// From now on, the engine expects this rank to have a state worth saving.
wire::CheckpointResult ask_advice(Series& series, const wire::CheckpointOffer& offer) {
  series.ended_at = INT64_MAX;
  return CheckpointCall({.call = fresh_contexts(1),
                         .task = Task::kAdvise,
                         .name = series.name,
                         .offer = offer})
      .await(nullptr);
}

Vote hold_vote(Comm& comm, Series& series, const wire::CheckpointOffer& offer) {
  const Time since_meeting = read_clock() - series.met_at;
  const port::Unhurried unhurried;
  const wire::CheckpointResult advice = ask_advice(series, offer);
  const Time interval(advice.interval_ns);
  if (interval == 0s) checkpoint::await_results_of_saves(series.name);
  const Unsaved unsaved = look_at_unsaved(series.name, series.step);
  return collective::allreduce_value(
      comm,
      Vote{.name = series.name,
           .step = series.step,
           .since_meeting = since_meeting,
           .since_save = unsaved.age,
           .interval = interval,
           .is_asked = interval < 0s,
           .is_leaving = advice.course != wire::Course::kStay,
           .is_saving = unsaved.is_saving,
           .is_saving_any = unsaved.is_saving_any,
           .bytes = static_cast<double>(offer.bytes),
           .time_of_day = std::chrono::system_clock::now().time_since_epoch()},
      combine);
}

void meet(Comm& comm, const char* name, std::int64_t step) {
  message::begin_call();
  enlist();
  port::note_worker();
  has_offered = true;
  Offers& offers = offers_on(comm);
  Series& series = bring_to_front(offers, checkpoint::checked_name(name));
  series.step = step;
  series.next_meeting = series.count + 1;  // so that an error comes again
  const std::int64_t stride = series.count - std::exchange(series.last_meeting, series.count);
  const auto offer = describe_offer(offers, look_at_unsaved(series.name, step).outlook);
  const Vote vote = hold_vote(comm, series, offer);
  if (!vote.unanimous) throw Error(MPI_ERR_ARG, "the ranks offered different names or steps");
  offers.bytes = vote.bytes;
  if (!vote.is_saving)
    end_saves(*comm.group, vote.is_saving_any ? std::optional(series.name) : std::nullopt);
  offers.drag =
      series.drag.note(vote.since_meeting, stride, vote.is_saving_any || series.is_put_off)
          .value_or(offers.drag);
  if (!series.is_claimed) checkpoint::claim(comm, series.name, true);
  series.is_claimed = true;

  auto [save, longest_gap] = decide(vote);
  series.is_put_off =
      save == Decision::Save::kInBackground && !save_in_turn(comm, offers, series, offer, vote);
  if (save == Decision::Save::kLast && !save_at_once(comm, offer, vote)) longest_gap = kMeetEvery;
  series.next_meeting = series.count + next_stride(stride, vote.since_meeting, longest_gap);
  if (vote.is_leaving) stand_still_together(comm);
  series.met_at = read_clock();
  series.overdue_at = read_coarse_clock() + kLongestGap + kMeetEvery;
}

}  // namespace

void offer(Comm& comm, const char* name, std::int64_t step) {
  if (step < 0) throw Error(MPI_ERR_ARG, "step {} is negative", step);
  port::note_step(step);
  Series* series = find_series(comm.context, name);
  if (series == nullptr) return meet(comm, name, step);
  if (series->summons || read_coarse_clock() >= series->overdue_at) heed_summons(comm, *series);
  ++series->count;
  if (series->is_meeting()) return meet(comm, name, step);
  series->step = step;
  if (series->count > series->ended_at)
    ask_advice(*series,
               describe_offer(offers_on(comm), look_at_unsaved(series->name, step).outlook));
}

// The name may now pass to another team, so its next offer claims it again.
void note_joint_call(const Comm& comm, std::string_view name, Time age) {
  set_clock(Name::of(name), age);
  for_each_series([&](const Offers& offers, Series& series) {
    if (series.name.text() != name || !is_within(*offers.group, *comm.group)) return;
    series.is_claimed = false;
    series.in_line_since.reset();
    series.next_meeting = series.count + 1;
  });
}

void settle_saves(std::string_view task, const Group& taker, bool are_wanted) {
  if (!are_wanted) end_saves(taker, Name::of(task));
  for (const Name& name : checkpoint::names_of_task(task)) checkpoint::await_results_of_saves(name);
}

void end_task(std::string_view task, const Group& taker) {
  for (const Name& name : checkpoint::names_of_task(task)) end_series(name, taker);
  checkpoint::forget_task(task);
}

void await_leave_to_take() {
  enlist();
  port::note_worker();
  stand_still_between_tasks(has_offered);
}

}  // namespace tidelock::mpi::state
