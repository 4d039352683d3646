// Jobs with a known cause of waiting. Work is a sleep, so that a busy host changes little.
#include <mpi-ext.h>

#include "harness/program.hpp"
using namespace test;

namespace {

// The rank's own timers.
double in_mpi = 0;
double in_saves = 0;

void timed(double& total, const auto& call) {
  const double began = now();
  call();
  total += now() - began;
}

double date() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

void spin_for(double seconds) {
  const auto on_core = [] { return static_cast<double>(clock()) / CLOCKS_PER_SEC; };
  for (const double end = on_core() + seconds; on_core() < end;) continue;
}

// The ranks from `slow` to `last_slow` take `times` as long.
void work() {
  const double slow = number("slow", -1);
  const bool is_slow = me >= slow && me <= number("last_slow", slow);
  const double seconds = number("work", 0.05) * (is_slow ? number("times", 3) : 1);
  number("spins", 0) != 0 ? spin_for(seconds) : sleep_for(seconds);
}

// Repeats a step until rank 0 sees the file `go`. The ranks meet after every `every` steps.
void repeat(const auto& step, long every = 1) {
  timed(in_mpi, announce_ready);
  long count = 0;
  for (int is_over = 0; is_over == 0;) {
    for (long i = 0; i < every; ++i) step(++count);
    is_over = me == 0 && access("go", F_OK) == 0;
    MPI_Request request = MPI_REQUEST_NULL;
    timed(in_mpi, [&] {
      if (number("polls", 0) == 0) {
        CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, &is_over, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD));
        return;
      }
      MPI_Iallreduce(MPI_IN_PLACE, &is_over, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD, &request);
      for (int is_done = 0; is_done == 0;)
        CHECK_MPI(MPI_Test(&request, &is_done, MPI_STATUS_IGNORE));
    });
  }
}

MPI_Win window_of(MPI_Aint bytes, char** base) {
  MPI_Win window = MPI_WIN_NULL;
  CHECK_MPI(MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, base, &window));
  return window;
}

}  // namespace

CASE(steps) {
  repeat([](long) { work(); });
}

CASE(ring) {
  std::vector<char> out(static_cast<std::size_t>(number("bytes", 8)));
  std::vector<char> in(out.size());
  const int count = static_cast<int>(out.size());
  repeat([&](long) {
    work();
    timed(in_mpi, [&] {
      CHECK_MPI(MPI_Sendrecv(out.data(), count, MPI_CHAR, (me + 1) % ranks, 0, in.data(), count,
                             MPI_CHAR, (me + ranks - 1) % ranks, 0, MPI_COMM_WORLD,
                             MPI_STATUS_IGNORE));
    });
  });
}

// All work is done under the lock of `target`, or else under that of the next rank.
CASE(locks) {
  char* base = nullptr;
  MPI_Win window = window_of(8, &base);
  const int target = static_cast<int>(number("target", (me + 1) % ranks));
  const auto step = [&](long) {
    char byte = 0;
    timed(in_mpi, [&] {
      CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, window));
      CHECK_MPI(MPI_Get(&byte, 1, MPI_CHAR, target, 0, 1, MPI_CHAR, window));
      CHECK_MPI(MPI_Win_flush(target, window));
    });
    work();
    timed(in_mpi, [&] { CHECK_MPI(MPI_Win_unlock(target, window)); });
  };
  repeat(step, 10);
  CHECK_MPI(MPI_Win_free(&window));
}

CASE(saves) {
  char* base = nullptr;
  const auto bytes = static_cast<MPI_Aint>(number("bytes", 1 << 20));
  MPI_Win window = window_of(bytes, &base);
  repeat([&](long step) {
    work();
    std::fill_n(base, bytes, static_cast<char>(step));
    timed(in_saves, [&] { CHECK_MPI(MPIX_Win_checkpoint(window, "field", step)); });
  });
  CHECK_MPI(MPI_Win_free(&window));
}

// A team's first attempt saves step 10, and stops at step 30 until the file `go` is there.
CASE(stops_after_a_save) {
  int team = 0;
  int teams = 0;
  int attempt = 0;
  CHECK_MPI(MPIX_Team_info(&team, &teams, &attempt));
  const std::string name = "field " + std::to_string(team);
  std::vector<double> field(1000);
  CHECK_MPI(MPIX_State_protect("field", field.data(), std::ssize(field), MPI_DOUBLE));
  MPI_Count step = 0;
  CHECK_MPI(MPIX_State_restore(MPI_COMM_WORLD, name.c_str(), &step));
  for (step = std::max<MPI_Count>(step, 0); step < 30;) {
    work();
    if (++step != 10 || number("saves", 1) == 0) {
      CHECK_MPI(MPIX_State_offer(MPI_COMM_WORLD, name.c_str(), step));
      continue;
    }
    CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, name.c_str(), step));
    if (number("syncs", 0) != 0) CHECK_MPI(MPIX_Checkpoint_sync(name.c_str()));
  }
  barrier();
  if (me == 0) printf("team %d attempt %d stops on %s\n", team, attempt, machine_name().c_str());
  while (access("go", F_OK) != 0) sleep_for(0.01);
}

// Each task saves at once, and then nothing more.
CASE(tasks) {
  double field = 0;
  CHECK_MPI(MPIX_State_protect("field", &field, 1, MPI_DOUBLE));
  for (int task = 0; access("go", F_OK) != 0; ++task) {
    const std::string name = "storms/" + std::to_string(task);
    MPI_Count step = 0;
    CHECK_MPI(MPIX_State_restore(MPI_COMM_SELF, name.c_str(), &step));
    CHECK_MPI(MPIX_State_save(MPI_COMM_SELF, name.c_str(), 1));
    CHECK_MPI(MPIX_Checkpoint_drop(name.c_str()));
    work();
  }
}

// The team's first attempt finishes two tasks, and stops with the third, before its restore.
CASE(stops_between_tasks) {
  int team = 0;
  int teams = 0;
  int attempt = 0;
  CHECK_MPI(MPIX_Team_info(&team, &teams, &attempt));
  double field = 0;
  CHECK_MPI(MPIX_State_protect("field", &field, 1, MPI_DOUBLE));
  for (MPI_Count task = 0; task != MPIX_TASK_NONE;) {
    const double asked = date();
    CHECK_MPI(MPIX_Queue_take(MPI_COMM_WORLD, "storms", 70, 0, &task));
    if (task < 0) continue;
    if (attempt == 1 && task == 2) {
      barrier();
      if (me == 0) printf("stops at %f\n", asked);
      for (;;) sleep_for(1);
    }
    const std::string name = "storms/" + std::to_string(task);
    MPI_Count step = 0;
    CHECK_MPI(MPIX_State_restore(MPI_COMM_WORLD, name.c_str(), &step));
    for (step = 1; step <= (task < 2 ? 10 : 0); ++step) {
      work();
      CHECK_MPI(MPIX_State_offer(MPI_COMM_WORLD, name.c_str(), step));
    }
    CHECK_MPI(MPIX_Queue_done(MPI_COMM_WORLD, "storms", task, nullptr));
  }
}

CASE(offers) {
  std::vector<char> field(static_cast<std::size_t>(number("bytes", 8)));
  CHECK_MPI(MPIX_State_protect("field", field.data(), std::ssize(field), MPI_CHAR));
  MPI_Count step = 0;
  CHECK_MPI(MPIX_State_restore(MPI_COMM_WORLD, "field", &step));
  repeat([&](long more) {
    work();
    CHECK_MPI(MPIX_State_offer(MPI_COMM_WORLD, "field", std::max<MPI_Count>(step, 0) + more));
  });
}

CASE(hangs) {
  announce_ready();
  while (me == 0 && access("go", F_OK) != 0) sleep_for(0.01);
  barrier();
}

int main(int argc, char** argv) {
  join_job(argc, argv);
  run_case(argc, argv);
  timed(in_mpi, leave_job);
  printf("rank %d timed %f s in MPI and %f s in saves\n", me, in_mpi, in_saves);
}
