// Decides when the pages of a window on a program's own memory move into the arena, where the
// engine can map them, and when they move back. docs/window-memory.md has the rules.
#pragma once

#include <cstdint>
#include <optional>

#include "base/ids.hpp"

namespace tidelock::mpi::memory {

// For a program that may start threads. Pages could not be moved back safely then: the kernel may
// be reading a file into one for another thread, or filing that thread's wait under it.
void forbid_adoption();

// Returns the arena offset of `base` if the memory is now in the arena. Call it before pin().
std::optional<std::uint64_t> adopt(const void* base, std::int64_t bytes);

// No page moves, either way, while the engine may touch it for some window.
void pin(ContextId window, const void* base, std::int64_t bytes);
// These give back the adopted pages that are no longer pinned.
void unpin(ContextId window, const void* base);
void unpin(ContextId window);
void unpin_all();

}  // namespace tidelock::mpi::memory
