// What a team does between two steps: it saves, halts, or moves off a machine. Any rank may call a
// meeting for that. The call travels on the strips, so a step costs nothing more.
#include <cmath>
#include <utility>

#include "recovery/folder.hpp"
#include "recovery/recruits.hpp"
#include "recovery/team.hpp"
#include "report/events.hpp"

namespace ensemble {

#ifdef TIDELOCK

namespace {

constexpr double kSecondsBetweenLooks = 0.25;
constexpr double kDefaultSecondsBetweenSaves = 60;  // in a job with a checkpoint folder
constexpr double kPatienceWithLastSave = 0.5;
// A save from a slow machine can take longer than computing this many seconds again.
constexpr double kWorthASlowSave = 30;

}  // namespace

int Team::resume(Tile& tile, Progress& progress) {
  saved_at_ = now();
  if (comm_ == MPI_COMM_NULL || (terms_.is_first && crew_.member() != interrupted_)) return 0;
  const std::optional<int> step = saves_.restore(crew_.member(), tile, progress);
  if (!step) throw Broken{};
  if (*step > 0 && crew_.is_captain()) events::resumed(crew_.member(), *step);
  return *step;
}

void Team::after(int step, Tile& tile, const Progress& progress) {
  if (comm_ == MPI_COMM_NULL || step == coast_.steps) return;
  saves_.pass_on_outcomes();
  if (crew_.take_meeting(step)) meet(step, tile, progress);
  if (options_.save_steps > 0 && step % options_.save_steps == 0) {
    // A save that takes long, as for a silent machine, is waited for once, and later ones are left
    // out until it is over.
    const double patience = std::max(saved_at_ + kPatienceWithLastSave - now(), 0.0);
    if (!saves_.await(patience)) throw Broken{};
    int is_busy = saves_.is_saving();
    if (!succeeded(MPI_Allreduce(MPI_IN_PLACE, &is_busy, 1, MPI_INT, MPI_LOR, comm_)))
      throw Broken{};
    if (!is_busy) save(step, tile, progress);
  }
  if (wants_meeting()) {
    const Tiling tiling(static_cast<int>(ranks_.size()));
    const int heard_by_all = step + tiling.columns + tiling.rows - 1;
    if (heard_by_all < coast_.steps) return crew_.call_meeting(heard_by_all);
    looked_at_ = 0;  // so it is called at the next member's first step
  }
}

bool Team::wants_meeting() {
  if (now() < looked_at_ + kSecondsBetweenLooks) return false;
  looked_at_ = now();
  return is_asked_to_stop() || must_leave(crew_.seat()) ||
         (crew_.is_captain() && (is_save_due() || must_halt()));
}

// Groups save at different moments, so that some compute while others wait for the network. A
// member's outcome is a save too, so the next is due a whole interval after it.
bool Team::is_save_due() const {
  const bool by_default = terms_.has_folder && options_.save_steps == 0;
  const double seconds = options_.save_seconds > 0 ? options_.save_seconds
                         : by_default              ? kDefaultSecondsBetweenSaves
                                                   : 0;
  const double phase = outcome_saved_at_ ? -*outcome_saved_at_ / seconds
                                         : static_cast<double>(mix(ranks_.front()) % 1024) / 1024;
  const auto period_at = [&](double time) { return std::floor(time / seconds + phase); };
  return seconds > 0 && period_at(now()) > period_at(saved_at_);
}

// One host's ranks get SIGTERM when it shuts down. Then the group only saves, and goes on.
void Team::meet(int step, Tile& tile, const Progress& progress) {
  if (!saves_.await(0)) throw Broken{};
  const bool is_captain = crew_.is_captain();
  struct {
    unsigned is_busy, must_save, is_save_due, needs_recruits, goes_on, leavers;
  } any{.is_busy = saves_.is_saving(),
        .must_save = is_asked_to_stop() && !std::exchange(has_saved_for_sigterm_, true),
        .is_save_due = is_captain && is_save_due(),
        .needs_recruits = is_captain && must_halt(),
        .goes_on = !is_substitute_ && !is_asked_to_stop(),
        .leavers = unsigned{must_leave(crew_.seat())} << crew_.seat()};
  if (!succeeded(MPI_Allreduce(MPI_IN_PLACE, &any, sizeof any, MPI_BYTE, MPI_BOR, comm_)))
    throw Broken{};

  const bool halts = any.needs_recruits || !any.goes_on;
  const bool moves = !halts && any.leavers && has_refuge();
  if (halts || moves || any.must_save || (any.is_save_due && !any.is_busy))
    save(step, tile, progress);
  if (!halts && !moves) return;
  if (!saves_.finish()) throw Broken{};
  if (!any.goes_on && is_captain) saves_.write_to_disk(crew_.member());
  if (halts) throw Halted{};
  if (!has_refuge()) return;  // the save may have waited for its loss
  if (any.leavers >> crew_.seat() & 1) evict(crew_.seat());
  crew_.await_order();  // until one of them has failed
}

// Collective. Only a regular can finish the ensemble, so one must stay.
bool Team::has_refuge() {
  int found = crew_.is_captain() && logbook_.has_healthy_regular();
  if (!succeeded(MPI_Allreduce(MPI_IN_PLACE, &found, 1, MPI_INT, MPI_LOR, comm_))) throw Broken{};
  return found;
}

void Team::save(int step, Tile& tile, const Progress& progress) {
  if (!saves_.begin(crew_.member(), step, tile, progress)) throw Broken{};
  saved_at_ = now();
}

bool Team::must_leave(int seat) const {
  const Health health = health_of(comm_, seat);
  return health == Health::kDraining || (health == Health::kSlow && !(tolerated_ >> seat & 1));
}

// With little to lose, nobody waits for a meeting: that takes steps, and they are now slow.
void Team::evict_if_slow() {
  if (comm_ == MPI_COMM_NULL || is_substitute_) return;
  for (int seat = 0; seat < std::ssize(ranks_); ++seat) {
    if (health_of(comm_, seat) == Health::kSlow && must_leave(seat) && !(evicted_ >> seat & 1) &&
        now() < saved_at_ + kWorthASlowSave && logbook_.has_healthy_regular()) {
      evict(seat);
    }
  }
}

void Team::evict(int seat) {
  if (evicted_ >> seat & 1) return;
  evicted_ |= 1U << seat;
  succeeded(MPIX_Comm_evict(comm_, seat));
}

bool Team::must_halt() const {
  return terms_.keeps_whole && options_.spares == 0 && needs_recruits();
}

std::optional<Outcome> Team::saved_outcome(int member) {
  return terms_.keeps_whole && !terms_.is_first ? saves_.find(member) : std::nullopt;
}

void Team::save(const Outcome& outcome) {
  if (terms_.keeps_whole) saves_.keep(outcome);
  outcome_saved_at_ = now();
  if (terms_.has_folder) saves_.pass_on_outcomes();
}

// The queues have the results. Saves still pass through a slow machine that has no rank, and so the
// last ones would hold up the gathering.
void Team::forgo_last_saves() {
  if (terms_.keeps_whole && !terms_.has_folder) saves_.abandon();
}

#else

int Team::resume(Tile&, Progress&) { return 0; }
void Team::after(int, Tile&, const Progress&) {}
bool Team::must_halt() const { return false; }
std::optional<Outcome> Team::saved_outcome(int) { return {}; }
void Team::save(const Outcome&) {}
void Team::forgo_last_saves() {}

#endif

}  // namespace ensemble
