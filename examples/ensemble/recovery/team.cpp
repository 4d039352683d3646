// Unlike the crew's, these calls are collective, so they wait for a rank that is paused or silent.
// For a long member that is cheaper than starting again.
#include "recovery/team.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "faults.hpp"
#include "report/events.hpp"

namespace ensemble {

#ifdef TIDELOCK

namespace {

using namespace std::chrono_literals;

// Whether a call succeeded, on a side that has a majority.
bool succeeded(int error) {
  if (checked(error) == MPIX_ERR_UNREACHABLE) leave_job();
  return error == MPI_SUCCESS;
}

}  // namespace

bool Team::form(MPI_Comm pool, int round) {
  pool_ = pool;
  round_ = round;
  if (!options_.keeps_groups_whole()) return true;
  if (comm_ != MPI_COMM_NULL) MPI_Comm_free(&comm_);
  const int group = placement_.is_spare() ? MPI_UNDEFINED : placement_.mates().front();
  return succeeded(MPI_Comm_split(pool, group, placement_.seat(), &comm_));
}

bool Team::start() {
  int member = Order::kIdle;
  if (comm_ != MPI_COMM_NULL && !take_seats(member)) mend(member);
  return !placement_.is_spare();
}

bool Team::stand_by() {
  if (!options_.keeps_groups_whole()) return false;
  if (!succeeded(MPIX_Comm_spare(pool_, &comm_)) || comm_ == MPI_COMM_NULL) return false;
  placement_.join(-1);
  int member = Order::kIdle;
  if (!take_seats(member)) mend(member);
  return true;
}

bool Team::settle(bool finished) {
  if (comm_ == MPI_COMM_NULL) return false;
  if (!finished) {  // frees those who are saving or restoring
    succeeded(MPIX_Win_revoke(state_));
    succeeded(MPIX_Comm_revoke(comm_));
  }
  finish_saving();
  int all_finished = finished;
  succeeded(MPIX_Comm_agree(comm_, &all_finished));
  MPI_Win_free(&state_);
  if (all_finished) {
    MPI_Comm_free(&comm_);
  } else {
    mend(crew_.latest_member());
  }
  return !all_finished;
}

// With too few spares, the member starts again on a new tiling.
void Team::mend(int member) {
  do {
    MPI_Comm whole = MPI_COMM_NULL;
    faults::at(faults::kRegroup);
    if (!succeeded(MPIX_Comm_replace(comm_, pool_, &whole)))
      succeeded(MPIX_Comm_shrink(comm_, &whole));
    MPI_Comm_free(&comm_);
    comm_ = whole;
  } while (!take_seats(member));
}

// Spares learn the member and the pod here. If the allreduce fails anywhere, so does the window's
// creation, and that fails everywhere.
bool Team::take_seats(int& member) {
  const std::vector<int> ranks = members_of(comm_);
  crew_.start(ranks);
  const std::array mine{member, placement_.pod()};
  std::array most = mine;
  if (succeeded(MPI_Allreduce(mine.data(), most.data(), 2, MPI_INT, MPI_MAX, comm_))) {
    member = most[0];
    placement_.join(std::max(most[1], 0));
  }
  crew_.begin(member);
  interrupted_ = member;

  Tile tile(coast_, Storm(coast_, 0, 0), Tiling(static_cast<int>(ranks.size())), crew_.seat());
  std::size_t bytes = 0;
  for (const std::span<double> part : tile.state()) bytes += part.size_bytes();
  if (!succeeded(MPI_Win_allocate(MPI_Aint(bytes), 1, MPI_INFO_NULL, comm_, &saved_, &state_)))
    return false;
  MPI_Win_set_errhandler(state_, MPI_ERRORS_RETURN);
  return true;
}

std::string Team::checkpoint_name() const {
  return fmt::format("member-{}-on-{}", crew_.member(), crew_.seats().size());
}

bool Team::finish_saving() { return !saving_.valid() || succeeded(saving_.get()); }

int Team::resume(Tile& tile) {
  if (options_.checkpoint_every == 0 || (round_ == 0 && crew_.member() != interrupted_)) return 0;
  if (!finish_saving()) throw Broken{};
  MPI_Count step = 0;
  const int error = MPIX_Win_restore(state_, checkpoint_name().c_str(), &step);
  if (error == MPIX_ERR_NO_CHECKPOINT) return 0;
  if (!succeeded(error)) throw Broken{};
  for (const double* from = saved_; const std::span<double> part : tile.state())
    from = std::ranges::copy_n(from, std::ssize(part), part.begin()).in;
  if (crew_.seat() == crew_.captain()) events::resumed(crew_.member(), static_cast<int>(step));
  return static_cast<int>(step);
}

void Team::save(int step, Tile& tile) {
  if (options_.checkpoint_every == 0 || step % options_.checkpoint_every != 0 ||
      step == coast_.steps)
    return;
  int busy = saving_.valid() && saving_.wait_for(0s) != std::future_status::ready;
  if (!succeeded(MPI_Allreduce(MPI_IN_PLACE, &busy, 1, MPI_INT, MPI_LOR, comm_))) throw Broken{};
  if (busy) return;
  if (!finish_saving()) throw Broken{};

  for (double* to = saved_; const std::span<double> part : tile.state())
    to = std::ranges::copy(part, to).out;
  faults::at(faults::kSave);
  const std::string last = std::exchange(name_, checkpoint_name());
  const bool drops = crew_.seat() == crew_.captain() && !last.empty() && last != name_;
  saving_ = std::async(std::launch::async, [=, state = state_, name = name_] {
    if (drops) checked(MPIX_Checkpoint_drop(last.c_str()));
    return MPIX_Win_checkpoint(state, name.c_str(), step);
  });
  // Half a second, of which a pause of this rank takes little.
  for (int nap = 0; nap < 50; ++nap) {
    if (saving_.wait_for(10ms) != std::future_status::ready) continue;
    if (!finish_saving()) throw Broken{};
    return;
  }
}

#else

bool Team::form(MPI_Comm, int) { return true; }
bool Team::start() { return true; }
bool Team::stand_by() { return false; }
bool Team::settle(bool) { return false; }
int Team::resume(Tile&) { return 0; }
void Team::save(int, Tile&) {}

#endif

}  // namespace ensemble
