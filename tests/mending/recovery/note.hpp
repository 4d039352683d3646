// A small checkpoint that one rank takes alone.
#pragma once

#include <string>

#include "recovery/survivors.hpp"

#ifdef TIDELOCK

namespace ensemble {

template <class T>
class Note {
 public:
  Note() {
    succeeded(MPI_Win_allocate(sizeof(T), 1, MPI_INFO_NULL, MPI_COMM_SELF, &value_, &win_));
    MPI_Win_set_errhandler(win_, MPI_ERRORS_RETURN);
  }
  ~Note() { MPI_Win_free(&win_); }
  Note(const Note&) = delete;
  Note& operator=(const Note&) = delete;

  // MPI_SUCCESS, MPIX_ERR_NO_CHECKPOINT, or MPI_ERR_SIZE if the name holds something else.
  int restore(const std::string& name) {
    MPI_Count step = 0;
    const int error = MPIX_Win_restore(win_, name.c_str(), &step);
    if (error != MPIX_ERR_NO_CHECKPOINT && error != MPI_ERR_SIZE) succeeded(error);
    return error;
  }
  const T& value() const { return *value_; }

  void begin_save(const std::string& name, const T& value, int step) {
    await_save();
    *value_ = value;
    succeeded(MPIX_Win_icheckpoint(win_, name.c_str(), step, &saving_));
  }
  void await_save() { succeeded(MPI_Wait(&saving_, MPI_STATUS_IGNORE)); }
  bool is_saving() {
    int is_over = 0;
    succeeded(MPI_Test(&saving_, &is_over, MPI_STATUS_IGNORE));
    return !is_over;
  }

 private:
  T* value_ = nullptr;
  MPI_Win win_ = MPI_WIN_NULL;
  MPI_Request saving_ = MPI_REQUEST_NULL;
};

}  // namespace ensemble

#endif
