// Runs the named workloads on any MPI, and prints one line of JSON for each. A lone "+" on the
// command line starts more workloads, with options of their own.
#include <CLI/CLI.hpp>
#include <cstdio>
#include <fstream>
#include <map>

#include "bench.hpp"

namespace bench {
namespace {

const std::map<std::string, Workload*>& workloads() {
  static const std::map<std::string, Workload*> by_name = {{"halo", halo},
                                                           {"halo-steps", halo_steps},
                                                           {"reads", reads},
                                                           {"halo-queue", halo_queue},
                                                           {"queue-atomic", queue_atomic},
                                                           {"queue-get-put", queue_get_put},
                                                           {"queue-counter", queue_counter},
                                                           {"halo-subarrays", halo_subarrays},
                                                           {"indexed", indexed_accumulates},
                                                           {"lock-put", lock_put},
                                                           {"small-puts", small_puts},
                                                           {"small-accumulates", small_accumulates},
                                                           {"bulk-puts", bulk_puts},
                                                           {"bulk-gets", bulk_gets},
                                                           {"messages", messages},
                                                           {"put", ring_put},
                                                           {"get", ring_get},
                                                           {"exchange", exchange},
                                                           {"time-step", time_step},
                                                           {"broadcast", broadcast},
                                                           {"barrier", barrier},
                                                           {"allreduce", allreduce},
                                                           {"launch", nullptr}};
  return by_name;
}

// The caller times the launch. This adds the memory that each rank shares with no other process.
bool report_launch(const Settings& s) {
  MPI_Barrier(MPI_COMM_WORLD);
  std::ifstream table("/proc/self/smaps_rollup");
  double kib = 0;
  for (std::string word; table >> word;) {
    double amount = 0;
    if ((word == "Private_Clean:" || word == "Private_Dirty:") && table >> amount) kib += amount;
  }
  MPI_Allreduce(MPI_IN_PLACE, &kib, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  if (s.rank == 0) {
    std::printf("{\"workload\":\"launch\",\"right\":true,\"private_mib\":%g}\n",
                kib / 1024 / s.size);
  }
  return true;
}

bool run(const std::string& name, const Settings& settings) {
  Workload* workload = workloads().at(name);
  if (workload == nullptr) return report_launch(settings);
  Meter meter(settings);
  workload(settings, meter);
  return meter.report(name);
}

// Rank 0 decides what the command line left open.
void settle(Settings& s) {
  if (s.ranks_per_machine == 0) {
    MPI_Comm machine;
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
    MPI_Comm_size(machine, &s.ranks_per_machine);
    MPI_Comm_free(&machine);
    MPI_Bcast(&s.ranks_per_machine, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  if (s.seed == 0) {
    s.seed = std::random_device()();
    MPI_Bcast(&s.seed, 1, MPI_UINT64_T, 0, MPI_COMM_WORLD);
  }
}

int run_command_line(int argc, char** argv) {
  Settings s;
  MPI_Comm_rank(MPI_COMM_WORLD, &s.rank);
  MPI_Comm_size(MPI_COMM_WORLD, &s.size);
  std::vector<std::string> names;
  CLI::App app("Standard-MPI workloads, each timed and checked");
  app.add_option("workload", names)->required()->check(CLI::IsMember(workloads()));
  app.add_option("--seconds", s.seconds, "Measured time of each")->check(CLI::PositiveNumber);
  app.add_option("--seed", s.seed, "A fresh one by default");
  app.add_option("--ranks-per-machine", s.ranks_per_machine, "The layout, where MPI cannot tell")
      ->check(CLI::PositiveNumber);
  app.add_flag("--near", s.has_near_neighbours, "Two of the four neighbours are the next ranks");
  app.add_flag("--create", s.create, "Use MPI_Win_create on ordinary memory");
  app.add_flag("--handler", s.handler, "Set an error handler, so that no silence is waited out");
  app.add_flag("--no-outside-news", s.no_outside_news, "Set mpix_assert_no_outside_news");
  app.add_flag("--overlap", s.overlap,
               "On Tidelock, let the halo epochs of different neighbours overlap");
  app.add_option("--work-us", s.work_us, "Mean computing time between epochs")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--target-computes", s.target_computes,
               "Ranks that are only targets make no MPI call");
  app.add_option("--bytes", s.bytes, "The size of a message, vector, put or get")
      ->check(CLI::Range(8, 1 << 30));
  app.add_option("--completion", s.completion, "What follows each put or get")
      ->check(CLI::IsMember({"flush", "fence", "unlock"}));
  try {
    app.parse(argc, argv);
    if (s.size < 2) throw CLI::ValidationError("the workloads need at least two ranks");
  } catch (const CLI::ParseError& error) {
    if (s.rank == 0) app.exit(error);
    return error.get_exit_code() == 0 ? 0 : 2;
  }
  settle(s);
  bool right = true;
  for (const std::string& name : names) right &= run(name, s);
  return right ? 0 : 1;
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int status = 0;
  // The "+" stands where the parser expects the program's name.
  for (char** part = argv; part != argv + argc && status == 0;) {
    char** end = std::find(part + 1, argv + argc, std::string_view("+"));
    status = bench::run_command_line(static_cast<int>(end - part), part);
    part = end;
  }
  MPI_Finalize();
  return status;
}
