// Stores that happen only while this rank is inside a gate and unfenced, wherever it is stopped.
//
// Each is a restartable sequence: the check and the stores are one stretch of code that the kernel
// restarts from the check if the thread leaves its core.
#pragma once

#include "data/wide_copy.hpp"
#include "wire/gate.hpp"

namespace tidelock::mpi::rma {

// The thread's place for naming its sequence to the kernel.
struct SequenceArea;
[[gnu::tls_model("initial-exec")]] inline thread_local SequenceArea* sequence_area = nullptr;
bool find_sequence_area();

// Whether the calling thread can make them.
inline bool can_guard() { return sequence_area != nullptr || find_sequence_area(); }

// All store only while the gate's word is `permit`, wanted or not. Otherwise they stop part of the
// way, and return false.

// As tidelock::scatter, after giving the Stage this progress.
bool guarded_scatter(const wire::Gate& gate, std::uint64_t permit, wire::Stage::Progress progress,
                     std::byte* base, const Run& run, const std::byte* packed);

// Stores the word at the start of the Stage, at most once however it is interrupted.
bool guarded_word(const wire::Gate& gate, std::uint64_t permit, std::byte* to, std::int64_t length);

// Copies a piece that is one block, and ends steps only between its elements, whose size is a power
// of two up to 32. Each step goes from registers to the Stage and then to the
// window, so the source is read once and the Stage takes up almost no cache.
bool guarded_stream(const wire::Gate& gate, std::uint64_t permit, std::byte* to,
                    const std::byte* from, std::int64_t length, std::int64_t element);
inline constexpr std::int64_t kStreamStep = 512;
inline bool can_stream(std::int64_t length) { return length >= kStreamStep && kWidestMove >= 32; }

}  // namespace tidelock::mpi::rma
