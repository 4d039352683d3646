// Saving, restoring and dropping checkpoints, while ranks and machines go.
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <deque>
#include <random>
#include <thread>

#include "stage.hpp"

using namespace test;

namespace {

constexpr Cell kUnsaved = 999;

// Every cell depends on its place, and some on the step: scattered ones, or all at every third.
Cell value_at(Cell step, int segment, MPI_Aint cell) {
  const Cell changed = cell % 97 == step % 97 ? step : step / 3 * 3;
  return (changed << 40) + (Cell{segment + 1} << 32) + cell;
}

// A window over some ranks. Its segments differ in size, and the second is empty.
struct Model {
  explicit Model(MPI_Comm its_comm = MPI_COMM_WORLD, MPI_Aint extra = 0)
      : comm(its_comm),
        segment(rank_in(comm)),
        window(size_of(segment) + extra, option("window", "allocate"), comm) {
    fill(kUnsaved);
  }

  static int rank_in(MPI_Comm comm) {
    int rank = 0;
    MPI_Comm_rank(comm, &rank);
    return rank;
  }
  static MPI_Aint size_of(int segment) {
    return segment == 1 ? 0 : static_cast<MPI_Aint>(number("bytes", 300'000)) + segment * kCell;
  }

  void fill(Cell step) const {
    for (MPI_Aint cell = 0; cell < window.bytes / kCell; ++cell) {
      reinterpret_cast<Cell*>(window.base)[cell] = value_at(step, segment, cell);
    }
  }
  void expect(Cell step) const {
    for (MPI_Aint cell = 0; cell < window.bytes / kCell; ++cell) {
      CHECK_EQ(reinterpret_cast<Cell*>(window.base)[cell], value_at(step, segment, cell));
    }
  }

  int save(Cell step, const char* name = "model") const {
    fill(step);
    if (number("background", 0) == 0)
      return error_class_of(MPIX_Win_checkpoint(window.win, name, step));
    MPI_Request request = MPI_REQUEST_NULL;
    const int error = MPIX_Win_icheckpoint(window.win, name, step, &request);
    fill(kUnsaved);
    return error_class_of(error != MPI_SUCCESS ? error : MPI_Wait(&request, MPI_STATUS_IGNORE));
  }
  // Checks every byte, and returns the step.
  Cell restore(const char* name = "model") const {
    MPI_Count step = -1;
    fill(kUnsaved);
    CHECK_MPI(MPIX_Win_restore(window.win, name, &step));
    expect(step);
    return step;
  }
  void refuse_restore(int error_class, const char* name = "model") const {
    MPI_Count step = -1;
    fill(kUnsaved);
    CHECK_CLASS(MPIX_Win_restore(window.win, name, &step), error_class);
    expect(kUnsaved);
  }

  MPI_Comm comm;
  int segment;
  Window window;
};

// Collective over the members alone. Null elsewhere.
MPI_Comm comm_of(const std::vector<int>& members) {
  if (std::find(members.begin(), members.end(), me) == members.end()) return MPI_COMM_NULL;
  MPI_Group world = MPI_GROUP_NULL;
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, static_cast<int>(members.size()), members.data(), &group);
  CHECK_MPI(MPI_Comm_create_group(MPI_COMM_WORLD, group, 0, &comm));
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPI_Group_free(&group);
  MPI_Group_free(&world);
  return comm;
}

// The first three ranks from `first` on that are not on the victim's machine.
std::vector<int> three_without(int victim, int first = 0) {
  std::vector<int> members;
  for (int i = 0; members.size() < 3; ++i) {
    if (!same_machine((first + i) % ranks, victim)) members.push_back((first + i) % ranks);
  }
  return members;
}

void check_same(MPI_Comm comm, Cell value) {
  std::array<Cell, 2> both{value, -value};
  CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, both.data(), 2, MPI_INT64_T, MPI_MAX, comm));
  CHECK_EQ(both[0], -both[1]);
}

// Stretches of every kind of data, some longer than a piece and some much shorter. Each step after
// the first changes scattered runs of bytes.
std::vector<char> mixture(int segment, int step) {
  std::mt19937_64 random(segment);
  std::vector<std::uint64_t> words;
  for (int stretch = 0; stretch < 60; ++stretch) {
    for (auto left = random() % (stretch < 18 ? 30'000 : 700); left > 0; --left) {
      const double wave = std::sin(static_cast<double>(words.size()) * 1e-4);
      const auto single = static_cast<float>(wave);
      const std::array<std::uint64_t, 6> kinds{
          std::bit_cast<std::uint64_t>(wave),
          std::bit_cast<std::uint64_t>(std::array{single, single}),
          random() << 63 | 0x7ff0'0000'0000'0000 | random() % 999,  // NaNs and infinities
          random(),
          0,
          random() >> random() % 64};
      words.push_back(kinds.at(stretch % kinds.size()));
    }
  }
  std::vector<char> bytes(words.size() * sizeof words[0] + 20'001 + 3 * std::size_t(segment), 'x');
  std::memcpy(bytes.data(), words.data(), words.size() * sizeof words[0]);
  for (int run = 0; run < 900 * step; ++run)
    std::memset(&bytes[random() % (bytes.size() - 200)], run, run % 200);
  return bytes;
}

}  // namespace

CASE(checkpoint_outlives_its_window_until_it_is_dropped) {
  Model{}.refuse_restore(MPIX_ERR_NO_CHECKPOINT);
  {
    const Model model;
    for (Cell step = 0; step < 5; ++step) {
      CHECK_MPI(model.save(step));
      CHECK_EQ(model.restore(), step);
    }
    CHECK_MPI(model.save(77, "other"));
  }
  MPI_Comm reversed = MPI_COMM_NULL;
  CHECK_MPI(MPI_Comm_split(MPI_COMM_WORLD, 0, -me, &reversed));
  const Model model(reversed);
  CHECK_EQ(model.restore(), 4);
  CHECK_MPI(model.save(2));
  CHECK_EQ(model.restore(), 2);
  CHECK_MPI(MPIX_Checkpoint_drop("model"));
  barrier();
  model.refuse_restore(MPIX_ERR_NO_CHECKPOINT);
  CHECK_MPI(MPIX_Checkpoint_drop("unknown"));
  CHECK_EQ(model.restore("other"), 77);
}

// The savers make no MPI call until the others have restored.
CASE(checkpoint_in_the_background_needs_no_further_call) {
  const MPI_Comm savers = comm_of({0, 1, 2});
  const MPI_Comm heirs = comm_of({3, 4, 5});
  const Model model(me < 3 ? savers : heirs);
  MPI_Request request = MPI_REQUEST_NULL;
  model.fill(4);
  if (me < 3) CHECK_MPI(MPIX_Win_icheckpoint(model.window.win, "model", 4, &request));
  model.fill(kUnsaved);
  meet("captured");
  if (me >= 3) {
    MPI_Count step = 0;
    poll_until("the save", [&] {
      const int error = MPIX_Win_restore(model.window.win, "model", &step);
      return error_class_of(error) != MPIX_ERR_NO_CHECKPOINT;
    });
    CHECK_EQ(step, 4);
    model.expect(4);
  }
  meet("restored");
  CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
}

// Machines 1 and 2 are the registrars of some names, and successors for the others.
CASE(capture_waits_for_no_other_machine) {
  meet("started");
  if (me == 0) {
    std::deque<Model> models;
    std::array<MPI_Request, 8> requests{};
    for (const int victim : {1, 2}) inject(victim, "pause");
    for (Cell i = 0; i < std::ssize(requests); ++i) {
      const Model& model = models.emplace_back(MPI_COMM_SELF);
      model.fill(i);
      const std::string name = std::to_string(i);
      CHECK_MPI(MPIX_Win_icheckpoint(model.window.win, name.c_str(), i, &requests.at(i)));
      model.fill(kUnsaved);
    }
    for (const int victim : {1, 2}) wake(victim, "pause");
    const Model other(MPI_COMM_SELF);
    for (Cell i = 0; i < std::ssize(requests); ++i)
      CHECK_EQ(other.restore(std::to_string(i).c_str()), i);
    CHECK_MPI(MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE));
  }
  meet("done");
}

// Unless the drop waits, it may reach the registrar ahead of rank 1's part of the save.
CASE(drop_follows_a_save_that_another_thread_awaits) {
  const MPI_Comm savers = comm_of({0, 1});
  if (savers == MPI_COMM_NULL) return;
  for (int i = 0; i < number("rounds", 300); ++i) {
    const std::string name = std::to_string(i);
    auto model = std::make_unique<Model>(savers);
    MPI_Request request = MPI_REQUEST_NULL;
    CHECK_MPI(MPIX_Win_icheckpoint(model->window.win, name.c_str(), 1, &request));
    std::thread dropper([&] {
      if (me == 0) CHECK_MPI(MPIX_Checkpoint_drop(name.c_str()));
    });
    model.reset();
    dropper.join();
    CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
    Model(savers).refuse_restore(MPIX_ERR_NO_CHECKPOINT, name.c_str());
  }
}

// Every name has its registrar or a successor on a machine that is paused meanwhile.
CASE(captured_save_never_lands_after_the_calls_that_follow_its_end) {
  const bool revokes = fault() == "revoke";
  const MPI_Comm savers = comm_of({0, 1});
  const MPI_Comm heirs = comm_of({2, 3});
  std::deque<Model> models;
  std::array<MPI_Request, 12> requests{};
  const auto save_all = [&](Cell step) {
    for (std::size_t i = 0; i < requests.size(); ++i) {
      models[i].fill(step);
      const std::string name = std::to_string(i);
      CHECK_MPI(MPIX_Win_icheckpoint(models[i].window.win, name.c_str(), step, &requests.at(i)));
    }
  };
  while (me < 4 && models.size() < requests.size()) models.emplace_back(me < 2 ? savers : heirs);
  meet("started");
  if (me == 0) inject(4, "freeze");
  if (me < 2) {
    save_all(1);
    cue("captured." + std::to_string(me));
    await("captured." + std::to_string(1 - me));
    if (me == 1 && revokes) {
      for (const Model& model : models) CHECK_MPI(MPIX_Win_revoke(model.window.win));
    } else if (me == 1) {
      inject(1, "kill");
    }
    for (MPI_Request& request : requests) {
      CHECK_CLASS(MPI_Wait(&request, MPI_STATUS_IGNORE),
                  revokes ? MPIX_ERR_REVOKED : MPIX_ERR_PROC_FAILED);
    }
    cue("ended." + std::to_string(me));
  } else if (me < 4) {
    await("ended.0");
    if (!revokes) await_failure(1);
    save_all(2);
    if (me == 2) wake(4, "freeze");
    CHECK_MPI(MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE));
    for (std::size_t i = 0; i < requests.size(); ++i)
      CHECK_EQ(models[i].restore(std::to_string(i).c_str()), 2);
  }
}

// Each save takes the blocks of an earlier one, which had another size and other bytes.
CASE(reused_blocks_leave_nothing_in_holes_or_tails) {
  std::mt19937 random(me);
  for (MPI_Count step = 0; step < number("rounds", 12); ++step) {
    const Window window(1 + random() % 5'000'000);
    std::vector<char> bytes(window.bytes, step % 3 == 0 ? 'x' : 0);
    for (int i = 0; i < 4; ++i) bytes[random() % bytes.size()] = 'y';
    std::memcpy(window.base, bytes.data(), bytes.size());
    MPI_Request request = MPI_REQUEST_NULL;
    CHECK_MPI(MPIX_Win_icheckpoint(window.win, "model", step, &request));
    std::memset(window.base, 'z', bytes.size());
    MPI_Count restored = -1;
    CHECK_MPI(MPIX_Win_restore(window.win, "model", &restored));
    CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
    CHECK_EQ(restored, step);
    CHECK(std::memcmp(window.base, bytes.data(), bytes.size()) == 0);
  }
}

CASE(later_calls_wait_for_a_checkpoint_in_the_background) {
  std::array<MPI_Request, 3> requests{};
  {
    const Model model;
    for (Cell step = 0; step < 3; ++step) {
      model.fill(step);
      CHECK_MPI(MPIX_Win_icheckpoint(model.window.win, "model", step, &requests.at(step)));
      if (step == 1) CHECK_EQ(model.restore(), 1);
    }
  }
  int done = 0;
  CHECK_MPI(MPI_Testall(3, requests.data(), &done, MPI_STATUSES_IGNORE));
  CHECK(done);
  CHECK_EQ(Model().restore(), 2);
}

CASE(checkpoint_has_the_puts_of_a_closed_fence) {
  StagedWindow window;
  CHECK_MPI(MPI_Win_fence(0, window.win));
  CHECK_MPI(window.put((me + 1) % ranks, 0, 5));
  CHECK_CLASS(MPIX_Win_checkpoint(window.win, "fence", 0), MPI_ERR_RMA_SYNC);
  CHECK_MPI(MPI_Win_fence(0, window.win));
  CHECK_MPI(MPIX_Win_checkpoint(window.win, "fence", 1));
  CHECK_MPI(window.add((me + 1) % ranks, 0, 1));
  CHECK_MPI(MPI_Win_fence(0, window.win));
  CHECK_EQ(window.peek(0), 6);
  MPI_Count step = 0;
  CHECK_MPI(MPIX_Win_restore(window.win, "fence", &step));
  CHECK_EQ(window.peek(0), 5);
}

CASE(misuse_of_a_checkpoint_fails_everywhere_and_changes_nothing) {
  const Model model;
  const std::string longest(63, 'n');
  CHECK_MPI(model.save(1));
  CHECK_MPI(model.save(2, longest.c_str()));
  CHECK_CLASS(model.save(me == 2 ? 4 : 3), MPI_ERR_ARG);
  CHECK_CLASS(model.save(-1), MPI_ERR_ARG);
  for (const std::string& name : {std::string("modem"), std::string(), longest + "n"}) {
    CHECK_CLASS(model.save(3, me == 2 ? name.c_str() : "model"), MPI_ERR_ARG);
    model.refuse_restore(MPI_ERR_ARG, me == 2 ? name.c_str() : "model");
  }
  CHECK_CLASS(MPIX_Checkpoint_drop(""), MPI_ERR_ARG);
  CHECK_CLASS(MPIX_Checkpoint_drop(nullptr), MPI_ERR_ARG);

  if (me == 3) model.window.hold(0);
  CHECK_CLASS(model.save(3), MPI_ERR_RMA_SYNC);
  model.refuse_restore(MPI_ERR_RMA_SYNC);
  if (me == 3) CHECK_MPI(model.window.unlock(0));

  Model(MPI_COMM_WORLD, me == 3 ? kCell : 0).refuse_restore(MPI_ERR_SIZE);
  Model(MPI_COMM_SELF).refuse_restore(MPI_ERR_SIZE);
  CHECK_CLASS(MPIX_Win_checkpoint(Window(64, "dynamic").win, "model", 3), MPI_ERR_RMA_FLAVOR);
  CHECK_EQ(model.restore(), 1);
  CHECK_EQ(model.restore(longest.c_str()), 2);
}

CASE(open_report_stops_a_checkpoint_and_a_restore_retires_it) {
  StagedWindow window;
  CHECK_MPI(MPIX_Win_checkpoint(window.win, "clean", 1));
  meet("saved");
  if (me == holder) {
    window.hold(kTarget);
    CHECK_MPI(window.put(kTarget, 1, 7));
    await("woken");
    CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_LOCK_LOST);
  } else if (me == next) {
    await("fault");
    CHECK_EQ(take_over(window).size(), 1);
    CHECK_MPI(window.unlock(kTarget));
    wake(holder, "pause");
  } else if (me == kTarget) {
    await_cell(window, 1, 7);
    inject(holder, "pause");
  }
  CHECK_CLASS(MPIX_Win_checkpoint(window.win, "clean", 2), MPIX_ERR_LOCK_RECLAIMED);
  if (me == kTarget) CHECK_CLASS(window.lock(kTarget), MPIX_ERR_LOCK_RECLAIMED);
  MPI_Count step = 0;
  CHECK_MPI(MPIX_Win_restore(window.win, "clean", &step));
  CHECK_EQ(step, 1);
  CHECK_EQ(window.peek(1), 0);
  CHECK_EQ(window.reports(kTarget).size(), 0);
  CHECK_MPI(MPIX_Win_checkpoint(window.win, "clean", 2));
}

// Ranks 0 to 2 save again and again. The last rank strikes `victim=` meanwhile.
CASE(fault_during_saves_leaves_one_whole_checkpoint) {
  const int victim = static_cast<int>(number("victim", 0));
  const std::string name = option("name", "model");
  const MPI_Comm savers = comm_of({0, 1, 2});
  const MPI_Comm heirs = comm_of(three_without(victim, 2));
  meet("grouped");
  if (me == ranks - 1) {
    await("saving");
    sleep_for(number("delay", 0));
    if (fault() == "freeze") doom(victim);
    inject(victim);
    if (fault() == "pause") {
      sleep_for(4);
      wake(victim);
    }
  }
  if (savers != MPI_COMM_NULL) {
    const Model model(savers);
    Cell step = 0;
    int error = model.save(step, name.c_str());
    CHECK_MPI(error);
    if (me != victim) cue("saving");  // only a survivor's result is sure to be that of all
    for (int last = 0; error == MPI_SUCCESS && last == 0;) {
      last = cued("fault") ? 1 : 0;
      if (MPIX_Comm_agree(savers, &last) != MPI_SUCCESS) last = 1;
      error = model.save(++step, name.c_str());
    }
    CHECK_CLASS(error, victim < 3 && fault() != "pause" ? MPIX_ERR_PROC_FAILED : MPI_SUCCESS);
    cue("saved." + std::to_string(me), static_cast<double>(error == MPI_SUCCESS ? step : step - 1));
  }
  if (heirs == MPI_COMM_NULL) return;
  const auto saved = static_cast<Cell>(await(victim == 0 ? "saved.1" : "saved.0"));
  CHECK_EQ(await(victim == 2 ? "saved.1" : "saved.2"), saved);
  const Model model(heirs);
  const Cell step = model.restore(name.c_str());
  CHECK_MSG(step == saved || (victim < 3 && step == saved + 1), "step %ld after %ld", step, saved);
  check_same(heirs, step);
  CHECK_MPI(model.save(step + 1, name.c_str()));
  CHECK_EQ(model.restore(name.c_str()), step + 1);
}

// Three machines are left in the end.
CASE(checkpoint_survives_one_machine_after_another) {
  const MPI_Comm savers = comm_of({0, 1, 2});
  const MPI_Comm heirs = comm_of({ranks - 3, ranks - 2, ranks - 1});
  if (savers != MPI_COMM_NULL) CHECK_MPI(Model(savers).save(5));
  meet("saved");
  if (heirs == MPI_COMM_NULL) await("never");
  const Model model(heirs);
  for (int victim = 0; victim < ranks - 3; ++victim) {
    if (me == ranks - 1) inject(victim, "crash");
    await_failure(victim);
    CHECK_EQ(model.restore(), 5);  // which waits for those copies
  }
}

// Saves in the background, repairs and restores compress some pieces and leave others plain.
CASE(every_kind_of_data_survives_one_machine_after_another) {
  constexpr int kLastStep = 2;
  const MPI_Comm savers = comm_of({0, 1, 2});
  const MPI_Comm heirs = comm_of({ranks - 3, ranks - 2, ranks - 1});
  for (int step = 0; savers != MPI_COMM_NULL && step <= kLastStep; ++step) {
    const std::vector<char> bytes = mixture(me, step);
    const Window window(std::ssize(bytes), "allocate", savers);
    std::memcpy(window.base, bytes.data(), bytes.size());
    MPI_Request request = MPI_REQUEST_NULL;
    CHECK_MPI(MPIX_Win_icheckpoint(window.win, "model", step, &request));
    CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
  }
  meet("saved");
  if (heirs == MPI_COMM_NULL) await("never");
  const std::vector<char> bytes = mixture(Model::rank_in(heirs), kLastStep);
  const Window window(std::ssize(bytes), "allocate", heirs);
  for (int victim = 0; victim < ranks - 3; ++victim) {
    if (me == ranks - 1) inject(victim, "crash");
    await_failure(victim);
    std::memset(window.base, 'z', bytes.size());
    MPI_Count step = -1;
    CHECK_MPI(MPIX_Win_restore(window.win, "model", &step));  // which waits for the repair
    CHECK_EQ(step, kLastStep);
    CHECK(std::memcmp(window.base, bytes.data(), bytes.size()) == 0);
  }
}

// Each machine's copies are on the one opposite.
CASE(checkpoint_that_loses_both_copies_is_missing) {
  const MPI_Comm savers = comm_of({0, 1, 2});
  const MPI_Comm heirs = comm_of({1, 2, 4});
  if (savers != MPI_COMM_NULL) CHECK_MPI(Model(savers).save(5));
  meet("saved");
  if (me == 5) {
    for (const char* kind : {"freeze", "crash"}) {
      for (const int victim : {0, 3}) inject(victim, kind);
    }
    cue("lost");
  }
  await(me % 3 == 0 ? "never" : "lost");
  if (heirs == MPI_COMM_NULL) return;
  const Model model(heirs);
  model.refuse_restore(MPIX_ERR_NO_CHECKPOINT);
  CHECK_MPI(model.save(6));
  CHECK_EQ(model.restore(), 6);
}

CASE(checkpoint_calls_fail_without_a_majority) {
  const Model model(MPI_COMM_SELF);
  if (me == 0) CHECK_MPI(model.save(1));
  meet("saved");
  if (me == 0) {
    inject(1, "freeze");
    CHECK_CLASS(model.save(2), MPIX_ERR_UNREACHABLE);
    model.refuse_restore(MPIX_ERR_UNREACHABLE);
    wake(1, "freeze");
    sleep_for(kBound);
    model.refuse_restore(MPIX_ERR_UNREACHABLE);
    cue("restored");
  }
  await("restored");
}

CASE(revoking_the_window_ends_a_checkpoint) {
  const Model model;
  CHECK_MPI(model.save(1));
  meet("saved");
  if (me == 3) {
    for (const int rank : {0, 1, 2}) await_waiting(rank);
    CHECK_MPI(MPIX_Win_revoke(model.window.win));
  } else {
    CHECK_CLASS(model.save(2), MPIX_ERR_REVOKED);
  }
  CHECK_EQ(Model().restore(), 1);
}

CASE(groups_that_share_a_name_are_served_in_turn) {
  MPI_Comm half = MPI_COMM_NULL;
  CHECK_MPI(MPI_Comm_split(MPI_COMM_WORLD, me % 2, me, &half));
  const Model model(half);
  for (Cell step = me % 2; step < 40; step += 2) {
    CHECK_MPI(model.save(step));
    const Cell restored = model.restore();
    CHECK(restored == step || restored % 2 != me % 2);
    check_same(half, restored);
  }
}

CASE(engines_hold_two_copies_and_free_them) {
  const auto kib = [] {
    long all = memory_kib(getppid(), "RssAnon");
    CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, &all, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD));
    return static_cast<double>(all);
  };
  const Model model;
  const double before = kib();
  const double segments = (ranks - 1) * number("bytes", 0) / 1024;
  for (Cell step = 0; step < 4; ++step) CHECK_MPI(model.save(step));
  for (int tries = 0; kib() - before > 2.3 * segments; ++tries, sleep_for(0.1)) CHECK(tries < 100);
  CHECK_MPI(model.save(6));
  if (me == 0) CHECK_MPI(MPIX_Checkpoint_drop("model"));
  barrier();
  CHECK(kib() - before < 0.3 * segments);
}

CASE(checkpoint_that_finds_no_memory_keeps_the_old_one) {
  const Model model;
  CHECK_MPI(model.save(0));
  model.restore();
  rlimit plenty{};
  CHECK_EQ(prlimit(getppid(), RLIMIT_AS, nullptr, &plenty), 0);
  const rlimit scarce{static_cast<rlim_t>(memory_kib(getppid(), "VmSize") + 24'000) * 1024,
                      plenty.rlim_max};
  if (me != 0) CHECK_EQ(prlimit(getppid(), RLIMIT_AS, &scarce, nullptr), 0);
  CHECK_CLASS(model.save(3), MPI_ERR_NO_MEM);
  CHECK_EQ(model.restore(), 0);
  CHECK_EQ(prlimit(getppid(), RLIMIT_AS, &plenty, nullptr), 0);
  CHECK_MPI(model.save(3));
  CHECK_EQ(model.restore(), 3);
}

// An earlier job has left "old" in the folder. Copies may take half of the engine's addresses.
CASE(restore_from_disk_has_the_memory_of_spare_blocks) {
  const Model model;
  if (number("earlier", 0) != 0) {
    CHECK_MPI(model.save(7, "old"));
    return;
  }
  for (const Cell step : {0, 3}) CHECK_MPI(model.save(step));
  CHECK_MPI(MPIX_Checkpoint_sync("model"));
  rlimit limit{};
  CHECK_EQ(prlimit(getppid(), RLIMIT_AS, nullptr, &limit), 0);
  limit.rlim_cur = static_cast<rlim_t>(memory_kib(getppid(), "VmSize") + 48'000) * 2048;
  CHECK_EQ(prlimit(getppid(), RLIMIT_AS, &limit, nullptr), 0);
  CHECK_EQ(model.restore("old"), 7);
}
