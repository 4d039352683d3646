// The file for output that mpiexec cannot take. A disk that fills up takes no room that was
// reserved beforehand, so the ranks' last words can still be written.
#pragma once

#include "base/fd.hpp"
#include "launch/plan/plan.hpp"

namespace tidelock::launch {

class Spool {
 public:
  // Text goes to whichever of `folders` takes it, the first by preference.
  explicit Spool(Strings folders) : folders_(std::move(folders)) {}
  ~Spool();
  Spool(const Spool&) = delete;
  Spool& operator=(const Spool&) = delete;

  // Sets up to `bytes` aside, in an unnamed file in one of the folders, if it can.
  void reserve(std::size_t bytes);
  std::size_t reserved_bytes() const { return reserved_bytes_; }

  // Before the first write. The reserve gets ".more" added.
  void set_name(std::string name) { name_ = std::move(name); }
  // From one thread at a time. Returns 0, or the errno for which the text was lost.
  int write(std::string_view text);
  // Likewise, for all that was written.
  int sync();

 private:
  int write_in_a_folder(std::string_view text);
  bool name_reserve();

  std::string name_;
  Strings folders_;  // the one in use is first
  Fd file_;
  Fd reserve_;
  std::string reserve_folder_;
  std::size_t reserved_bytes_ = 0;
  int sync_error_ = 0;
  bool uses_reserve_ = false;
};

}  // namespace tidelock::launch
