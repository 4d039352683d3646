// The frame of a C++ test program with many cases: `program CASE name=value ...`.
#pragma once

#include <mpi.h>
#include <unistd.h>

#include <chrono>
#include <fstream>
#include <map>
#include <string>
#include <thread>

#include "harness/check.h"

namespace test {

inline int me = 0;
inline int ranks = 0;
inline std::map<std::string, std::string> options;
inline std::map<std::string, void (*)()> cases;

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

// Tells whoever injects faults where this rank runs. Collective; rank 0 then prints "ready".
inline void announce_ready() {
  printf("rank %d is process %d in group %d on %s\n", me, getpid(), getpgrp(),
         machine_name().c_str());
  barrier();
  if (me != 0) return;
  sleep_for(0.2);  // so that no fault finds another rank still in the barrier
  printf("ready\n");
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
  const int level = number("threads", 0) != 0 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE;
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
  CHECK_MSG(argc > 1 && cases.contains(argv[1]), "the first argument must name a case");
  cases[argv[1]]();
}

}  // namespace test

#define CASE(name)                                                             \
  static void name();                                                          \
  static const bool name##_is_known = test::cases.emplace(#name, name).second; \
  static void name()
