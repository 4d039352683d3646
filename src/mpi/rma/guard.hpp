// Stores that happen only while a gate is this rank's and unfenced, wherever the rank is stopped.
//
// Each is a restartable sequence: the check and the stores are one stretch of code that the kernel
// restarts from the check if the thread leaves its core. Each returns false if the check fails.
#pragma once

#include "data/run.hpp"
#include "wire/gate.hpp"

namespace tidelock::mpi::rma {

class Guard {
 public:
  static bool available();

  Guard(const wire::Gate& gate, std::uint64_t mine) : word_(&gate.word), mine_(mine) {}

  // As tidelock::scatter. Some blocks may have been written even if it fails.
  bool scatter(std::byte* base, const Run& run, const std::byte* packed) const;
  bool store(std::atomic<std::uint64_t>& place, std::uint64_t value) const;
  bool compare_and_swap(std::atomic<std::uint64_t>& place, std::uint64_t from,
                        std::uint64_t to) const;

 private:
  const std::atomic<std::uint64_t>* word_;
  std::uint64_t mine_;
};

}  // namespace tidelock::mpi::rma
