// Converts arguments between Fortran's conventions and C's. The classes live for the length of one
// call, and write results back when they are destroyed.
#pragma once

#include <mpi.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "mpi/core/integer_attributes.hpp"

// The variables that Fortran passes in place of C's special addresses.
extern "C" {
// Those of mpif.h.
extern struct Markers {
  int buffers[3];  // MPI_BOTTOM, MPI_IN_PLACE and MPI_BUFFER_AUTOMATIC, which C numbers 0 to 2
  int unweighted;
  int weights_empty;
  int errcodes_ignore;
} tidelock_markers_;
extern MPI_Status tidelock_no_status_, tidelock_no_statuses_;  // also the mpi module's
// Those of the modules.
extern int tidelock_bottom, tidelock_in_place, tidelock_buffer_automatic;
extern int tidelock_unweighted, tidelock_weights_empty;
extern MPI_Status tidelock_ignored_status, tidelock_ignored_statuses;  // of earlier releases
extern MPI_Status tidelock_no_f08_status, tidelock_no_f08_statuses;
int* tidelock_errcodes_ignore();
}

namespace tidelock::fortran {

// mpi_f08 lets a program leave `ierror` out.
inline void finish(int* ierror, int code) {
  if (ierror != nullptr) *ierror = code;
}

// Handles and attributes are integers in disguise.
template <class C>
C to_c(std::intptr_t value) {
  return reinterpret_cast<C>(value);
}

template <class C>
int to_fortran(C value) {
  const auto wide = reinterpret_cast<std::intptr_t>(value);
  return std::in_range<int>(wide) ? static_cast<int>(wide) : MPI_UNDEFINED;
}

inline void* attribute(MPI_Aint value) { return to_c<void*>(value); }

inline void* buffer_address(void* buffer) {
  if (buffer == &tidelock_in_place) return MPI_IN_PLACE;
  if (buffer == &tidelock_bottom) return MPI_BOTTOM;
  if (buffer == &tidelock_buffer_automatic) return MPI_BUFFER_AUTOMATIC;
  const std::uintptr_t offset = reinterpret_cast<std::uintptr_t>(buffer) -
                                reinterpret_cast<std::uintptr_t>(tidelock_markers_.buffers);
  const bool marker = offset < sizeof tidelock_markers_.buffers;
  return marker ? to_c<void*>(static_cast<std::intptr_t>(offset / sizeof(int))) : buffer;
}

inline MPI_Status* statuses(int* integers) {
  auto* status = reinterpret_cast<MPI_Status*>(integers);
  const bool ignored = status == &tidelock_no_status_ || status == &tidelock_no_statuses_ ||
                       status == &tidelock_ignored_status || status == &tidelock_ignored_statuses ||
                       status == &tidelock_no_f08_status || status == &tidelock_no_f08_statuses;
  return ignored ? MPI_STATUS_IGNORE : status;
}

inline int* weight_array(int* weights) {
  if (weights == &tidelock_markers_.unweighted || weights == &tidelock_unweighted)
    return MPI_UNWEIGHTED;
  const bool empty =
      weights == &tidelock_markers_.weights_empty || weights == &tidelock_weights_empty;
  return empty ? MPI_WEIGHTS_EMPTY : weights;
}

inline int* errcode_array(int* codes) {
  const bool ignored =
      codes == &tidelock_markers_.errcodes_ignore || codes == tidelock_errcodes_ignore();
  return ignored ? MPI_ERRCODES_IGNORE : codes;
}

// An output that is an INTEGER in Fortran and 64 bits wide in C.
template <class C>
class Converted {
 public:
  explicit Converted(int* integer) : integer_(integer), value_(to_c<C>(*integer)) {}
  ~Converted() {
    if (*integer_ != to_fortran(value_)) *integer_ = to_fortran(value_);  // it may be a constant
  }
  C* get() { return &value_; }

 private:
  int* integer_;
  C value_;
};

// An array of the same. It is an input if `C` is const.
template <class C>
class ConvertedArray {
  using Element = std::remove_const_t<C>;

 public:
  [[gnu::noinline]] ConvertedArray(int* integers, MPI_Count length)
      : integers_(integers), values_(static_cast<std::size_t>(std::max<MPI_Count>(length, 0))) {
    std::transform(integers, integers + values_.size(), values_.begin(), to_c<Element>);
  }
  [[gnu::noinline]] ~ConvertedArray() {
    if constexpr (!std::is_const_v<C>) {
      std::transform(values_.begin(), values_.end(), integers_, to_fortran<Element>);
    }
  }
  C* get() { return values_.data(); }

 private:
  int* integers_;
  boost::container::small_vector<Element, 32> values_;
};

// Positions in an array of requests, which Fortran counts from 1.
class Indices {
 public:
  explicit Indices(int* index) : indices_(index) { *index = MPI_UNDEFINED; }
  Indices(int* indices, int* count) : indices_(indices), count_(count) { *count = MPI_UNDEFINED; }
  ~Indices() {
    const int count = count_ != nullptr ? *count_ : static_cast<int>(*indices_ >= 0);
    for (int i = 0; i < count; ++i) ++indices_[i];
  }
  int* get() { return indices_; }

 private:
  int* indices_;
  int* count_ = nullptr;
};

// The address of a detached buffer, which only mpi_f08 gives back.
class Unwanted {
 public:
  void* get() { return static_cast<void*>(&address_); }

 private:
  void* address_ = nullptr;
};

// A string argument, without the blanks that pad it.
class Text {
 public:
  Text(const char* characters, std::size_t length);
  const char* get() const { return text_.c_str(); }
  // Without its leading blanks too.
  const char* unindented() const;

 private:
  std::string text_;
};

// `count` strings that lie `stride` strings apart, without blanks at either end, and then a null.
class Texts {
 public:
  Texts(const char* characters, std::size_t length, int count, int stride = 1);
  char** get();

 private:
  std::vector<std::string> texts_;
  std::vector<char*> pointers_;
};

// The arguments of `count` commands, one to a row.
class TextLists {
 public:
  TextLists(const char* characters, std::size_t length, int count);
  char*** get();

 private:
  std::vector<Texts> rows_;
  std::vector<char**> pointers_;
};

// A string result of up to `capacity` characters, to be cut or padded to the variable's length.
class TextResult {
 public:
  TextResult(char* characters, std::size_t length, int capacity);
  ~TextResult();
  char* get() { return text_.data(); }

 private:
  char* characters_;
  std::size_t length_;
  std::string text_;
};

// The lengths of the datatype arrays of the all-to-all calls. They are 0 where the call will fail.
int peers(const int* comm);
int peers_unless_in_place(const int* comm, void* sendbuf);
int indegree(const int* comm);
int outdegree(const int* comm);
// The lengths of the spawning calls' arrays, which are 0 everywhere but at the root.
int at_root(const int* count, const int* root, const int* comm);
int before_blank(const char* characters, std::size_t length, const int* root, const int* comm);

}  // namespace tidelock::fortran
