// Runs until it is stopped. With `queue=1`, the first three tasks take one step each, and the
// others never end. With `hang=1`, it makes no offer after the tenth. With `also=N`, the first N
// steps are offered under a second name too. With `finish=FILE`, it makes no offer after the
// tenth either, and ends once that exists. With `tickets=1`, it only draws from a mirrored window.
#include <csignal>
#include <filesystem>

#include "state/model.hpp"
using namespace test;

namespace {

void complain(int /*signal*/) { CHECK(write(STDOUT_FILENO, "got SIGTERM\n", 12) > 0); }

void run(Model& model, const std::string& name, bool is_endless) {
  MPI_Count step = restore(name.c_str());
  if (step >= 0) model.check(step);
  if (me == 0) printf("%s found %lld\n", name.c_str(), static_cast<long long>(step));
  for (int offers = 1; offers == 1 || is_endless; ++offers) {
    model.set(++step);
    sleep_for(std::stod(option("pace", "0.01")));
    barrier();
    MPIX_State_offer(MPI_COMM_WORLD, name.c_str(), step);
    if (offers <= number("also", 0)) MPIX_State_offer(MPI_COMM_WORLD, "surge", step);
    if (offers != 10) continue;
    barrier();
    printf("%s runs in process %d\n", name.c_str(), getpid());
    while (number("hang", 0) != 0) pause();
    if (option("finish", "").empty()) continue;
    while (!std::filesystem::exists(option("finish", ""))) sleep_for(0.01);
    MPI_Finalize();
    sleep_for(0.5);
    printf("results\n");
    std::exit(0);
  }
}

[[noreturn]] void draw_tickets() {
  restore("tide");
  MPI_Win tickets = MPI_WIN_NULL;
  MPIX_Win_open("tickets", 8, 8, MPI_INFO_NULL, &tickets);
  for (long long one = 1, drawn = 0, ticket = 0;; sleep_for(0.002)) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, tickets);
    MPI_Fetch_and_op(&one, &ticket, MPI_LONG_LONG, 0, 0, MPI_SUM, tickets);
    MPI_Win_unlock(0, tickets);
    printf("ticket %lld\n", ticket);
    if (++drawn == 10) printf("tickets runs in process %d\n", getpid());
  }
}

}  // namespace

int main(int argc, char** argv) {
  options["errors"] = "fatal";
  join_job(argc, argv);
  if (number("handler", 0) != 0) CHECK(std::signal(SIGTERM, complain) != SIG_ERR);
  if (number("late", 0) != 0) {
    printf("reads its input\n");
    pause();
  }
  Model model(10'000);
  if (number("tickets", 0) != 0) draw_tickets();
  if (number("queue", 0) == 0) run(model, "tide", true);
  for (MPI_Count task = 0;; MPIX_Queue_done(MPI_COMM_WORLD, "storms", task, nullptr)) {
    MPIX_Queue_take(MPI_COMM_WORLD, "storms", 10, 0, &task);
    run(model, "storms/" + std::to_string(task), task >= 3);
  }
}
