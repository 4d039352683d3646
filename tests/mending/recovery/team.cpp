// Forms and mends a group. Unlike the crew's, these calls are collective, so they wait for a rank
// that is paused or silent. For a long member that is cheaper than starting again.
#include "recovery/team.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "faults.hpp"
#include "recovery/folder.hpp"

namespace ensemble {

#ifdef TIDELOCK

namespace {

// What each rank tells its group when they take their seats.
struct Introduction {
  int rank;  // -1 for a substitute that is new
  bool is_regular;
  bool is_tolerated;
  std::uint32_t slow_seats;  // a bit for each, as far as this rank has heard
  bool knows_group;          // and so the rest
  int member;
  int pod;
  double time;
  Round::Terms terms;
  std::array<int, kMaxGroup> ranks_before;
};

// By seat. New substitutes take numbers that have become free, and not those of their seats, since
// the group may have shrunk after they came.
std::vector<int> numbers_of(const std::vector<Introduction>& all, const Introduction& elder) {
  std::vector<int> numbers(all.size());
  std::ranges::transform(all, numbers.begin(), &Introduction::rank);
  for (int seat = 0; seat < kMaxGroup; ++seat) {
    const int number = elder.knows_group ? elder.ranks_before[seat] : seat;
    const auto next = std::ranges::find(numbers, -1);
    if (next != numbers.end() && index_in(numbers, number) < 0) *next = number;
  }
  return numbers;
}

}  // namespace

Team::Team(const Options& options, Round::Terms& terms, const Coast& coast, Placement& placement,
           Crew& crew, Logbook& logbook)
    : options_(options),
      terms_(terms),
      coast_(coast),
      placement_(placement),
      crew_(crew),
      logbook_(logbook),
      saves_(coast) {
  crew.while_waiting([this] { evict_if_slow(); });
}

bool Team::form() {
  substitutes_ = 0;
  if (!terms_.keeps_whole) return true;
  if (comm_ != MPI_COMM_NULL) MPI_Comm_free(&comm_);
  const int group = placement_.is_spare() ? MPI_UNDEFINED : placement_.mates().front();
  return succeeded(MPI_Comm_split(survivors(), group, placement_.seat(), &comm_));
}

bool Team::start() {
  if (comm_ == MPI_COMM_NULL) return !placement_.is_spare();
  ranks_ = placement_.mates();
  int member = Order::kIdle;
  return take_seats(member) ? has_captain() : mend(member);
}

bool Team::start_as_substitute() {
  is_substitute_ = true;
  MPIX_Comm_get_respawned(&comm_);
  int member = Order::kIdle;
  return take_seats(member) ? has_captain() : mend(member);
}

bool Team::stand_by() {
  if (options_.spares == 0) return false;
  if (!succeeded(MPIX_Comm_spare(survivors(), &comm_)) || comm_ == MPI_COMM_NULL) return false;
  ranks_.clear();
  int member = Order::kIdle;
  return take_seats(member) || mend(member);
}

bool Team::settle(bool finished) {
  if (comm_ == MPI_COMM_NULL) return false;
  if (!finished) {
    saves_.revoke();
    succeeded(MPIX_Comm_revoke(comm_));
  }
  int all_finished = finished;
  succeeded(MPIX_Comm_agree(comm_, &all_finished));
  if (!all_finished) return mend(crew_.latest_member());
  if (crew_.is_captain()) substitutes_ = static_cast<int>(ranks_.size()) - regulars_;
  part();
  return false;
}

void Team::part() {
  crew_.close_window();
  saves_.close();
  has_parted_whole_ = regulars_ > 0;
  for (int seat = 0; seat < std::ssize(ranks_); ++seat)
    has_parted_whole_ &= state_of(comm_, seat) != State::kFailed;
  MPI_Comm_free(&comm_);
}

// With no room for substitutes, or too few spares, the member starts again on a new tiling.
bool Team::mend(int member) {
  constexpr int kTries = 3;  // a substitute can be lost as it starts
  do {
    crew_.close_window();
    saves_.close();
    faults::at(faults::kRegroup);
    // A group with no regular is about to stop. Waiting for a slot, it could outlast the job's
    // work.
    int stops = is_substitute_;
    succeeded(MPIX_Comm_agree(comm_, &stops));
    MPI_Comm whole = MPI_COMM_NULL;
    int error = MPI_ERR_SPAWN;
    for (int tries = 0; !stops && error == MPI_ERR_SPAWN && tries < kTries; ++tries) {
      error = options_.spares > 0 ? MPIX_Comm_replace(comm_, survivors(), &whole)
                                  : MPIX_Comm_respawn(comm_, &whole);
    }
    if (!succeeded(error)) succeeded(MPIX_Comm_shrink(comm_, &whole));
    MPI_Comm_free(&comm_);
    comm_ = whole;
  } while (!take_seats(member));
  return has_captain();
}

// Only a regular can reach the queues. Without one, the member is left to the next round.
bool Team::has_captain() {
  if (regulars_ > 0) return true;
  if (crew_.seat() == 0)
    fmt::print(stderr, "{:7.2f} s  a group has only substitutes left, and stops\n", now());
  part();
  return false;
}

// If the introductions fail anywhere, so does a window's creation, and that fails everywhere.
bool Team::take_seats(int& member) {
  int seat = 0;
  int seats = 0;
  MPI_Comm_rank(comm_, &seat);
  MPI_Comm_size(comm_, &seats);
  const bool is_new = ranks_.empty();
  Introduction own{.rank = is_new && is_substitute_ ? -1 : world_rank(),
                   .is_regular = !is_substitute_,
                   .is_tolerated = is_tolerated_,
                   .knows_group = !is_new,
                   .member = member,
                   .pod = std::max(placement_.pod(), 0),
                   .time = now(),
                   .terms = terms_};
  for (int each = 0; each < seats; ++each)
    own.slow_seats |= std::uint32_t{health_of(comm_, each) == Health::kSlow} << each;
  std::ranges::copy(ranks_, own.ranks_before.begin());
  std::vector<Introduction> all(seats);
  const bool are_introduced =
      succeeded(MPI_Allgather(&own, sizeof own, MPI_BYTE, all.data(), sizeof own, MPI_BYTE, comm_));
  if (!are_introduced) succeeded(MPIX_Comm_revoke(comm_));
  if (!saves_.open(comm_)) return false;

  const auto informed = std::ranges::find(all, true, &Introduction::knows_group);
  const Introduction& elder = informed == all.end() ? all[0] : *informed;
  ranks_ = numbers_of(all, elder);
  if (own.rank < 0) {
    take_number(ranks_[seat]);
    set_clock(elder.time);
    terms_ = elder.terms;
    if (terms_.has_folder) catch_sigterm();
  }
  placement_.join(elder.pod);
  std::uint32_t new_seats = 0;
  std::uint32_t slow_seats = 0;
  std::uint32_t kept_seats = 0;
  for (int each = 0; each < seats; ++each) {
    member = std::max(member, all[each].member);
    new_seats |= std::uint32_t{!all[each].knows_group} << each;
    slow_seats |= all[each].slow_seats;
    kept_seats |= std::uint32_t{all[each].is_tolerated} << each;
  }
  evicted_ = 0;
  tolerated_ = (new_seats & slow_seats) | kept_seats;
  is_tolerated_ = tolerated_ >> seat & 1;
  regulars_ = static_cast<int>(std::ranges::count(all, true, &Introduction::is_regular));
  interrupted_ = member;
  saved_at_ = now();
  const auto captain = std::ranges::find(all, true, &Introduction::is_regular) - all.begin();
  return crew_.start_whole(comm_, ranks_, static_cast<int>(captain), member);
}

#else

Team::Team(const Options&, Round::Terms&, const Coast&, Placement&, Crew&, Logbook&) {}
bool Team::form() { return true; }
bool Team::start() { return true; }
bool Team::start_as_substitute() { return false; }
bool Team::stand_by() { return false; }
bool Team::settle(bool) { return false; }

#endif

}  // namespace ensemble
