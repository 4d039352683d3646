// Queues on a running job: what each call gives, with and without teams.
#include <mpi-ext.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <random>

#include "harness/losses.hpp"
#include "harness/program.hpp"

using namespace test;

namespace {

const char* const kName = "storms";

struct Team {
  Team() { CHECK_MPI(MPIX_Team_info(&number, &count, &attempt)); }
  int number = 0;
  int count = 0;
  int attempt = 0;
};

MPI_Count tasks() { return static_cast<MPI_Count>(number("tasks", 4)); }

MPI_Count take(MPI_Comm comm = MPI_COMM_WORLD) {
  MPI_Count task = -9;
  CHECK_MPI(MPIX_Queue_take(comm, kName, tasks(), sizeof(long), &task));
  return task;
}

long answer_to(MPI_Count task) { return 1000 + 7 * task; }

void done(MPI_Count task, MPI_Comm comm = MPI_COMM_WORLD) {
  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  const long result = answer_to(task);
  CHECK_MPI(MPIX_Queue_done(comm, kName, task, rank == 0 ? &result : nullptr));
}

// -1 if it is not done.
long result_of(MPI_Count task) {
  long result = -1;
  int is_done = -1;
  CHECK_MPI(MPIX_Queue_result(kName, task, &result, &is_done));
  CHECK_EQ(is_done, result != -1);
  return result;
}

void say(MPI_Comm comm, MPI_Count task) {
  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  const Team team;
  if (rank == 0) {
    printf("team %d attempt %d rank %d took %lld as process %d in group %d\n", team.number,
           team.attempt, me, static_cast<long long>(task), getpid(), getpgrp());
  }
}

bool has_cue(const std::string& cue) {
  return std::filesystem::exists(option("cues", "") + "/" + cue);
}

void await_cue(const std::string& cue) {
  while (!has_cue(cue)) sleep_for(0.005);
}

// With `cues`, each task waits for a file of its number, or one named "all".
void work_off(MPI_Comm comm = MPI_COMM_WORLD) {
  accept_losses();
  for (MPI_Count task = take(comm); task != MPIX_TASK_NONE; task = take(comm)) {
    std::array<MPI_Count, 2> extremes{task, -task};
    CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, extremes.data(), 2, MPI_COUNT, MPI_MAX, comm));
    CHECK_EQ(extremes[0], -extremes[1]);
    if (options.contains("syncs")) CHECK_MPI(MPIX_Checkpoint_sync(kName));
    say(comm, task);
    while (options.contains("cues") && !has_cue(std::to_string(task)) && !has_cue("all"))
      sleep_for(0.005);
    if (task != MPIX_TASK_LAST) {
      done(task, comm);
      continue;
    }
    for (MPI_Count each = 0; each < tasks(); ++each) CHECK_EQ(result_of(each), answer_to(each));
  }
}

MPI_Comm split(int colour, int key = me) {
  MPI_Comm part = MPI_COMM_NULL;
  CHECK_MPI(MPI_Comm_split(MPI_COMM_WORLD, colour, key, &part));
  return part;
}

void await_failure(int rank) {
  for (int state = MPIX_RANK_LIVE; state != MPIX_RANK_FAILED; sleep_for(0.005))
    CHECK_MPI(MPIX_Comm_rank_state(MPI_COMM_WORLD, rank, &state));
}

void signal_to(int rank) { CHECK_MPI(MPI_Send(nullptr, 0, MPI_INT, rank, 0, MPI_COMM_WORLD)); }

void await_signal(int rank) {
  CHECK_MPI(MPI_Recv(nullptr, 0, MPI_INT, rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
}

std::string checkpoint_of(MPI_Count task) { return kName + ("/" + std::to_string(task)); }

void save(MPI_Count task, MPI_Count step, MPI_Comm comm = MPI_COMM_WORLD) {
  CHECK_MPI(MPIX_State_save(comm, checkpoint_of(task).c_str(), step));
}

MPI_Count saved_step(MPI_Count task, MPI_Comm comm = MPI_COMM_WORLD) {
  MPI_Count step = -9;
  CHECK_MPI(MPIX_State_restore(comm, checkpoint_of(task).c_str(), &step));
  return step;
}

void protect() {
  static double level = 0;
  CHECK_MPI(MPIX_State_protect("level", &level, 1, MPI_DOUBLE));
}

}  // namespace

// Each `together` ranks are a taker. Every other rank is, and in reverse, with `strided`.
CASE(works) {
  const int together = static_cast<int>(number("together", ranks));
  if (together == ranks) return work_off();
  if (together == 1) return work_off(MPI_COMM_SELF);
  work_off(options.contains("strided") ? split(me % (ranks / together), -me)
                                       : split(me / together));
}

CASE(bad_arguments_change_nothing) {
  MPI_Count task = 0;
  long result = 0;
  int flag = 0;
  const std::string too_long(64, 'x');
  const auto takes = [&](const char* name, MPI_Count count, int bytes) {
    return MPIX_Queue_take(MPI_COMM_WORLD, name, count, bytes, &task);
  };
  CHECK_CLASS(takes("", 4, 8), MPI_ERR_ARG);
  CHECK_CLASS(takes(too_long.c_str(), 4, 8), MPI_ERR_ARG);
  CHECK_CLASS(takes(nullptr, 4, 8), MPI_ERR_ARG);
  CHECK_CLASS(takes(me == 0 ? kName : "other", 4, 8), MPI_ERR_ARG);
  CHECK_CLASS(takes(kName, 4 + me, 8), MPI_ERR_ARG);
  CHECK_CLASS(takes(kName, me == 1 ? -1 : 4, 8), MPI_ERR_COUNT);
  CHECK_CLASS(takes(kName, 4, -1), MPI_ERR_ARG);
  CHECK_CLASS(takes(kName, INT64_MAX, 8), MPI_ERR_SIZE);
  CHECK_CLASS(takes(kName, 64, 1 << 20), MPI_ERR_SIZE);
  CHECK_CLASS(takes(kName, 1, INT32_MAX), MPI_ERR_SIZE);
  CHECK_EQ(task, MPIX_TASK_NONE);
  CHECK_CLASS(MPIX_Queue_take(MPI_COMM_NULL, kName, 4, 8, &task), MPI_ERR_COMM);
  CHECK_CLASS(MPIX_Queue_take(MPI_COMM_WORLD, kName, 4, 8, nullptr), MPI_ERR_ARG);
  CHECK_CLASS(MPIX_Queue_done(MPI_COMM_WORLD, kName, 0, &result), MPI_ERR_ARG);
  CHECK_CLASS(MPIX_Queue_result(kName, 0, &result, &flag), MPI_ERR_ARG);
  barrier();

  CHECK_EQ(take(), 0);
  CHECK_CLASS(takes(kName, 4, 4), MPI_ERR_ARG);
  CHECK_CLASS(takes(kName, 3, 8), MPI_ERR_ARG);
  CHECK_CLASS(takes(kName, 5, 8), MPI_ERR_ARG);
  for (const MPI_Count bad : {MPIX_TASK_NONE, MPIX_TASK_LAST, 4}) {
    CHECK_CLASS(MPIX_Queue_done(MPI_COMM_WORLD, kName, bad, &result), MPI_ERR_ARG);
    CHECK_CLASS(MPIX_Queue_result(kName, bad, &result, &flag), MPI_ERR_ARG);
  }
  CHECK_CLASS(MPIX_Queue_done(MPI_COMM_WORLD, kName, me, &result), MPI_ERR_ARG);
  CHECK_CLASS(MPIX_Queue_done(MPI_COMM_WORLD, kName, 0, nullptr), MPI_ERR_ARG);
  MPI_Win win = MPI_WIN_NULL;
  CHECK_CLASS(MPIX_Win_open(kName, 8, 1, MPI_INFO_NULL, &win), MPI_ERR_ARG);
  CHECK_MPI(MPIX_Win_open("plain", 8, 1, MPI_INFO_NULL, &win));
  CHECK_CLASS(takes("plain", 4, 8), MPI_ERR_ARG);
  CHECK_MPI(MPI_Win_free(&win));
  CHECK_MPI(MPIX_Queue_info(kName, &task, &flag));
  CHECK(task == 4 && flag == 8);
  CHECK_EQ(result_of(0), -1);
  barrier();
  done(0);
  CHECK_EQ(take(), 1);
  done(1);
  work_off();
}

CASE(results_of_any_size) {
  for (const int bytes : {0, 1, 13, 300000}) {
    const std::string name = std::string(57, 'x') + std::to_string(bytes);
    const auto result_for = [&](MPI_Count task) {
      return std::string(bytes, char('a' + task % 26));
    };
    const MPI_Count count = bytes < 100 ? 130 : 5;
    for (MPI_Count task = 0; task != MPIX_TASK_NONE;) {
      CHECK_MPI(MPIX_Queue_take(MPI_COMM_SELF, name.c_str(), count, bytes, &task));
      if (task >= 0)
        CHECK_MPI(MPIX_Queue_done(MPI_COMM_SELF, name.c_str(), task, result_for(task).data()));
    }
    for (MPI_Count task = 0; task < count; ++task) {
      std::string result(bytes + 1, '!');
      int is_done = 0;
      CHECK_MPI(MPIX_Queue_result(name.c_str(), task, result.data(), &is_done));
      CHECK(is_done == 1 && result == result_for(task) + "!");
    }
  }
}

CASE(the_first_result_stays) {
  const long other = 5;
  const MPI_Count task = me == 0 ? take(MPI_COMM_SELF) : 0;
  barrier();
  if (me == 1) done(task, MPI_COMM_SELF);
  barrier();
  CHECK_MPI(MPIX_Queue_done(MPI_COMM_SELF, kName, task, &other));
  CHECK_EQ(result_of(task), answer_to(task));
  if (me == 0) done(2, MPI_COMM_SELF);  // which nobody has taken
  barrier();
  work_off();
}

CASE(a_task_is_free_once_all_its_ranks_have_taken_again) {
  CHECK_EQ(take(), 0);
  CHECK_EQ(take(), 0);
  for (int turn = 0; turn < ranks; ++turn, barrier()) {
    if (me != turn) continue;
    const MPI_Count task = take(MPI_COMM_SELF);
    CHECK_EQ(task, (turn + 1) % ranks);
    done(task, MPI_COMM_SELF);
  }
  work_off(MPI_COMM_SELF);
}

// Ranks 1 and 2 take a task together, and leave one after the other.
CASE(a_task_is_free_once_all_its_ranks_have_left) {
  const MPI_Comm pair = split(me == 0 ? 0 : 1);
  if (me != 0) CHECK_EQ(take(pair), 0);
  barrier();
  const int first = static_cast<int>(number("first", 1));
  if (me != 0) {
    if (me == first) raise(SIGKILL);
    await_signal(0);
    if (option("then", "") == "dies") raise(SIGKILL);
    return;
  }
  await_failure(first);
  CHECK_EQ(take(MPI_COMM_SELF), 1);
  done(1, MPI_COMM_SELF);
  signal_to(3 - first);
  if (option("then", "") == "dies") {
    await_failure(3 - first);
    CHECK_EQ(take(MPI_COMM_SELF), 0);
  }
  work_off(MPI_COMM_SELF);
}

// A respawned rank needs a seat that the queue did not begin with.
CASE(a_mended_taker_gets_its_task_back) {
  MPI_Comm comm = MPI_COMM_NULL;
  CHECK_MPI(MPIX_Comm_get_respawned(&comm));
  if (comm == MPI_COMM_NULL) {
    done(take());
    CHECK_EQ(take(), 1);
    int flag = 1;
    MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
    if (me == number("victim", 0)) raise(SIGKILL);
    await_failure(static_cast<int>(number("victim", 0)));
    CHECK_MPI(MPIX_Comm_respawn(MPI_COMM_WORLD, &comm));
  }
  CHECK_EQ(take(comm), 1);
  work_off(comm);
}

// Ranks 1 and 2 wait for rank 0's task.
CASE(a_waiting_taker_hears_of_its_own_loss) {
  const MPI_Comm part = split(me == 0 ? 0 : 1);
  if (me == 0) CHECK_EQ(take(part), 0);
  announce_ready();
  if (me == 0) {
    await_signal(1);
    return work_off(part);
  }
  MPI_Count task = 0;
  CHECK_CLASS(MPIX_Queue_take(part, kName, 1, sizeof(long), &task), MPIX_ERR_PROC_FAILED);
  signal_to(0);
}

// Rank 0 is held in its take until rank 2 has died, and rank 1 has given up and is finalizing.
CASE(a_rank_leaves_before_its_take_has_a_task) {
  announce_ready();
  MPI_Count task = 0;
  const int code = MPIX_Queue_take(MPI_COMM_WORLD, kName, tasks(), sizeof(long), &task);
  if (me == 0) return work_off(MPI_COMM_SELF);
  CHECK_CLASS(code, MPIX_ERR_PROC_FAILED);
}

// The taker of the last task loses a rank, so it may not have done that.
CASE(the_last_task_counts_only_for_its_whole_taker) {
  CHECK_EQ(take(), MPIX_TASK_LAST);
  int flag = 1;
  MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
  if (me == 0) raise(SIGKILL);
  await_failure(0);
  MPI_Comm rest = MPI_COMM_NULL;
  CHECK_MPI(MPIX_Comm_shrink(MPI_COMM_WORLD, &rest));
  CHECK_EQ(take(rest), MPIX_TASK_LAST);
  CHECK_EQ(take(rest), MPIX_TASK_NONE);
  CHECK_EQ(take(rest), MPIX_TASK_NONE);
}

// Finishes so many tasks, and then leaves with the next one, which it saves if it is asked to.
CASE(leaves_early) {
  for (int i = 0; i < number("after", 0); ++i) done(take());
  const MPI_Count task = take();
  say(MPI_COMM_WORLD, task);
  if (options.contains("saves")) protect(), save(task, 5);
  if (!options.contains("status")) return;
  MPI_Finalize();
  exit(static_cast<int>(number("status", 0)));
}

// Says from which step each task goes on, and saves it at a later one.
CASE(saves_each_task) {
  accept_losses();
  const MPI_Comm comm = options.contains("alone") ? MPI_COMM_SELF : MPI_COMM_WORLD;
  protect();
  for (MPI_Count task = take(comm); task != MPIX_TASK_NONE; task = take(comm)) {
    if (task == MPIX_TASK_LAST) {
      for (MPI_Count each = 0; each < tasks(); ++each) {
        CHECK_EQ(result_of(each), answer_to(each));
        while (saved_step(each, comm) != MPIX_STEP_NONE) sleep_for(0.005);  // it is still on disk
      }
      continue;
    }
    const MPI_Count step = saved_step(task, comm);
    printf("task %d from step %d\n", static_cast<int>(task), static_cast<int>(step));
    save(task, std::max<MPI_Count>(step, 0) + 1, comm);
    if (options.contains("syncs")) CHECK_MPI(MPIX_Checkpoint_sync(checkpoint_of(task).c_str()));
    done(task, comm);
  }
}

CASE(a_checkpoint_belongs_to_its_task) {
  protect();
  save(3, 30);  // before there is a queue
  CHECK_EQ(take(), 0);
  save(0, 1);
  save(2, 20);  // of a task that has yet to be taken
  CHECK_EQ(saved_step(0), 1);
  done(0);
  CHECK_EQ(saved_step(0), MPIX_STEP_NONE);
  save(0, 2);
  CHECK_EQ(saved_step(0), MPIX_STEP_NONE);

  // Rank 0 takes again first, so the task passes to rank 1.
  CHECK_EQ(take(), 1);
  MPI_Count task = 0;
  for (int turn = 0; turn < 2; ++turn, barrier()) {
    if (me == turn) task = take(MPI_COMM_SELF);
  }
  CHECK_EQ(task, me == 0 ? 2 : 1);
  if (me == 1) save(1, 3, MPI_COMM_SELF);
  barrier();
  if (me == 0) save(1, 4, MPI_COMM_SELF);
  barrier();
  CHECK_EQ(saved_step(1, MPI_COMM_SELF), 3);
  CHECK_EQ(saved_step(2), 20);
  done(task, MPI_COMM_SELF);
  CHECK_EQ(take(), 3);
  CHECK_EQ(saved_step(3), 30);
  done(3);
  for (task = 0; task < tasks(); ++task) CHECK_EQ(saved_step(task), MPIX_STEP_NONE);
  work_off();
}

CASE(a_save_in_the_background_does_not_outlive_its_task) {
  MPI_Win win = MPI_WIN_NULL;
  char* base = nullptr;
  constexpr MPI_Aint kBytes = 8 << 20;
  CHECK_MPI(MPI_Win_allocate(kBytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win));
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  for (MPI_Count task = take(); task >= 0; task = take()) {
    std::generate_n(base, kBytes, std::minstd_rand(task + 1));
    MPI_Request request = MPI_REQUEST_NULL;
    CHECK_MPI(MPIX_Win_icheckpoint(win, checkpoint_of(task).c_str(), 1, &request));
    done(task);
    CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
    MPI_Count step = 0;
    CHECK_CLASS(MPIX_Win_restore(win, checkpoint_of(task).c_str(), &step), MPIX_ERR_NO_CHECKPOINT);
  }
  CHECK_EQ(take(), MPIX_TASK_NONE);
  CHECK_MPI(MPI_Win_free(&win));
}

// The taker of the last task clears up while the others wait. The name then serves again.
CASE(a_dropped_queue_has_nothing_left) {
  for (int round = 0; round < 2; ++round, barrier()) {
    MPI_Count task = take(MPI_COMM_SELF);
    CHECK(task >= 0);
    barrier();
    for (; task != MPIX_TASK_NONE; task = take(MPI_COMM_SELF)) {
      say(MPI_COMM_SELF, task);
      task == MPIX_TASK_LAST ? CHECK_MPI(MPIX_Checkpoint_drop(kName)) : done(task, MPI_COMM_SELF);
    }
  }
}

// Saves every task, and drops the queue when it gets the task `at`. Then the name serves again.
CASE(drops_and_begins_again) {
  const auto at = static_cast<MPI_Count>(number("at", MPIX_TASK_LAST));
  protect();
  for (MPI_Count task = take(); task != MPIX_TASK_LAST; task = take()) {
    save(task, 5);
    if (options.contains("syncs")) CHECK_MPI(MPIX_Checkpoint_sync(checkpoint_of(task).c_str()));
    if (task == at) break;
    done(task);
  }
  if (me == 0) CHECK_MPI(MPIX_Checkpoint_drop(kName));
  barrier();
  if (options.contains("saves_late")) save(at, 6);
  CHECK_EQ(take(), MPIX_TASK_NONE);
  for (MPI_Count task = take(); task >= 0; task = take()) {
    printf("task %d from step %d\n", static_cast<int>(task), static_cast<int>(saved_step(task)));
    done(task);
  }
  CHECK_EQ(take(), MPIX_TASK_NONE);
}

// Rank 1 holds the first task while rank 0 drops the queue and works off a new one. It saves when
// it is told, or at once with `at_once`, and then records a result that the new queue must not get.
CASE(drops_under_a_holder) {
  protect();
  MPI_Win win = MPI_WIN_NULL;
  long* base = nullptr;
  CHECK_MPI(MPI_Win_allocate(sizeof(long), 1, MPI_INFO_NULL, MPI_COMM_SELF, &base, &win));
  if (me == 1) {
    CHECK_EQ(take(MPI_COMM_SELF), 0);
    signal_to(0);
    if (!options.contains("at_once")) await_signal(0);
    save(0, 6, MPI_COMM_SELF);
    CHECK_MPI(MPIX_Win_checkpoint(win, checkpoint_of(0).c_str(), 7));
    const long stale = 666;
    CHECK_MPI(MPIX_Queue_done(MPI_COMM_SELF, kName, 0, &stale));
    signal_to(0);
  } else {
    await_signal(1);
    while (options.contains("cues") && !has_cue("drop")) sleep_for(0.005);
    CHECK_MPI(MPIX_Checkpoint_drop(kName));
    CHECK_EQ(take(MPI_COMM_SELF), 0);
    printf("dropped\n");
    if (!options.contains("at_once")) signal_to(1);
    await_signal(1);
    CHECK_EQ(saved_step(0, MPI_COMM_SELF), MPIX_STEP_NONE);
    CHECK_EQ(result_of(0), -1);
    save(0, 2, MPI_COMM_SELF);
    CHECK_EQ(saved_step(0, MPI_COMM_SELF), 2);
    work_off(MPI_COMM_SELF);
  }
  CHECK_MPI(MPI_Win_free(&win));
}

// Rank 0 takes and records. The others make no call on the queue, and save under its tasks' names.
CASE(workers_save) {
  protect();
  MPI_Comm workers = split(me == 0 ? MPI_UNDEFINED : 1);
  for (int round = 0; round < 2; ++round) {
    if (me == 0) CHECK_EQ(take(MPI_COMM_SELF), 0);
    barrier();
    for (MPI_Count task = 0; me != 0 && task < 2; ++task) {  // nobody has taken the second
      CHECK_EQ(saved_step(task, workers), MPIX_STEP_NONE);
      save(task, 5, workers);
      CHECK_EQ(saved_step(task, workers), 5);
    }
    barrier();
    if (me == 0) done(0, MPI_COMM_SELF);
    barrier();
    if (me != 0) {
      while (saved_step(0, workers) != MPIX_STEP_NONE) sleep_for(0.005);
      save(0, 6, workers);
      CHECK_EQ(saved_step(0, workers), MPIX_STEP_NONE);
    }
    barrier();
    if (me == 0) {
      CHECK_MPI(MPIX_Checkpoint_drop(kName));
      CHECK_EQ(take(MPI_COMM_SELF), MPIX_TASK_NONE);
    }
  }
}

// Rank 1 has read ahead, and its engine is stopped while rank 0 drops the queue and makes another.
CASE(reads_across_a_drop) {
  if (me == 0) work_off(MPI_COMM_SELF);
  barrier();
  if (me == 1) {
    CHECK_EQ(result_of(0), answer_to(0));
    printf("process %d in group %d has read\n", getpid(), getpgrp());
    await_cue("read");
    std::ofstream(option("cues", "") + "/reading").close();
    long result = -1;
    int is_done = 0;
    // The cue passes no engine, so this one may know of the drop and not yet of the new queue.
    const int code = MPIX_Queue_result(kName, 1, &result, &is_done);
    if (code != MPI_SUCCESS) CHECK_CLASS(code, MPI_ERR_ARG);
    CHECK_EQ(result, -1);
    CHECK_EQ(is_done, 0);
  } else if (me == 0) {
    await_cue("drop");
    CHECK_MPI(MPIX_Checkpoint_drop(kName));
    CHECK_EQ(take(MPI_COMM_SELF), 0);
    printf("dropped\n");
  }
  barrier();
  if (me == 0) work_off(MPI_COMM_SELF);
}

// What follows a drop is for a new queue, unless it goes on with a loop over the old one.
CASE(takes_after_a_drop) {
  MPI_Count size = 0;
  int bytes = 0;
  if (me == 0) CHECK_EQ(take(MPI_COMM_SELF), 0);
  if (me == 0) CHECK_EQ(take(MPI_COMM_SELF), 0);
  barrier();
  if (me == 1) CHECK_MPI(MPIX_Queue_info(kName, &size, &bytes));
  if (me == 2) CHECK_EQ(take(MPI_COMM_SELF), 1);
  barrier();
  if (me == 0) CHECK_MPI(MPIX_Checkpoint_drop(kName));
  barrier();
  MPI_Count task = MPIX_TASK_NONE;
  const auto take_of_six = [&] {
    CHECK_MPI(MPIX_Queue_take(MPI_COMM_SELF, kName, 6, sizeof(long), &task));
    return task;
  };
  if (me == 1) CHECK_EQ(take_of_six(), 0);  // it has only asked about the old queue
  barrier();
  if (me == 2) CHECK_EQ(take_of_six(), 1);  // it was in a loop, but with other sizes
  barrier();
  if (me == 0) {
    CHECK_MPI(MPIX_Queue_info(kName, &size, &bytes));
    CHECK_EQ(size, 6);
    CHECK_EQ(take(MPI_COMM_SELF), MPIX_TASK_NONE);
    take_of_six();
  }
  for (; task != MPIX_TASK_NONE; take_of_six()) done(task, MPI_COMM_SELF);
}

// Rank 1 records a task and then computes, so the drop of its checkpoint is pending while rank 0
// drops the queue and takes that task of a new one. With `unseen`, rank 1 holds nothing and records
// only once rank 0's drop has cleared the queue.
CASE(drops_late) {
  protect();
  const bool is_unseen = options.contains("unseen");
  const MPI_Count task = is_unseen ? 1 : 0;
  if (me == (is_unseen ? 0 : 1)) {
    CHECK_EQ(take(MPI_COMM_SELF), 0);
    save(0, 5, MPI_COMM_SELF);
    CHECK_MPI(MPIX_Checkpoint_sync(checkpoint_of(0).c_str()));
  }
  barrier();
  if (me == 1) {
    await_cue("record");
    done(task, MPI_COMM_SELF);
    printf("recorded\n");
    await_cue("all");
    CHECK_EQ(result_of(task), -1);  // it finds the new queue only once its drops have ended
    return signal_to(0);
  }
  await_cue("drop");
  CHECK_MPI(MPIX_Checkpoint_drop(kName));
  for (MPI_Count each = MPIX_TASK_NONE; each != task && !options.contains("stranger");) {
    if (each != MPIX_TASK_NONE) done(each, MPI_COMM_SELF);
    each = take(MPI_COMM_SELF);
  }
  CHECK_EQ(saved_step(task, MPI_COMM_SELF), MPIX_STEP_NONE);
  save(task, 77, MPI_COMM_SELF);
  while (options.contains("stranger") && take(MPI_COMM_SELF) == MPIX_TASK_NONE) continue;
  printf("saved\n");
  await_signal(1);
  CHECK_EQ(saved_step(task, MPI_COMM_SELF), 77);
  work_off(MPI_COMM_SELF);
}

// Rank 1 drops first, and is overtaken by rank 0. An earlier job has left the queue.
CASE(drops_twice) {
  protect();
  if (me == 1) {
    if (options.contains("opens")) CHECK_EQ(take(MPI_COMM_SELF), 2);
    CHECK_MPI(MPIX_Checkpoint_drop(kName));
    return signal_to(0);
  }
  await_cue("drop");
  CHECK_MPI(MPIX_Checkpoint_drop(kName));
  CHECK_EQ(saved_step(2, MPI_COMM_SELF), MPIX_STEP_NONE);
  for (MPI_Count task = 0; options.contains("holds") && take(MPI_COMM_SELF) != 2; ++task)
    done(task, MPI_COMM_SELF);
  save(2, 77, MPI_COMM_SELF);
  printf("saved\n");
  await_cue("restore");
  printf("restored %lld\n", static_cast<long long>(saved_step(2, MPI_COMM_SELF)));
  await_signal(1);
}

// Rank 1 takes once rank 0's drop has cleared the queue.
CASE(takes_during_a_drop) {
  if (me == 0) CHECK_EQ(take(MPI_COMM_SELF), 0);
  barrier();
  if (me == 0) return CHECK_MPI(MPIX_Checkpoint_drop(kName));
  await_cue("take");
  say(MPI_COMM_SELF, take(MPI_COMM_SELF));
}

CASE(a_queue_is_no_state) {
  protect();
  const MPI_Count first = take();
  MPI_Count step = -9;
  CHECK_EQ(error_class_of(MPIX_State_restore(MPI_COMM_WORLD, kName, &step)), MPI_ERR_ARG);
  MPI_Win win = MPI_WIN_NULL;
  CHECK_MPI(MPIX_Win_open("totals", 8, 1, MPI_INFO_NULL, &win));
  CHECK_EQ(error_class_of(MPIX_State_restore(MPI_COMM_WORLD, "totals", &step)), MPI_ERR_ARG);
  CHECK_MPI(MPI_Win_free(&win));
  done(first);
  work_off();
}

CASE(only_drops) {
  if (me == 0) CHECK_MPI(MPIX_Checkpoint_drop(kName));
}

CASE(saves_names) {
  protect();
  for (const char* name : {"storms/1", "storms/01", "storms/x", "storms/1/2", "storms2/1"})
    CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, name, 5));
}

CASE(reads_results) {
  for (MPI_Count task = 0; task < tasks(); ++task) printf("result %ld\n", result_of(task));
}

CASE(refuses_other_sizes) {
  MPI_Count task = 0;
  CHECK_CLASS(MPIX_Queue_take(MPI_COMM_WORLD, kName, tasks(), 4, &task), MPI_ERR_ARG);
  CHECK_CLASS(MPIX_Queue_take(MPI_COMM_WORLD, kName, tasks() - 1, 8, &task), MPI_ERR_ARG);
}

// One thread waits in its take for the task that the other records.
CASE(threads_share_a_queue) {
  if (me == 0) CHECK_EQ(take(MPI_COMM_SELF), 0);
  barrier();
  if (me == 0) return await_signal(1);
  MPI_Comm alone = MPI_COMM_NULL;
  CHECK_MPI(MPI_Comm_dup(MPI_COMM_SELF, &alone));
  const std::jthread waiter([=] { work_off(alone); });
  while (result_of(tasks() - 1) == -1) continue;
  done(0, MPI_COMM_SELF);
  signal_to(0);
}

CASE(other_windows_stay_patient) {
  work_off(MPI_COMM_SELF);
  MPI_Win win = MPI_WIN_NULL;
  int* cell = nullptr;
  MPI_Win_allocate(sizeof *cell, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &win);
  if (me == 0) await_signal(1);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  if (me == 1) {
    MPI_Put(&me, 1, MPI_INT, 0, 0, 1, MPI_INT, win);
    MPI_Win_flush(0, win);
    signal_to(0);
    printf("holder %d\n", getpid());
    raise(SIGSTOP);
  }
  MPI_Win_unlock(0, win);
  MPI_Win_free(&win);
}

// Each attempt dies, after it has finished so many tasks.
CASE(dies_again_and_again) {
  for (int i = 0; i < number("after", 0); ++i) {
    const MPI_Count task = take();
    if (task < 0) return;
    done(task);
  }
  take();
  raise(SIGKILL);
}

int main(int argc, char** argv) { return run_program(argc, argv); }
