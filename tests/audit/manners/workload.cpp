// The promises that need a staged meeting: the order of grants, and a death that no lock can fence.
// Usage: manners_workload [bursts=0] [seed=1] [gap=60000]   All ranks must share one clock.
// Each of the `bursts` meetings deals the roles anew, and ranks queue `gap` microseconds apart.
#include <signal.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <random>

#include "audit/job.hpp"

namespace audit {
namespace {

constexpr Word kOne = 1;

void sleep_until(Word time) {
  std::this_thread::sleep_until(
      std::chrono::system_clock::time_point(std::chrono::microseconds(time)));
}

struct Meeting {
  MPI_Win win;
  int rank, target;
  std::vector<int> order;  // every rank but the target

  int position() const { return static_cast<int>(std::ranges::find(order, rank) - order.begin()); }
  void draw(Word& ticket) const {
    MPI_Fetch_and_op(&kOne, &ticket, MPI_UINT64_T, target, 0, MPI_SUM, win);
  }
};

// Each rank locks, and then tells the next. It must already have the lock when it does.
void announce(const Meeting& meeting) {
  const size_t at = meeting.position();
  Word ticket = 0;
  if (at < meeting.order.size()) {
    const int before = at ? meeting.order[at - 1] : MPI_PROC_NULL;
    const int after = at + 1 < meeting.order.size() ? meeting.order[at + 1] : MPI_PROC_NULL;
    MPI_Recv(nullptr, 0, MPI_BYTE, before, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, meeting.target, 0, meeting.win);
    MPI_Send(nullptr, 0, MPI_BYTE, after, 0, MPI_COMM_WORLD);
    usleep(2000 / (at + 1));
    meeting.draw(ticket);
    MPI_Win_unlock(meeting.target, meeting.win);
  }
  std::vector<Word> tickets(meeting.order.size() + 1);
  MPI_Allgather(&ticket, 1, MPI_UINT64_T, tickets.data(), 1, MPI_UINT64_T, MPI_COMM_WORLD);
  CHECK_MSG(std::ranges::is_sorted(meeting.order, {}, [&](int rank) { return tickets[rank]; }),
            "an announced lock was overtaken");
}

// Ranks join a queue behind the first, and then make no call until it has left.
// Returns how many pairs of them had to be served in order.
int queue(const Meeting& meeting, Word gap, bool shared) {
  struct Visit {
    Word asked = 0, issued = kNothing / 2, ticket = 0, shared = 0;
  } mine;
  const size_t at = meeting.position();
  if (at == 0) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, meeting.target, 0, meeting.win);
    MPI_Win_flush(meeting.target, meeting.win);
  }
  Word start = now();
  MPI_Allreduce(MPI_IN_PLACE, &start, 1, MPI_UINT64_T, MPI_MAX, MPI_COMM_WORLD);
  if (at > 0 && at < meeting.order.size()) {
    sleep_until(start + (at - 1) * gap);
    mine = {.asked = now(), .shared = shared};
    MPI_Win_lock(shared ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE, meeting.target, 0, meeting.win);
    meeting.draw(mine.ticket);
    mine.issued = now();
  }
  // The last to come calls first, so a request that waited for its unlock would be out of order.
  sleep_until(start + meeting.order.size() * gap - at * 3000);
  if (at < meeting.order.size()) MPI_Win_unlock(meeting.target, meeting.win);

  std::vector<Visit> visits(meeting.order.size() + 1);
  MPI_Allgather(&mine, 4, MPI_UINT64_T, visits.data(), 4, MPI_UINT64_T, MPI_COMM_WORLD);
  int pairs = 0;
  for (const Visit& early : visits) {
    for (const Visit& late : visits) {
      if (early.issued + gap * 5 / 6 > late.asked || (early.shared && late.shared)) continue;
      CHECK_MSG(early.ticket < late.ticket, "a waiter was overtaken by one that came %d us later",
                static_cast<int>(late.asked - early.issued));
      pairs++;
    }
  }
  return pairs;
}

void check_direct_report(MPI_Win win, const Word* memory) {
  int count = 0, origin = 0, cause = 0, flags = 0;
  MPI_Count ranges = 0;
  MPI_Aint offset = 0, length = 0;
  CHECK_CLASS(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPIX_ERR_LOCK_RECLAIMED);
  CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win));
  CHECK_MPI(MPIX_Win_reclaim_count(win, 0, &count));
  CHECK_MPI(MPIX_Win_reclaim_info(win, 0, 0, &origin, &cause, &ranges));
  CHECK_MPI(MPIX_Win_reclaim_ranges(win, 0, 0, 1, &offset, &length, &flags));
  CHECK(count == 1 && origin == 1 && cause == MPIX_RECLAIM_FAILED && ranges == 1 && *memory == 7);
  CHECK_MSG(offset == 0 && length == 800 && flags == MPIX_RANGE_DIRECT, "not the whole segment");
  CHECK_MPI(MPI_Win_unlock(0, win));
}

// Rank 1 dies holding a shared window's lock, and owing the others a fence and a completion.
void mourn(const Place& place, MPI_Win fenced, MPI_Win posted) {
  MPI_Comm machine;
  MPI_Win shared;
  Word* memory = nullptr;
  MPI_Comm_split(MPI_COMM_WORLD, place.mates[0], 0, &machine);
  MPI_Win_allocate_shared(800, 8, MPI_INFO_NULL, machine, &memory, &shared);
  for (MPI_Win win : {shared, fenced, posted}) MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (place.rank == 1) {
    CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, shared));
    memory[-100] = 7;
    raise(SIGKILL);
  }
  CHECK_MSG(MPI_Win_fence(0, fenced) == MPIX_ERR_PROC_FAILED, "a fence missed a death");
  MPI_Group world, victim;
  const int one = 1;
  int reports = 0;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, 1, &one, &victim);
  int result = MPI_Win_post(victim, 0, posted);
  if (result == MPI_SUCCESS) result = MPI_Win_wait(posted);
  CHECK_CLASS(result, MPIX_ERR_PROC_FAILED);
  for (MPI_Win win : {fenced, posted}) {
    CHECK_MPI(MPIX_Win_reclaim_count(win, place.rank, &reports));
    CHECK_EQ(reports, 0);
  }
  if (place.rank == 0) check_direct_report(shared, memory);
  for (MPI_Win* win : {&shared, &fenced, &posted}) CHECK_MPI(MPI_Win_free(win));
  for (MPI_Group* group : {&world, &victim}) MPI_Group_free(group);
}

void run(Settings settings) {
  const Place place = find_place();
  std::array<MPI_Win, 2> windows{};
  for (MPI_Win& win : windows) {
    Word* memory = nullptr;
    MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &win);
    *memory = 0;
  }
  MPI_Barrier(MPI_COMM_WORLD);
  std::mt19937_64 random(std::stoi(settings["seed"]));
  int pairs = 0;
  for (int left = std::stoi(settings["bursts"]); left > 0; left--) {
    std::vector<int> order(place.ranks);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    const Meeting meeting{windows[0], place.rank, order[0], {order.begin() + 1, order.end()}};
    announce(meeting);
    pairs += queue(meeting, std::stoul(settings["gap"]), random() >> place.rank & 1);
  }
  mourn(place, windows[0], windows[1]);
  if (place.rank == 0) printf("%d pairs of waiters were served in order\n", pairs);
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  audit::run(audit::read_settings(argc, argv, {{"gap", "60000"}}));
  return MPI_Finalize();
}
