// Groups of four ranks exchange halos, draw tickets, save, sync, restore, drop, evict and respawn,
// until the file `stop` appears in `folder=`. They record every call, and leave all judging to
// rules.py.
#include <mpi-ext.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <random>
#include <span>

#include "churn/log.hpp"

using namespace test;

namespace {

using Word = std::int64_t;
constexpr int kGroup = 4;
constexpr int kStrip = 64;  // words
using Strip = std::array<Word, kStrip>;
// The small window has a halo for each origin, a strip that all write, and a count of tickets.
constexpr int kCommon = kGroup * kStrip;
constexpr int kTickets = kCommon + kStrip;
constexpr Word kTorn = -1;
enum Kind { kRead, kWrite, kRepair };

Word digest(std::span<const Word> words) {
  std::uint64_t sum = 0;
  for (const Word word : words) {
    sum = std::rotl(sum ^ static_cast<std::uint64_t>(word), 29) * 0x9e3779b97f4a7c15;
  }
  return static_cast<Word>(sum >> 1);
}

Word stamp_of(const Strip& strip) {
  return std::ranges::count(strip, strip[0]) == kStrip ? strip[0] : kTorn;
}

int put(const Word* words, int count, int target, int place, MPI_Win win) {
  return MPI_Put(words, count, MPI_INT64_T, target, place, count, MPI_INT64_T, win);
}

int get(Strip& strip, int target, int place, MPI_Win win) {
  return MPI_Get(strip.data(), kStrip, MPI_INT64_T, target, place, kStrip, MPI_INT64_T, win);
}

// What a group does between two respawns.
class Generation {
 public:
  Generation(const Log& log, MPI_Comm comm, int group, int generation)
      : log_(log),
        comm_(comm),
        name_("../tide/" + std::to_string(group)),
        first_step_((static_cast<Word>(number("job", 0)) * 10'000 + generation) * 1'000'000),
        together_(static_cast<Word>(number("seed", 1)) * 64 + first_step_ + group),
        alone_(together_() + getpid()) {
    MPI_Comm_rank(comm, &rank_);
  }

  // Returns whether the group was told to stop, and did so without an error.
  bool run() {
    int error = make_windows();
    if (error == MPI_SUCCESS) error = restore();
    while (error == MPI_SUCCESS && !stopping_) error = advance();
    if (error == MPI_SUCCESS) error = finish_save();
    if (error != MPI_SUCCESS) MPIX_Comm_revoke(comm_);
    for (MPI_Win win : {small_, large_}) {
      if (error != MPI_SUCCESS && win != MPI_WIN_NULL) MPIX_Win_revoke(win);
    }
    finish_save();
    for (MPI_Win* win : {&small_, &large_}) {
      if (*win != MPI_WIN_NULL) CHECK_MPI(MPI_Win_free(win));
    }
    return error == MPI_SUCCESS;
  }

 private:
  int make_windows() {
    const auto words = static_cast<MPI_Aint>(number("words", 400'000)) + MPI_Aint{1001} * rank_;
    Word* base = nullptr;
    int error = MPI_SUCCESS;
    if (together_() % 2 == 0) {
      error = MPI_Win_allocate(8 * words, 8, MPI_INFO_NULL, comm_, &base, &large_);
    } else {
      own_memory_.resize(words);
      base = own_memory_.data();
      error = MPI_Win_create(base, 8 * words, 8, MPI_INFO_NULL, comm_, &large_);
    }
    if (error != MPI_SUCCESS) return error;
    state_ = {base, static_cast<std::size_t>(words)};
    MPI_Win_set_errhandler(large_, MPI_ERRORS_RETURN);

    MPI_Info info = MPI_INFO_NULL;
    MPI_Info_create(&info);
    const auto assertions = 1 + together_() % 3;
    if ((assertions & 1) != 0) MPI_Info_set(info, "mpix_assert_no_outside_news", "true");
    if ((assertions & 2) != 0) MPI_Info_set(info, "mpix_assert_independent_epochs", "true");
    error = MPI_Win_allocate(MPI_Aint{8} * (kTickets + 1), 8, info, comm_, &base, &small_);
    MPI_Info_free(&info);
    if (error != MPI_SUCCESS) return error;
    MPI_Win_set_errhandler(small_, MPI_ERRORS_RETURN);
    std::fill_n(base, kTickets + 1, 0);
    return MPI_Barrier(comm_);
  }

  int advance() {
    ++step_;
    put_halos();
    draw_tickets();
    int stop = static_cast<int>(access((option("folder", "") + "/stop").c_str(), F_OK) == 0);
    if (const int error = MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, comm_)) {
      return error;
    }
    stopping_ = stop != 0;
    read_halos();
    evict_if_asked_or_sick();
    sleep_for(number("rest", 0.02));
    if (alone_() % 60 == 0) sync();
    if (alone_() % 1000 == 0) drop();
    const auto choice = together_() % 16;
    if (choice > 7) return MPI_SUCCESS;
    if (choice > 3) return finish_save();
    // The next call is often made with the last request pending, and must then wait for that.
    if (choice == 0) return restore();
    return save(choice > 1);
  }

  // Runs an epoch at every rank, with all the unlocks under way together.
  void epochs(const auto& issue, const auto& record) {
    const double start = wall_clock();
    std::array<int, kGroup> refused{};
    for (int target = 0; target < kGroup; ++target) {
      refused[target] = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, small_);
      if (refused[target] != MPI_SUCCESS) continue;
      issue(target);
      MPIX_Win_unlock_begin(target, small_);
    }
    for (int target = 0; target < kGroup; ++target) {
      const int error = refused[target] != 0 ? refused[target] : MPI_Win_unlock(target, small_);
      if (error != MPI_SUCCESS) needs_repair_[target] = true;
      record(target, error, start);
    }
  }

  void put_halos() {
    Strip halo;
    halo.fill(step_);
    epochs([&](int target) { put(halo.data(), kStrip, target, rank_ * kStrip, small_); },
           [&](int target, int error, double start) {
             log_.note("halo", {{"step", step_}, {"target", target}, {"error", error}}, start);
           });
  }

  void read_halos() {
    std::array<Strip, kGroup> halos{};
    if (MPI_Win_lock(MPI_LOCK_SHARED, rank_, 0, small_) != MPI_SUCCESS) return;
    for (int from = 0; from < kGroup; ++from) get(halos[from], rank_, from * kStrip, small_);
    if (MPI_Win_unlock(rank_, small_) != MPI_SUCCESS) return;
    for (int from = 0; from < kGroup; ++from) {
      log_.note("halo_read", {{"step", step_}, {"from", from}, {"stamp", stamp_of(halos[from])}});
    }
  }

  // Gives a fault the time to find this rank with a lock.
  void hold(int target) {
    if (target == rank_ || MPI_Win_flush(target, small_) != MPI_SUCCESS) return;
    log_.begin("hold");
    sleep_for(0.01);
  }

  void draw_tickets() {
    const Word one = 1;
    std::array<Strip, kGroup> strips{};
    std::array<Word, kGroup> tickets{};
    std::array<Kind, kGroup> kinds{};
    const auto issue = [&](int target) {
      Kind& kind = kinds[target] = alone_() % 2 == 0 ? kRead : kWrite;
      if (std::exchange(needs_repair_[target], false)) kind = kRepair;
      int reports = 0;
      if (kind == kRepair) MPIX_Win_reclaim_count(small_, target, &reports);
      Strip& strip = strips[target];
      strip.fill(step_ * kGroup + rank_);
      MPI_Fetch_and_op(&one, &tickets[target], MPI_INT64_T, target, kTickets, MPI_SUM, small_);
      if (kind == kWrite && alone_() % 16 == 0) hold(target);
      if (kind == kRead) get(strip, target, kCommon, small_);
      for (int half = 0; kind != kRead && half < kStrip; half += kStrip / 2) {
        put(&strip[half], kStrip / 2, target, kCommon + half, small_);
      }
      if (reports > 0) MPIX_Win_repaired(small_, target);
    };
    epochs(issue, [&](int target, int error, double start) {
      log_.note("ticket",
                {{"target", target},
                 {"error", error},
                 {"writes", kinds[target]},
                 {"ticket", tickets[target]},
                 {"stamp", stamp_of(strips[target])}},
                start);
    });
  }

  void evict(int victim) {
    log_.begin("evict", {{"victim", victim}});
    log_.note("evict", {{"victim", victim}, {"error", MPIX_Comm_evict(comm_, victim)}});
  }

  void evict_if_asked_or_sick() {
    const std::string request = option("folder", "") + "/evict-" + std::to_string(getpid());
    if (unlink(request.c_str()) == 0) evict(static_cast<int>(alone_() % kGroup));
    std::array<int, kGroup> health{};
    for (int rank = 0; rank < kGroup; ++rank) {
      const double start = wall_clock();
      CHECK_MPI(MPIX_Comm_rank_health(comm_, rank, &health[rank]));
      const int slow = static_cast<int>(health[rank] == MPIX_HEALTH_SLOW);
      const int draining = static_cast<int>(health[rank] == MPIX_HEALTH_DRAINING);
      log_.note("health", {{"of", rank}, {"slow", slow}, {"draining", draining}}, start);
    }
    for (int rank = 0; rank < kGroup && health[rank_] == MPIX_HEALTH_GOOD; ++rank) {
      if (health[rank] != MPIX_HEALTH_GOOD) evict(rank);
    }
  }

  // Fills a stretch with noise, zeros or a smooth field, which each travel in their own way.
  void change_state() {
    auto stretch = state_.subspan(alone_() % state_.size());
    stretch = stretch.first(1 + (alone_() % stretch.size() >> alone_() % 8));
    const auto style = alone_() % 3;
    const auto columns = 1 + alone_() % 8;  // as in an array of structs
    const double slope = std::ldexp(1, -static_cast<int>(alone_() % 40));
    for (std::size_t i = 0; i < stretch.size(); ++i) {
      const auto place = static_cast<double>(i * (1 + i % columns));
      stretch[i] = style == 0 ? static_cast<Word>(alone_()) : 0;
      if (style == 1) stretch[i] = std::bit_cast<Word>(std::sin(1 + slope * place));
    }
    state_.front() = static_cast<Word>(alone_());
  }

  int save(bool in_background) {
    change_state();
    const double start = log_.begin("save", {{"step", step_}, {"digest", digest(state_)}});
    MPI_Request request = MPI_REQUEST_NULL;
    const int error = in_background ? MPIX_Win_icheckpoint(large_, name_.c_str(), step_, &request)
                                    : MPIX_Win_checkpoint(large_, name_.c_str(), step_);
    if (request == MPI_REQUEST_NULL) log_.note("save", {{"step", step_}, {"error", error}}, start);
    change_state();
    const int earlier_error = finish_save();
    pending_ = {request, step_, start};
    return error != MPI_SUCCESS ? error : earlier_error;
  }

  int finish_save() {
    if (pending_.request == MPI_REQUEST_NULL) return MPI_SUCCESS;
    const int error = MPI_Wait(&pending_.request, MPI_STATUS_IGNORE);
    log_.note("save", {{"step", pending_.step}, {"error", error}, {"background", 1}},
              pending_.start);
    return error;
  }

  int restore() {
    std::ranges::fill(state_, -1);
    MPI_Count saved = -1;
    const double start = log_.begin("restore");
    const int error = MPIX_Win_restore(large_, name_.c_str(), &saved);
    log_.note("restore",
              {{"step", step_}, {"error", error}, {"saved", saved}, {"digest", digest(state_)}},
              start);
    if (error != MPIX_ERR_NO_CHECKPOINT) return error;
    std::ranges::fill(state_, 0);
    return MPI_SUCCESS;
  }

  void sync() {
    const double start = log_.begin("sync");
    log_.note("sync", {{"error", MPIX_Checkpoint_sync(name_.c_str())}}, start);
  }

  void drop() {
    const double start = log_.begin("drop", {{"step", step_}});
    log_.note("drop", {{"step", step_}, {"error", MPIX_Checkpoint_drop(name_.c_str())}}, start);
  }

  const Log& log_;
  MPI_Comm comm_;
  int rank_ = 0;
  std::string name_;
  Word first_step_;  // steps rise through generations and jobs, so each names one save
  Word step_ = first_step_;
  std::mt19937_64 together_;  // the same in the whole group
  std::mt19937_64 alone_;
  MPI_Win large_ = MPI_WIN_NULL;
  MPI_Win small_ = MPI_WIN_NULL;
  std::vector<Word> own_memory_;
  std::span<Word> state_;
  std::array<bool, kGroup> needs_repair_{};
  bool stopping_ = false;
  struct {
    MPI_Request request = MPI_REQUEST_NULL;
    Word step = 0;
    double start = 0;
  } pending_;
};

// A new rank learns its group and generation from the communicator's name.
void set_name(MPI_Comm comm, int group, int generation) {
  MPI_Comm_set_name(comm, (std::to_string(group) + " " + std::to_string(generation)).c_str());
}

int respawn(const Log& log, MPI_Comm* comm) {
  for (int attempt = 0;; ++attempt) {
    MPI_Comm whole = MPI_COMM_NULL;
    const double start = log.begin("respawn", {{"attempt", attempt}});
    const int error = MPIX_Comm_respawn(*comm, &whole);
    log.note("respawn", {{"attempt", attempt}, {"error", error}}, start);
    if (error == MPI_SUCCESS) {
      CHECK_MPI(MPI_Comm_free(comm));
      *comm = whole;
    }
    if (error != MPI_ERR_SPAWN && error != MPIX_ERR_NO_SPARE) return error;
    sleep_for(0.1);
  }
}

}  // namespace

int main(int argc, char** argv) {
  join_job(argc, argv);
  Log log(option("folder", ""));
  log.set("job", static_cast<int>(number("job", 0)));
  log.note("classes", {{"PROC_FAILED", MPIX_ERR_PROC_FAILED},
                       {"REVOKED", MPIX_ERR_REVOKED},
                       {"UNREACHABLE", MPIX_ERR_UNREACHABLE},
                       {"LOCK_LOST", MPIX_ERR_LOCK_LOST},
                       {"LOCK_RECLAIMED", MPIX_ERR_LOCK_RECLAIMED},
                       {"NO_CHECKPOINT", MPIX_ERR_NO_CHECKPOINT},
                       {"NO_SPARE", MPIX_ERR_NO_SPARE},
                       {"SPAWN", MPI_ERR_SPAWN}});
  MPI_Comm comm = MPI_COMM_NULL;
  CHECK_MPI(MPIX_Comm_get_respawned(&comm));
  if (comm == MPI_COMM_NULL) {
    const int group = me % (ranks / kGroup);
    CHECK_MPI(MPI_Comm_split(MPI_COMM_WORLD, group, me, &comm));
    set_name(comm, group, 0);
  }
  for (int done = 0; done == 0;) {
    char name[MPI_MAX_OBJECT_NAME] = "";
    int length = 0;
    int rank = 0;
    int size = 0;
    MPI_Comm_get_name(comm, name, &length);
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_size(comm, &size);
    std::size_t space = 0;
    const int group = std::stoi(name, &space);
    const int generation = std::stoi(name + space);
    log.set("group", group);
    log.set("generation", generation);
    log.set("rank", rank);
    log.note("member", {{"size", size}, {"slot", std::stoi(variable("TIDELOCK_LOCAL_RANK"))}});
    done = static_cast<int>(Generation(log, comm, group, generation).run());
    if (MPIX_Comm_agree(comm, &done) != MPI_SUCCESS) done = 0;
    set_name(comm, group, generation + 1);
    if (done == 0 && respawn(log, &comm) != MPI_SUCCESS) break;
  }
  log.note("finalize");
  return leave_job();
}
