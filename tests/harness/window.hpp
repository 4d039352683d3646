// A window of any flavour, with short forms of the calls that fault tests make all the time.
#pragma once

#include <mpi-ext.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <deque>
#include <vector>

#include "harness/program.hpp"

namespace test {

using Cell = std::int64_t;
inline constexpr MPI_Aint kCell = sizeof(Cell);

struct Range {
  MPI_Aint offset = 0;
  MPI_Aint length = 0;
  int flags = 0;
  bool operator==(const Range&) const = default;
};
using Ranges = std::vector<Range>;

struct Report {
  int origin = 0;
  int cause = 0;
  Ranges ranges;
};

inline std::string describe(const Ranges& ranges) {
  std::string text = "[";
  for (const Range& range : ranges) {
    text += " " + std::to_string(range.offset) + "+" + std::to_string(range.length);
    if (range.flags != 0) text += "/" + std::to_string(range.flags);
  }
  return text + " ]";
}

// Consumes a group, and returns its members as ranks of MPI_COMM_WORLD.
inline std::vector<int> world_ranks_of(MPI_Group group) {
  MPI_Group world = MPI_GROUP_NULL;
  int size = 0;
  CHECK_MPI(MPI_Comm_group(MPI_COMM_WORLD, &world));
  CHECK_MPI(MPI_Group_size(group, &size));
  std::vector<int> members(size);
  for (int i = 0; i < size; ++i) {
    CHECK_MPI(MPI_Group_translate_ranks(group, 1, &i, world, &members[i]));
  }
  if (group != MPI_GROUP_EMPTY) MPI_Group_free(&group);
  MPI_Group_free(&world);
  return members;
}

inline MPI_Group group_of(int rank) {
  MPI_Group world = MPI_GROUP_NULL;
  MPI_Group one = MPI_GROUP_NULL;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, 1, &rank, &one);
  MPI_Group_free(&world);
  return one;
}

inline constexpr const char* kAssertions[] = {"mpix_assert_no_outside_news",
                                              "mpix_assert_independent_epochs"};

inline int set_hint(MPI_Win win, const char* key, const char* value) {
  MPI_Info info = MPI_INFO_NULL;
  MPI_Info_create(&info);
  MPI_Info_set(info, key, value);
  const int error = MPI_Win_set_info(win, info);
  MPI_Info_free(&info);
  return error;
}

// Starts zeroed, and returns errors. Methods that return int return an MPI error class.
class Window {
 public:
  // The flavours are allocate, malloc, alloc_mem, dynamic and shared; and untouched, which is
  // allocated and not zeroed; and "mirrored NAME".
  explicit Window(MPI_Aint size = 4096, std::string flavour = option("window", "allocate"),
                  MPI_Comm comm = MPI_COMM_WORLD)
      : bytes(size), flavour_(std::move(flavour)) {
    create(comm);
    if (number("asserts", 0) != 0) {
      for (const char* key : kAssertions) CHECK_MPI(set_hint(win, key, "true"));
    }
    if (option("errors", "return") == "return") MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    if (flavour_ == "allocate" || flavour_ == "shared" || flavour_ == "alloc_mem") {
      std::fill_n(base, bytes, 0);
    }
    CHECK_MPI(MPI_Barrier(comm));
  }
  ~Window() {
    CHECK_MPI(MPI_Win_free(&win));
    CHECK(win == MPI_WIN_NULL);
    if (flavour_ == "alloc_mem") CHECK_MPI(MPI_Free_mem(base));
  }
  Window(const Window&) = delete;
  Window& operator=(const Window&) = delete;

  // The displacement of a byte.
  MPI_Aint at(int target, MPI_Aint offset) const {
    return addresses_.empty() ? offset : addresses_[target] + offset;
  }

  int lock(int target, int type = MPI_LOCK_EXCLUSIVE, int mode = 0) const {
    return error_class_of(MPI_Win_lock(type, target, mode, win));
  }
  int flush(int target) const { return error_class_of(MPI_Win_flush(target, win)); }
  int unlock(int target) const { return error_class_of(MPI_Win_unlock(target, win)); }
  // Returns only once the lock has been granted.
  void hold(int target, int type = MPI_LOCK_EXCLUSIVE) const {
    CHECK_MPI(lock(target, type));
    CHECK_MPI(flush(target));
  }

  int put(int target, int cell, Cell value) {
    return error_class_of(MPI_Put(keep(value), 1, MPI_INT64_T, target, at(target, cell * kCell), 1,
                                  MPI_INT64_T, win));
  }
  int add(int target, int cell, Cell value) {
    return error_class_of(MPI_Accumulate(keep(value), 1, MPI_INT64_T, target,
                                         at(target, cell * kCell), 1, MPI_INT64_T, MPI_SUM, win));
  }
  int get(int target, int cell, Cell* value) const {
    return error_class_of(
        MPI_Get(value, 1, MPI_INT64_T, target, at(target, cell * kCell), 1, MPI_INT64_T, win));
  }
  Cell read(int target, int cell) const {
    Cell value = -1;
    CHECK_MPI(get(target, cell, &value));
    CHECK_MPI(flush(target));
    return value;
  }
  // Runs `operations` in an epoch of their own, and returns the first error of lock and unlock.
  template <class Operations>
  int epoch(int target, Operations operations, int type = MPI_LOCK_EXCLUSIVE) {
    if (const int error = lock(target, type)) return error;
    operations();
    return unlock(target);
  }
  int write_epoch(int target, int cell, Cell value) {
    return epoch(target, [&] { put(target, cell, value); });
  }
  int read_epoch(int target, int cell, Cell* value) {
    const auto read = [&] { get(target, cell, value); };
    return epoch(target, read, MPI_LOCK_SHARED);
  }

  // This rank's own memory, with no MPI call.
  Cell peek(int cell) const { return reinterpret_cast<const volatile Cell*>(base)[cell]; }

  int try_reports(int target, std::vector<Report>* found) const {
    int count = -1;
    if (const int error = MPIX_Win_reclaim_count(win, target, &count)) return error_class_of(error);
    found->clear();
    for (int index = 0; index < count; ++index) found->push_back(report(target, index));
    return MPI_SUCCESS;
  }
  std::vector<Report> reports(int target) const {
    std::vector<Report> found;
    CHECK_MPI(try_reports(target, &found));
    return found;
  }
  int target_error(int target) const {
    int error = -1;
    CHECK_MPI(MPIX_Win_target_error(win, target, &error));
    return error;
  }
  std::vector<int> failed() const {
    MPI_Group group = MPI_GROUP_NULL;
    CHECK_MPI(MPIX_Win_get_failed(win, &group));
    return world_ranks_of(group);
  }

  MPI_Win win = MPI_WIN_NULL;
  unsigned char* base = nullptr;
  const MPI_Aint bytes;

 private:
  void create(MPI_Comm comm) {
    if (flavour_ == "allocate" || flavour_ == "untouched") {
      CHECK_MPI(MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, comm, &base, &win));
    } else if (flavour_.starts_with("mirrored ")) {
      CHECK_MPI(MPIX_Win_open(strchr(flavour_.c_str(), ' ') + 1, bytes, 1, MPI_INFO_NULL, &win));
    } else if (flavour_ == "shared") {
      CHECK_MPI(MPI_Win_allocate_shared(bytes, 1, MPI_INFO_NULL, comm, &base, &win));
    } else if (flavour_ == "alloc_mem") {
      CHECK_MPI(MPI_Alloc_mem(bytes, MPI_INFO_NULL, &base));
      CHECK_MPI(MPI_Win_create(base, bytes, 1, MPI_INFO_NULL, comm, &win));
    } else {
      heap_.resize(bytes);
      base = heap_.data();
      if (flavour_ == "dynamic") return attach(comm);
      CHECK(flavour_ == "malloc");
      CHECK_MPI(MPI_Win_create(base, bytes, 1, MPI_INFO_NULL, comm, &win));
    }
  }

  void attach(MPI_Comm comm) {
    int size = 0;
    MPI_Aint address = 0;
    MPI_Comm_size(comm, &size);
    addresses_.resize(size);
    CHECK_MPI(MPI_Win_create_dynamic(MPI_INFO_NULL, comm, &win));
    CHECK_MPI(MPI_Win_attach(win, base, bytes));
    MPI_Get_address(base, &address);
    CHECK_MPI(MPI_Allgather(&address, 1, MPI_AINT, addresses_.data(), 1, MPI_AINT, comm));
  }

  Report report(int target, int index) const {
    Report found;
    MPI_Count count = -1;
    CHECK_MPI(MPIX_Win_reclaim_info(win, target, index, &found.origin, &found.cause, &count));
    std::vector<MPI_Aint> offsets(count + 1);
    std::vector<MPI_Aint> lengths(count + 1);
    std::vector<int> flags(count + 1);
    CHECK_MPI(MPIX_Win_reclaim_ranges(win, target, index, count, offsets.data(), lengths.data(),
                                      flags.data()));
    for (MPI_Count i = 0; i < count; ++i) {
      found.ranges.push_back({offsets[i] - at(target, 0), lengths[i], flags[i]});
    }
    return found;
  }

  // An origin buffer must outlive its call. No test has this many short forms in flight.
  const Cell* keep(Cell value) {
    if (kept_.size() == 4096) kept_.pop_front();
    return &kept_.emplace_back(value);
  }

  const std::string flavour_;
  std::vector<unsigned char> heap_;
  std::vector<MPI_Aint> addresses_;
  std::deque<Cell> kept_;
};

}  // namespace test
