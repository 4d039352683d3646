// Takes tasks from a queue, keeps their state, uses mirrored windows, and records every call.
// In a job without teams each rank is a taker of its own.
#include <bit>
#include <cmath>

#include "churn/ledger.hpp"
#include "churn/mark.hpp"
#include "harness/losses.hpp"

using namespace test;

namespace {

constexpr const char* kQueue = "tasks";

struct Result {
  long long bits = 0, serial = 0;
};

class Taker {
 public:
  Taker(Log& log, MPI_Comm comm, long long taker, int rank)
      : log_(log),
        comm_(comm),
        taker_(taker),
        rank_(rank),
        own_(taker * 10 + rank),
        shared_(taker),
        serials_(taker * 10 + rank),
        ledger_(log, own_, static_cast<int>(number("cell_words", 1))),
        tickets_(log),
        words_(static_cast<size_t>(number("words", 1000)) + rank) {
    MPIX_State_protect("mark", &mark_, sizeof mark_, MPI_BYTE);
    MPIX_State_protect("words", words_.data(), std::ssize(words_), MPI_UINT64_T);
  }

  void run() {
    for (MPI_Count task = take(); task != MPIX_TASK_NONE; task = take()) {
      if (task == MPIX_TASK_LAST) {
        gather();
      } else {
        work(task);
      }
    }
  }

 private:
  bool all_choose(int one_in) { return shared_() % one_in == 0; }

  MPI_Count take() {
    MPI_Count task = 0;
    const double start = log_.begin("take");
    MPIX_Queue_take(comm_, kQueue, tasks_, sizeof(Result), &task);
    log_.note("take", {{"task", task}}, start);
    name_ = std::string(kQueue) + "/" + std::to_string(task);
    return task;
  }

  void gather() {
    log_.begin("gather");
    sleep_for(0.2);
    for (MPI_Count task = 0; rank_ == 0 && task < tasks_; ++task) look_up(task, true);
    log_.note("gather");
  }

  void look_up(MPI_Count task, bool is_final) {
    Result result;
    int is_done = 0;
    const double start = wall_clock();
    MPIX_Queue_result(kQueue, task, &result, &is_done);
    log_.note("result",
              {{"task", task},
               {"is_done", is_done},
               {"bits", result.bits},
               {"serial", result.serial},
               {"is_final", is_final}},
              start);
  }

  MPI_Count restore(MPI_Count task) {
    MPI_Count step = 0;
    mark_ = {};
    std::ranges::fill(words_, 0);
    const double start = log_.begin("restore", {{"task", task}});
    MPIX_State_restore(comm_, name_.c_str(), &step);
    long long wrong = 0;
    for (size_t i = 0; i < words_.size(); ++i) wrong += words_[i] != (step < 0 ? 0 : mark_.word(i));
    wrong += step >= 0 && (mark_.task != task || mark_.step != step || mark_.rank != rank_);
    log_.note("restore",
              {{"task", task}, {"step", step}, {"writer", mark_.writer}, {"wrong", wrong}}, start);
    return step;
  }

  void advance() {
    const double part =
        std::sin(mark_.sum + static_cast<double>(mark_.task)) * std::pow(1e3, rank_ % 3);
    MPI_Allreduce(&part, &mark_.sum, 1, MPI_DOUBLE, MPI_SUM, comm_);
    ++mark_.step;
    mark_.writer = taker_;
    for (size_t i = 0; i < words_.size(); ++i) words_[i] = mark_.word(i);
  }

  void keep(const char* what, decltype(MPIX_State_save) call) {
    const Fields fields = {{"task", mark_.task}, {"step", mark_.step}};
    const double start = log_.begin(what, fields);
    call(comm_, name_.c_str(), mark_.step);
    if (call == MPIX_State_save) log_.note(std::string(what), fields, start);
  }

  void sync(const std::string& what, const char* name) {
    const double start = log_.begin(what);
    const int error = MPIX_Checkpoint_sync(name);
    log_.note(what, {{"task", mark_.task}, {"error", error}}, start);
  }

  void sync_something() {
    MPI_Errhandler usual = MPI_ERRHANDLER_NULL;
    MPI_Comm_get_errhandler(MPI_COMM_SELF, &usual);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    const char* const names[] = {"ledger", "tickets", kQueue, nullptr};
    const char* name = names[own_() % 4];
    sync(name ? std::string("sync_") + name : "sync_state", name ? name : name_.c_str());
    MPI_Comm_set_errhandler(MPI_COMM_SELF, usual);
  }

  void use_windows() {
    tickets_.draw(own_() % 2 == 0 ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE);
    if (own_() % 6 == 0) ledger_.run_epoch(serials_.next());
    if (own_() % 20 == 0) look_up(static_cast<MPI_Count>(own_() % tasks_), false);
    if (own_() % 100 == 0 && number("disk", 0) != 0) sync_something();
  }

  void finish() {
    const Result result{std::bit_cast<long long>(mark_.sum), serials_.next()};
    const Fields fields = {{"task", mark_.task}, {"bits", result.bits}, {"serial", result.serial}};
    const double start = log_.begin("done", fields);
    MPIX_Queue_done(comm_, kQueue, mark_.task, &result);
    log_.note("done", fields, start);
    look_up(mark_.task, false);
  }

  void work(MPI_Count task) {
    const bool is_hurried = access((option("records", ".") + "/hurry").c_str(), F_OK) == 0;
    const double pace = is_hurried && task < tasks_ * 9 / 10 ? 0 : number("pace", 0);
    if (restore(task) < 0) mark_ = {.task = task, .rank = rank_};
    while (mark_.step < steps_) {
      advance();
      if (pace > 0) use_windows();
      sleep_for(pace);
      if (!all_choose(5)) {
        keep("offer", MPIX_State_offer);
        continue;
      }
      keep("state_save", MPIX_State_save);
      if (all_choose(10)) return;  // and takes again
    }
    finish();
    if (all_choose(4)) finish();
    if (all_choose(4)) {
      ++mark_.step;
      keep("late_save", MPIX_State_save);
      restore(task);
    }
  }

  const Log& log_;
  MPI_Comm comm_;
  long long taker_;
  int rank_;
  std::mt19937 own_, shared_;
  Serials serials_;
  Ledger ledger_;
  Tickets tickets_;
  std::vector<uint64_t> words_;
  Mark mark_;
  std::string name_;
  MPI_Count tasks_ = static_cast<MPI_Count>(number("tasks", 10));
  long long steps_ = static_cast<long long>(number("steps", 10));
};

}  // namespace

int main(int argc, char** argv) {
  read_options(argc, argv);
  MPI_Init(&argc, &argv);
  int team = 0, teams = 0, attempt = 0, rank = 0;
  MPIX_Team_info(&team, &teams, &attempt);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const bool is_alone = number("alone", 0) != 0;
  if (is_alone) {
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    team = std::exchange(rank, 0);
  }
  const long long taker = (std::stoll(variable("CHURN_JOB")) * 100 + team) * 1000 + attempt;
  Log log(option("records", "."));
  log.set("taker", taker);
  log.set("rank", rank);
  log.note("begin", {{"team", team}, {"attempt", attempt}});
  Taker(log, is_alone ? MPI_COMM_SELF : MPI_COMM_WORLD, taker, rank).run();
  accept_losses();
  log.begin("finalize");
  MPI_Finalize();
  log.note("finalize");
}
