// Arrays whose every value follows from the rank and the step, so that any mixture shows.
#pragma once

#include <mpi-ext.h>

#include <cstdint>

#include "harness/program.hpp"

namespace test {

inline std::uint64_t value_at(int rank, MPI_Count step, std::size_t array, std::size_t index) {
  const std::uint64_t mixed = (index + 1) * 0x9e3779b97f4a7c15 + array * 1000003 + rank * 7919;
  return (mixed ^ mixed >> 29) * (2 * step + 3);
}

// Ranks have different sizes.
struct Model {
  explicit Model(std::size_t words, std::size_t count = 3) {
    for (std::size_t i = 0; i < count; ++i) {
      auto& array = arrays.emplace_back(words + 5 * i + me);
      CHECK_MPI(MPIX_State_protect(label(i).c_str(), array.data(), array.size(), MPI_UINT64_T));
    }
  }
  ~Model() {
    for (std::size_t i = 0; i < arrays.size(); ++i)
      MPIX_State_protect(label(i).c_str(), nullptr, 0, MPI_DATATYPE_NULL);
  }

  static std::string label(std::size_t array) { return "field " + std::to_string(array); }

  void set(MPI_Count step) {
    for (std::size_t i = 0; i < arrays.size(); ++i) {
      for (std::size_t j = 0; j < arrays[i].size(); ++j) arrays[i][j] = value_at(me, step, i, j);
    }
  }
  void check(MPI_Count step) const {
    for (std::size_t i = 0; i < arrays.size(); ++i) {
      for (std::size_t j = 0; j < arrays[i].size(); ++j)
        CHECK_MSG(arrays[i][j] == value_at(me, step, i, j), "word %zu of array %zu", j, i);
    }
  }

  std::vector<std::vector<std::uint64_t>> arrays;
};

inline MPI_Count restore(const char* name, MPI_Comm comm = MPI_COMM_WORLD) {
  MPI_Count step = -99;
  CHECK_MPI(MPIX_State_restore(comm, name, &step));
  return step;
}

// The step of the last save, or -1. It changes no array.
inline MPI_Count saved_step(const char* name) {
  MPI_Count bytes = 0;
  MPI_Count step = -1;
  const int code = MPIX_State_read(name, 0, Model::label(0).c_str(), 0, nullptr, &bytes, &step);
  if (error_class_of(code) != MPIX_ERR_NO_CHECKPOINT) CHECK_MPI(code);
  return step;
}

}  // namespace test
