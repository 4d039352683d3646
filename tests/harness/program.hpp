// The frame of a C++ test program with many cases: `program CASE name=value ...`.
// The case `all` runs the others in the order of their definitions.
#pragma once

#include <mpi.h>
#include <unistd.h>

#include <chrono>
#include <fstream>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "harness/check.h"

namespace test {

inline int me = 0;
inline int ranks = 0;
inline std::map<std::string, std::string> options;
inline std::vector<std::pair<std::string, void (*)()>> cases;

inline std::string option(const std::string& name, const std::string& otherwise) {
  const auto found = options.find(name);
  return found == options.end() ? otherwise : found->second;
}

inline double number(const std::string& name, double otherwise) {
  return options.contains(name) ? std::stod(options[name]) : otherwise;
}

// Seconds on a clock that all processes of one host share.
inline double now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// Seconds on a clock that hosts share, as far as they agree.
inline double wall_clock() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

inline void sleep_for(double seconds) {
  std::this_thread::sleep_for(std::chrono::duration<double>(seconds));
}

// A figure from /proc/PID/status, such as "VmRSS", in KiB.
inline long memory_kib(int pid, const std::string& field) {
  std::ifstream status("/proc/" + std::to_string(pid) + "/status");
  long kib = -1;
  for (std::string word; status >> word && word != field + ":";) continue;
  status >> kib;
  CHECK(kib >= 0);
  return kib;
}

inline void barrier() { CHECK_MPI(MPI_Barrier(MPI_COMM_WORLD)); }

inline std::string machine_name() {
  char name[MPI_MAX_PROCESSOR_NAME] = "";
  int length = 0;
  CHECK_MPI(MPI_Get_processor_name(name, &length));
  return name;
}

// Tells whoever injects faults where this rank runs. Collective; rank 0 also prints "ready".
// Once every rank has printed its line, no fault can find one still in the barrier.
inline void announce_ready() {
  const std::string machine = machine_name();
  barrier();
  printf("rank %d is process %d in group %d on %s\n", me, getpid(), getpgrp(), machine.c_str());
  if (me == 0) printf("ready\n");
}

inline void read_options(int argc, char** argv) {
  for (int i = 1; i < argc; ++i) {
    const std::string word = argv[i];
    const auto equals = word.find('=');
    if (equals != std::string::npos) options[word.substr(0, equals)] = word.substr(equals + 1);
  }
}

inline void join_job(int argc, char** argv) {
  read_options(argc, argv);
  setvbuf(stdout, nullptr, _IOLBF, 0);
  int provided = 0;
  const std::string threads = option("threads", "0");
  const int level = threads == "0"            ? MPI_THREAD_SINGLE
                    : threads == "serialized" ? MPI_THREAD_SERIALIZED
                                              : MPI_THREAD_MULTIPLE;
  CHECK_MPI(MPI_Init_thread(&argc, &argv, level, &provided));
  CHECK_EQ(provided, level);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  if (option("errors", "return") != "fatal") {  // with "comm", windows keep the fatal handler
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  }
}

inline void run_case(int argc, char** argv) {
  const std::string wanted = argc > 1 ? argv[1] : "";
  for (const auto& [name, run] : cases) {
    if (name == wanted) return run();
  }
  CHECK_MSG(wanted == "all", "the first argument must name a case");
  for (const auto& [name, run] : cases) {
    run();
    barrier();
  }
}

inline int leave_job() {
  CHECK_MPI(MPI_Finalize());
  printf("rank %d passed\n", me);
  return 0;
}

// All that most programs' main() has to do.
inline int run_program(int argc, char** argv) {
  join_job(argc, argv);
  run_case(argc, argv);
  return leave_job();
}

}  // namespace test

#define CASE(name)                                                                   \
  static void name();                                                                \
  static const bool name##_is_known = (test::cases.emplace_back(#name, name), true); \
  static void name()
