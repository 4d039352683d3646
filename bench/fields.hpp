// The state that the benchmarks of saves keep. Every value follows from the step.
#pragma once

#include <endian.h>
#include <mpi.h>
#include <unistd.h>

#include <bit>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <random>
#include <span>
#include <string>
#include <vector>

class Fields {
 public:
  // `kind` is noise, smooth, or a file of big-endian 8-byte numbers, such as MITgcm's restart
  // files. The pattern is repeated, and far longer than a codec looks back.
  Fields(const std::string& kind, unsigned seed) {
    std::mt19937_64 random(seed);
    for (int i = 0; i < 1 << 20 && (kind == "noise" || kind == "smooth"); ++i) {
      const auto [row, column] = std::div(i, 1024);
      pattern_.push_back(kind == "noise"
                             ? std::bit_cast<double>(random() & ~(std::uint64_t{1} << 62))
                             : 2 + std::sin(column * 1e-3) * std::cos(row * 1e-3));
    }
    std::ifstream file(kind, std::ios::binary);
    for (std::uint64_t word = 0; file.read(reinterpret_cast<char*>(&word), sizeof word);)
      pattern_.push_back(std::bit_cast<double>(be64toh(word)));
    if (pattern_.empty()) MPI_Abort(MPI_COMM_WORLD, 2);
  }

  void fill(std::span<double> state, MPI_Count step) const {
    visit(state, step, [](double& cell, double value) { cell = value; });
  }
  void check(std::span<double> state, MPI_Count step) const {
    visit(state, step, [](double cell, double value) {
      if (cell != value) MPI_Abort(MPI_COMM_WORLD, 1);
    });
  }

 private:
  void visit(std::span<double> state, MPI_Count step, auto action) const {
    const double factor = 1 + static_cast<double>(step) * 1e-3;
    for (std::size_t start = 0; start < state.size(); start += pattern_.size()) {
      const std::size_t count = std::min(pattern_.size(), state.size() - start);
      for (std::size_t i = 0; i < count; ++i) action(state[start + i], pattern_[i] * factor);
    }
  }

  std::vector<double> pattern_;
};

// Of all teams.
inline int ranks_of_engine() {
  int ranks = 0;
  for (const auto& process : std::filesystem::directory_iterator("/proc")) {
    if (process.path().string().ends_with("self")) continue;  // itself again
    std::ifstream stat(process.path() / "stat");
    std::string name;
    std::string state;
    pid_t id = 0;
    pid_t parent = 0;
    if (stat >> id >> name >> state >> parent && parent == getppid()) ++ranks;
  }
  return ranks;
}

// Of the process that started this rank, which is its engine.
inline double engine_peak_bytes() {
  std::ifstream status("/proc/" + std::to_string(getppid()) + "/status");
  for (std::string word; status >> word && word != "VmHWM:";) continue;
  double kib = 0;
  status >> kib;
  return kib * 1024;
}
