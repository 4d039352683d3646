// How both workloads start and end.
#pragma once

#include <mpi-ext.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "audit/diary.hpp"
#include "harness/stint.hpp"

namespace audit {

using Settings = std::map<std::string, std::string>;

// `settings` holds the defaults of those that only one workload has.
inline Settings read_settings(int argc, char** argv, Settings settings) {
  settings.insert({{"folder", "audit"}, {"seed", "1"}, {"rest", "0"}});
  settings.insert({{"seconds", "30"}, {"while", ""}, {"bursts", "0"}});
  for (int i = 1; i < argc; i++) {
    const std::string word = argv[i];
    const size_t equals = word.find('=');
    CHECK_MSG(settings.contains(word.substr(0, equals)), "unknown setting %s", argv[i]);
    settings[word.substr(0, equals)] = word.substr(equals + 1);
  }
  return settings;
}

// For `seconds`, and then on while the file `while` exists.
inline test::Stint stint_of(const Settings& settings) {
  return test::Stint(std::stod(settings.at("seconds")), settings.at("while"));
}

inline bool is_shared(const void* address) {
  std::ifstream maps("/proc/self/maps");
  uintptr_t start = 0, end = 0;
  char dash = 0;
  for (std::string rest; maps >> std::hex >> start >> dash >> end && getline(maps, rest);) {
    if (reinterpret_cast<uintptr_t>(address) - start < end - start) return rest[4] == 's';
  }
  return false;
}

struct Place {
  int rank = 0, ranks = 0;
  std::vector<int> mates;  // the ranks of this machine
};

inline Place find_place() {
  Place place;
  MPI_Comm_rank(MPI_COMM_WORLD, &place.rank);
  MPI_Comm_size(MPI_COMM_WORLD, &place.ranks);
  MPI_Comm machine;
  int count = 0;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
  MPI_Comm_size(machine, &count);
  place.mates.resize(count);
  MPI_Allgather(&place.rank, 1, MPI_INT, place.mates.data(), 1, MPI_INT, machine);
  MPI_Comm_free(&machine);
  return place;
}

// A rank may die once it has left the barrier, while others are still in it.
inline void announce_ready(const Place& place) {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (const int error = MPI_Barrier(MPI_COMM_WORLD)) {
    CHECK_CLASS(error, MPIX_ERR_PROC_FAILED);
    puts("a death failed the first barrier"), fflush(stdout);
  }
  if (place.rank == 0) puts("ready"), fflush(stdout);
}

inline bool survivors_meet() {
  int flag = 1;
  const int first = MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
  int acknowledged = 0;
  for (int result = first, tries = 0; tries < 5; tries++) {
    if (result != MPIX_ERR_PROC_FAILED) return result == MPI_SUCCESS;
    MPIX_Comm_ack_failed(MPI_COMM_WORLD, 1 << 30, &acknowledged);
    result = MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
  }
  return false;
}

inline Diary open_diary(const Settings& settings, const Place& place) {
  const std::string& folder = settings.at("folder");
  std::error_code made_by_a_mate;
  std::filesystem::create_directories(folder, made_by_a_mate);
  return {folder + "/" + std::to_string(place.rank) + ".audit",
          std::stoul(settings.at("kib")) * 1024 / place.mates.size(), place.rank, place.ranks,
          place.mates[0]};
}

}  // namespace audit
