// Strings that cross the C interface.
#pragma once

#include <mpi.h>

#include <cstring>
#include <string>
#include <string_view>

namespace tidelock::mpi {

// Copies as much of `text` as fits, with a terminator. Returns the length copied.
inline int copy_string(std::string_view text, char* out, std::size_t capacity) {
  const std::size_t length = text.copy(out, capacity - 1);
  out[length] = '\0';
  return static_cast<int>(length);
}

// What MPI_*_set_name keeps of its argument.
inline std::string object_name(const char* name) {
  std::string kept(name, strnlen(name, MPI_MAX_OBJECT_NAME - 1));
  kept.erase(kept.find_last_not_of(' ') + 1);
  return kept;
}

}  // namespace tidelock::mpi
