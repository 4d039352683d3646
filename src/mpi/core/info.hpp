// Info objects: keys and values, in the order in which they were first set.
#pragma once

#include <mpi.h>

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace tidelock::mpi {

class Info {
 public:
  using Entry = std::pair<std::string, std::string>;

  std::optional<std::string_view> get(std::string_view key) const;
  bool is_true(std::string_view key) const { return get(key) == "true"; }
  void set(std::string_view key, std::string_view value);
  bool erase(std::string_view key);
  const std::vector<Entry>& entries() const { return entries_; }

 private:
  std::vector<Entry> entries_;
};

// An info argument. MPI_INFO_NULL reads as empty; a bad handle throws.
const Info& info_of(MPI_Info handle);
// A new handle, which the program frees.
MPI_Info new_handle(Info info);

// Fills MPI_INFO_ENV.
void set_environment_info(Info info);

}  // namespace tidelock::mpi
