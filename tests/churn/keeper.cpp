// Saves, restores, syncs and drops a state under a name of its own, and records every call.
// A keeper is a team, a member of an ensemble, or with `alone=1` a single rank.
#include <mpi-ext.h>

#include <algorithm>
#include <csignal>
#include <random>

#include "churn/log.hpp"
#include "churn/mark.hpp"
#include "harness/losses.hpp"

using namespace test;

namespace {

class Keeper {
 public:
  Keeper(Log& log, MPI_Comm comm, long long taker, int team, int rank)
      : log_(log),
        comm_(comm),
        taker_(taker),
        team_(team),
        rank_(rank),
        shared_(taker),
        words_(static_cast<size_t>(number("words", 1000)) + rank),
        name_(variable("TIDELOCK_MEMBER").empty() ? "own/" + std::to_string(team) : "own") {
    MPIX_State_protect("mark", &mark_, sizeof mark_, MPI_BYTE);
    MPIX_State_protect("words", words_.data(), std::ssize(words_), MPI_UINT64_T);
  }

  void run(int rivals) {
    step_ = std::max<MPI_Count>(0, restore());
    if (rivals > 1) claim();
    while (!is_over()) {
      advance();
      if (number("only_offers", 0) != 0) {
        keep("offer");
        sleep_for(pace());
        continue;
      }
      keep(all_choose(4) ? "offer" : "state_save");
      if (has_file("restless") && rank_ == 0) raise(SIGKILL);
      if (all_choose(4)) restore();
      if (all_choose(10) && number("disk", 0) != 0) call_alone("sync", MPIX_Checkpoint_sync);
      if (all_choose(40)) drop();
      if (all_choose(10) && rivals > 1) trespass((team_ + 1) % rivals);
      sleep_for(pace());
    }
  }

 private:
  bool all_choose(int one_in) { return shared_() % one_in == 0; }
  double pace() const { return number("pace", 0) + team_ * number("slower", 0); }
  static std::string path(const std::string& name) { return option("records", ".") + "/" + name; }
  static std::string held_by(int team) { return "held-" + std::to_string(team); }

  bool has_file(const std::string& name) {
    int has = access(path(name).c_str(), F_OK) == 0;
    expect(MPI_Bcast(&has, 1, MPI_INT, 0, comm_));
    return has != 0;
  }

  bool is_over() { return static_cast<double>(step_) >= number("steps", 1e9) || has_file("stop"); }

  // Any other error is as fatal as it would be with no handler.
  int expect(int code, int allowed = MPI_SUCCESS) {
    int kind = 0;
    MPI_Error_class(code, &kind);
    if (kind == MPI_SUCCESS || kind == allowed) return kind;
    log_.note("error", {{"error", kind}});
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_ARE_FATAL);
    return MPI_Comm_call_errhandler(MPI_COMM_SELF, code);
  }

  MPI_Count restore() {
    MPI_Count step = 0;
    mark_ = {};
    std::ranges::fill(words_, 0);
    const double start = log_.begin("restore");
    while (expect(MPIX_State_restore(comm_, name_.c_str(), &step), MPI_ERR_NO_MEM) != 0) {
      sleep_for(0.1);
    }
    long long wrong = 0;
    for (size_t i = 0; i < words_.size(); ++i) wrong += words_[i] != (step < 0 ? 0 : mark_.word(i));
    wrong += step >= 0 && (mark_.task != team_ || mark_.step != step || mark_.rank != rank_);
    log_.note("restore", {{"step", step}, {"writer", mark_.writer}, {"wrong", wrong}}, start);
    return step;
  }

  void advance() {
    mark_ = {.writer = taker_, .task = team_, .step = ++step_, .rank = rank_};
    for (size_t i = 0; i < words_.size(); ++i) words_[i] = mark_.word(i);
  }

  void keep(const std::string& what) {
    const auto call = what == "offer" ? MPIX_State_offer : MPIX_State_save;
    const double start = log_.begin(what, {{"step", step_}});
    const int error = expect(call(comm_, name_.c_str(), step_), MPI_ERR_NO_MEM);
    log_.note(what, {{"step", step_}, {"error", error}}, start);
  }

  void call_alone(const char* what, int (*call)(const char*)) {
    if (rank_ == 0) {
      const double start = log_.begin(what);
      log_.note(what, {{"error", call(name_.c_str())}}, start);
    }
    expect(MPI_Barrier(comm_));
  }

  // A restore first, so that no offer's save is under way.
  void drop() {
    restore();
    call_alone("drop", MPIX_Checkpoint_drop);
    restore();
  }

  void claim() {
    for (int offer = 0; offer <= team_ % 2; ++offer) {
      advance();
      expect(MPIX_State_offer(comm_, held_by(team_).c_str(), step_));
    }
    if (rank_ == 0) std::ofstream(path(held_by(team_))) << taker_;
  }

  void trespass(int owner) {
    if (!has_file(held_by(owner))) return;
    const double start = log_.begin("trespass");
    const int error = expect(MPIX_State_save(comm_, held_by(owner).c_str(), step_), MPI_ERR_ARG);
    log_.note("trespass", {{"owner", owner}, {"error", error}}, start);
  }

  const Log& log_;
  MPI_Comm comm_;
  long long taker_;
  int team_, rank_;
  std::mt19937 shared_;
  std::vector<uint64_t> words_;
  std::string name_;
  Mark mark_;
  MPI_Count step_ = 0;
};

}  // namespace

int main(int argc, char** argv) {
  read_options(argc, argv);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  int team = 0, teams = 0, attempt = 0, rank = 0;
  MPIX_Team_info(&team, &teams, &attempt);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const bool is_alone = number("alone", 0) != 0;
  if (is_alone) team = std::exchange(rank, 0);
  if (const std::string member = variable("TIDELOCK_MEMBER"); !member.empty()) {
    team = std::stoi(member);
    attempt = std::stoi(variable("TIDELOCK_ATTEMPT"));
  }
  const long long taker = (std::stoll(variable("CHURN_JOB")) * 10'000 + team) * 10'000 + attempt;
  Log log(option("records", "."));
  log.set("taker", taker);
  log.set("team", team);
  log.set("rank", rank);
  log.note("begin", {{"attempt", attempt}});
  const int rivals = number("claims", 1) != 0 ? teams : 1;
  Keeper(log, is_alone ? MPI_COMM_SELF : MPI_COMM_WORLD, taker, team, rank).run(rivals);
  accept_losses();
  log.begin("finalize");
  MPI_Finalize();
  log.note("finalize");
}
