// What the tests of MPI_Win_create share: arrays, windows on them, and where their pages are.
#pragma once

#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <fstream>
#include <optional>
#include <span>
#include <string>

#include "messaging/support.hpp"

namespace test {

using Words = std::span<std::uint64_t>;
inline constexpr std::size_t kPage = 4096;
inline constexpr std::size_t kPageWords = kPage / 8;

inline Words map_pages(std::size_t pages, int flags = MAP_PRIVATE | MAP_ANONYMOUS, int file = -1) {
  void* start = mmap(nullptr, pages * kPage, PROT_READ | PROT_WRITE, flags, file, 0);
  CHECK(start != MAP_FAILED);
  return {static_cast<std::uint64_t*>(start), pages * kPageWords};
}

// Where `place` lies in the arena, if its page is shared with the engine.
inline std::optional<std::uint64_t> arena_offset(const void* place) {
  const auto address = reinterpret_cast<std::uintptr_t>(place);
  const auto hex = [](const std::string& text) { return std::stoull(text, nullptr, 16); };
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (address >= hex(line.substr(line.find('-') + 1))) continue;
    const std::size_t shared = line.find("s ");
    if (shared > line.find(':') || line.find("memfd:tidelock") == std::string::npos) break;
    return hex(line.substr(shared + 2)) + address - hex(line);
  }
  return std::nullopt;
}

inline bool is_in_arena(const void* place) { return arena_offset(place).has_value(); }

inline int arena_file() {
  struct stat file {};
  for (int fd = 0; fd < 1024; ++fd) {
    std::array<char, 64> name{};
    if (readlink(("/proc/self/fd/" + std::to_string(fd)).c_str(), name.data(), 63) > 0 &&
        std::string_view(name.data()).starts_with("/memfd:tidelock") && fstat(fd, &file) == 0 &&
        file.st_size > std::int64_t{1} << 40) {
      return fd;
    }
  }
  CHECK(false);
}

inline MPI_Win create(Words words) {
  MPI_Win win;
  CHECK_MPI(MPI_Win_create(words.data(), words.size_bytes(), 8, MPI_INFO_NULL, world, &win));
  return win;
}

inline void fill(Words words, std::uint64_t seed) {
  for (std::size_t i = 0; i < words.size(); ++i) words[i] = seed << 32 | i;
}

inline bool holds(Words words, std::uint64_t seed) {
  for (std::size_t i = 0; i < words.size(); ++i) {
    if (words[i] != (seed << 32 | i)) return false;
  }
  return true;
}

// Shows that stores reach the other rank's gets, and its puts reach loads. Leaves `seed` there.
inline void exchange(MPI_Win win, Words words, std::uint64_t seed) {
  const int other = 1 - me;
  const int count = static_cast<int>(words.size());
  std::vector<std::uint64_t> buffer(count);
  fill(words, seed + 1000);
  CHECK_MPI(MPI_Barrier(world));
  CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, other, 0, win));
  CHECK_MPI(MPI_Get(buffer.data(), count, MPI_UINT64_T, other, 0, count, MPI_UINT64_T, win));
  CHECK_MPI(MPI_Win_unlock(other, win));
  CHECK(holds(buffer, seed + 1000));
  fill(buffer, seed);
  CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, other, 0, win));
  CHECK_MPI(MPI_Put(buffer.data(), count, MPI_UINT64_T, other, 0, count, MPI_UINT64_T, win));
  CHECK_MPI(MPI_Win_unlock(other, win));
  CHECK_MPI(MPI_Barrier(world));
  CHECK(holds(words, seed));
}

// A window's whole life. The contents must survive both ends of it.
inline void live_through(Words words) {
  fill(words, 1);
  MPI_Win win = create(words);
  CHECK(holds(words, 1));
  CHECK(!is_in_arena(&words[words.size() / 2]));
  exchange(win, words, 2);
  CHECK_MPI(MPI_Win_free(&win));
  CHECK(holds(words, 2));
}

}  // namespace test
