// Mirrored windows in a checkpoint folder, and the names that they share with checkpoints.
// A case with `job=2` checks what its first job has left.
#include <signal.h>

#include <filesystem>

#include "mirrors/mirror.hpp"

using namespace test;

namespace {

bool is_later_job() { return number("job", 1) > 1; }

// As a power cut would.
void end_every_machine() {
  for (const char* kind : {"freeze", "crash"}) {
    for (int rank = 0; rank < ranks; ++rank) {
      const bool is_first_there = rank == 0 || !same_machine(rank, rank - 1);
      if (is_first_there && !same_machine(rank, me)) inject(rank, kind);
    }
  }
  inject(me, "crash");
}

int try_open(const char* name) {
  MPI_Win win = MPI_WIN_NULL;
  const int error = MPIX_Win_open(name, 8, 1, MPI_INFO_NULL, &win);
  if (error == MPI_SUCCESS) CHECK_MPI(MPI_Win_free(&win));
  return error;
}

// It counts once the catalog lists it, a moment after its file is there.
bool has_image() {
  std::ostringstream catalog;
  catalog << std::ifstream(option("folder", "") + "/catalog-2").rdbuf();
  return catalog.str().find("shared") != std::string::npos;
}

}  // namespace

CASE(each_job_adds_to_what_the_last_one_left) {
  const auto job = static_cast<Cell>(number("job", 1));
  Mirror window("shared", job << 20);
  const int far = static_cast<int>((job << 20) / kCell) - 1;
  CHECK_EQ(window.value(1 + me), job - 1);
  CHECK_EQ(window.value(far - me), 0);
  if (job > 1) CHECK_EQ(window.value(far - me - (1 << 20) / kCell), 7);
  CHECK_MPI(window.epoch(0, [&] { window.add(0, 1 + me, 1), window.put(0, far - me, 7); }));
}

CASE(an_image_has_the_saved_writes_and_no_others) {
  Mirror window;
  if (is_later_job()) {
    const std::vector<Report> reports = take_over(window);
    CHECK_EQ(reports.size(), 1);
    CHECK_EQ(reports[0].origin, holder);
    CHECK_EQ(reports[0].cause, MPIX_RECLAIM_FAILED);
    CHECK(reports[0].ranges.empty());
    CHECK_EQ(window.read(0, 1), 5);
    CHECK_EQ(window.read(0, 2), 6);
    CHECK_EQ(window.read(0, 3), 0);
    CHECK_MPI(window.unlock(0));
    return;
  }
  if (me == holder) {
    CHECK_MPI(window.write_epoch(0, 1, 5));
    CHECK_MPI(window.lock(0));
    CHECK_MPI(window.put(0, 2, 6));
    CHECK_MPI(window.flush(0));
    for (const int cell : {2, 3, 2}) CHECK_MPI(window.add(0, cell, 1));
    CHECK_MPI(MPI_Win_flush_local(0, window.win));
    cue("written");
  } else if (me == next) {
    await("written");
    CHECK_MPI(MPIX_Checkpoint_sync("shared"));
    end_every_machine();
  }
  await("never");
}

// The second writer holds its lock when the image is taken, and has rewritten one of the first's.
CASE(an_image_has_the_reports) {
  Mirror window;
  if (is_later_job()) {
    CHECK_CLASS(window.write_epoch(0, 9, 1), MPIX_ERR_LOCK_RECLAIMED);
    const std::vector<Report> reports = take_over(window);
    CHECK_EQ(reports.size(), 2);
    CHECK_EQ(reports[0].origin, holder);
    CHECK_RANGES(reports[0].ranges, {kCell, kCell}, {3 * kCell, kCell, MPIX_RANGE_REWRITTEN});
    CHECK_EQ(reports[1].origin, next);
    CHECK_RANGES(reports[1].ranges, {3 * kCell, kCell});
    CHECK_EQ(window.read(0, 1), 5);
    CHECK_EQ(window.read(0, 3), 7);
    CHECK_MPI(window.unlock(0));
    return;
  }
  if (me == holder) {
    CHECK_MPI(window.lock(0));
    for (const int cell : {1, 3}) CHECK_MPI(window.put(0, cell, 5));
    CHECK_MPI(MPI_Win_flush_local(0, window.win));
    inject(me, "kill");
  } else if (me == next) {
    await("fault");
    CHECK_EQ(take_over(window).size(), 1);
    CHECK_MPI(window.put(0, 3, 7));
    CHECK_MPI(MPI_Win_flush_local(0, window.win));
    CHECK_MPI(MPIX_Checkpoint_sync("shared"));
    end_every_machine();
  }
  await("never");
}

CASE(an_image_is_written_without_a_sync) {
  Mirror window;
  if (is_later_job()) return CHECK_EQ(window.value(1), 5);
  if (me != 0) return void(await("never"));
  CHECK_MPI(window.write_epoch(0, 1, 5));
  const double saved = now();
  poll_until("an image", has_image);
  CHECK_WITHIN(60, saved);
  end_every_machine();
}

// The host is frozen before the sync, so its successor must write. It then wakes with less.
CASE(a_sync_outlives_the_host) {
  Mirror window;
  if (is_later_job()) return CHECK_EQ(window.value(1), 6);
  const std::vector<int> holders = await_holders(3);
  meet("placed the window");
  if (me != all_but(holders)[0]) return void(await("never"));
  CHECK_MPI(window.write_epoch(0, 1, 5));
  inject(holders[0], "freeze");
  CHECK_MPI(MPIX_Checkpoint_sync("shared"));
  CHECK_MPI(window.write_epoch(0, 1, 6));
  CHECK_MPI(MPIX_Checkpoint_sync("shared"));
  wake(holders[0], "freeze");
  await_holders(3);
  end_every_machine();
}

CASE(a_drop_frees_the_name) {
  if (me != 0) return;
  if (is_later_job()) {
    CHECK_EQ(Mirror("dropped").value(1), 0);
    CHECK_EQ(Mirror("made again").value(1), 6);
    CHECK_MPI(MPIX_Checkpoint_drop("not opened"));
    CHECK_EQ(Mirror("not opened").value(1), 0);
    return;
  }
  const bool has_folder = !option("folder", "").empty();
  for (const char* name : {"dropped", "made again", "not opened"}) {
    CHECK_MPI(Mirror(name).write_epoch(0, 1, 5));
    CHECK_CLASS(MPIX_Checkpoint_sync(name),
                has_folder ? MPI_SUCCESS : MPI_ERR_UNSUPPORTED_OPERATION);
  }
  Mirror old("made again");
  for (const char* name : {"dropped", "dropped", "made again", "unknown"}) {
    CHECK_MPI(MPIX_Checkpoint_drop(name));
  }
  Mirror fresh("made again");
  CHECK_EQ(fresh.value(1), 0);
  CHECK_MPI(fresh.write_epoch(0, 1, 6));
  CHECK_CLASS(old.write_epoch(0, 1, 7), MPIX_ERR_PROC_FAILED);
}

CASE(windows_and_checkpoints_share_their_names) {
  Window ordinary;
  CHECK_MPI(MPIX_Win_checkpoint(ordinary.win, "save", 1));
  CHECK_CLASS(try_open("save"), MPI_ERR_ARG);
  CHECK_MPI(try_open("shared"));
  CHECK_CLASS(MPIX_Win_checkpoint(ordinary.win, "shared", 1), MPI_ERR_ARG);
  if (me == 0) CHECK_MPI(MPIX_Checkpoint_drop("save"));
  if (me == 0) CHECK_MPI(MPIX_Checkpoint_drop("shared"));
  barrier();
  CHECK_MPI(try_open("save"));
  CHECK_MPI(MPIX_Win_checkpoint(ordinary.win, "shared", 1));
}

CASE(a_damaged_image_is_never_taken_for_zeros) {
  CHECK_CLASS(try_open("shared"), MPIX_ERR_PROC_FAILED);
  CHECK_MPI(try_open("another"));
}

// No holder outlives another, so none can hand the window on.
CASE(a_window_is_lost_before_its_image) {
  Mirror window;
  const std::vector<int> holders = await_holders(3);
  meet("placed the window");
  if (me != all_but(holders)[0]) return void(await("lost"));
  CHECK_MPI(window.write_epoch(0, 1, 5));
  for (const char* kind : {"freeze", "crash"}) {
    for (const int holder : holders) inject(holder, kind);
  }
  CHECK_CLASS(window.write_epoch(0, 1, 6), MPIX_ERR_PROC_FAILED);
  if (number("drops", 0) != 0) CHECK_MPI(MPIX_Checkpoint_drop("shared"));
  cue("lost");
}

// The catalog takes the drop only once its caller's machine has crashed.
CASE(a_drop_is_finished_without_its_caller) {
  Mirror window;
  const int caller = all_but(await_holders(3)).back();
  const std::string gate = option("gate", "");
  CHECK_MPI(MPIX_Checkpoint_sync("shared"));
  meet("synced the window");
  if (me == caller) {
    std::ofstream(gate).close();
    cue("closed the gate");
    CHECK_MPI(MPIX_Checkpoint_drop("shared"));
  } else if (me == 0) {
    await("closed the gate");
    poll_until("the drop", [&] { return std::filesystem::file_size(gate) > 0; });
    inject(caller, "crash");
    std::filesystem::remove(gate);
    Cell found = 0;
    poll_until("the window's end", [&] { return window.read_epoch(0, 1, &found) != MPI_SUCCESS; });
    CHECK_CLASS(MPIX_Checkpoint_sync("shared"), MPIX_ERR_NO_CHECKPOINT);
    cue("dropped");
  }
  await("dropped");
}
