// Stores that happen only while this rank is inside a gate and unfenced, wherever it is stopped.
//
// Each is a restartable sequence: the check and the store are one stretch of code that the kernel
// restarts from the check if the thread leaves its core. It ends with the store, so none is
// repeated.
#pragma once

#include "data/wide_copy.hpp"
#include "wire/delegation.hpp"

namespace tidelock::mpi::rma {

// The thread's place for naming its sequence to the kernel.
struct SequenceArea;
[[gnu::tls_model("initial-exec")]] inline thread_local SequenceArea* sequence_area = nullptr;
bool find_sequence_area();

// Whether the calling thread can make them.
inline bool can_guard() { return sequence_area != nullptr || find_sequence_area(); }

// Whether one store can hold an element of this size, and none need split it.
inline bool fits_a_store(std::int64_t bytes) {
  // std::has_single_bit would call a function, since not every processor can count bits.
  return bytes > 0 && bytes <= std::max(kWidestMove, 16) && (bytes & (bytes - 1)) == 0;
}

// The same for MPI_DOUBLE_INT and its like, whose store must leave out the gap behind them.
inline constexpr int kPairBytes = 12;
inline bool fits_a_masked_store(std::int64_t bytes) {
  return bytes == kPairBytes && kWidestMove >= 32;
}

// Stands for the size of elements that differ. Each must fit a store of kLargestMixed bytes, and
// lie at an offset that is a multiple of its size. guarded_block() does not take it.
inline constexpr std::int64_t kMixedElements = 0;
inline constexpr int kLargestMixed = 16;

// Where the bytes of a write are. They lie packed from `start`, or else as they will in the window.
struct Source {
  const std::byte* start = nullptr;
  bool is_packed = true;
};

// Both store only while the gate's word is `permit`, wanted or not. Otherwise they stop between two
// elements, which must fit a store, and return false. The Stage then says how far they came.
bool guarded_block(const wire::Gate& gate, std::uint64_t permit, std::byte* to,
                   const std::byte* from, std::int64_t length, std::int64_t element);
bool guarded_scatter(const wire::Gate& gate, std::uint64_t permit, std::byte* base,
                     std::span<const Run> runs, Source source, std::int64_t element);
// The same for a delegation, by its state and its Stage, in which each store is also confirmed.
bool guarded_unpack(wire::Delegation& asked, std::uint64_t permit, std::byte* base,
                    std::span<const Run> runs, const std::byte* packed);

}  // namespace tidelock::mpi::rma
