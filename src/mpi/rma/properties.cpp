// What a program can ask of a window, or set on it, without communication.
#include "mpi/binding/api.hpp"
#include "mpi/core/strings.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::mpi::rma {
namespace {

// Saves a round trip in most exclusive epochs between machines. It is off by default because news
// that comes through a file could then overtake a write. See journal/round-trips.md.
constexpr std::string_view kNoOutsideNews = "mpix_assert_no_outside_news";
// Lets the epochs on several targets share their round trips. It is off by default because a
// program may rely on the order of its locks. See the same entry.
constexpr std::string_view kIndependentEpochs = "mpix_assert_independent_epochs";
// Lets the answer to a begun unlock ride on a later packet. It is off by default because a program
// that waits for that answer at once could wait for 40 ms. See journal/late-unlocks.md.
constexpr std::string_view kLateUnlocks = "mpix_late_unlocks";

void check_boolean(const Info& hints, std::string_view key) {
  const std::string_view value = hints.get(key).value_or("false");
  if (value != "true" && value != "false") {
    throw Error(MPI_ERR_INFO_VALUE, "{} must be true or false, not '{}'", key, value);
  }
}

}  // namespace

void adopt_hints(Window& window, const Info& hints) {
  check_boolean(hints, kNoOutsideNews);
  check_boolean(hints, kIndependentEpochs);
  check_boolean(hints, kLateUnlocks);
  static constexpr std::pair<std::string_view, std::string_view> kDefaults[] = {
      {"no_locks", "false"},
      {"accumulate_ordering", "rar,raw,war,waw"},
      {"accumulate_ops", "same_op_no_op"},
      {"mpi_accumulate_granularity", "0"},
      {"same_size", "false"},
      {"same_disp_unit", "false"},
      {"alloc_shared_noncontig", "false"},
      {kNoOutsideNews, "false"},
      {kIndependentEpochs, "false"},
      {kLateUnlocks, "false"}};
  for (const auto& [key, initial] : kDefaults) {
    const std::string value(hints.get(key).value_or(window.hints.get(key).value_or(initial)));
    window.hints.set(key, value);
  }
  window.has_independent_epochs = window.hints.is_true(kIndependentEpochs);
  if (!port::channel.page->pacing.takes_late_unlocks) window.hints.set(kLateUnlocks, "false");
  window.has_late_unlocks = window.hints.is_true(kLateUnlocks);
  window.has_no_outside_news = window.hints.is_true(kNoOutsideNews);
  for (auto& [target, access] : window.accesses)
    access.set_outside_news(!window.has_no_outside_news);
}

}  // namespace tidelock::mpi::rma

namespace tidelock::api {

using mpi::rma::Segment;
using mpi::rma::Window;
using mpi::rma::windows;

void Win_shared_query(MPI_Win win, int rank, MPI_Aint* size, MPI_Aint* disp_unit, void* baseptr) {
  Window& window = windows.get(win);
  if (window.flavor == MPI_WIN_FLAVOR_DYNAMIC) {
    throw mpi::Error(MPI_ERR_RMA_FLAVOR, "a dynamic window has no memory to share");
  }
  if (rank != MPI_PROC_NULL) window.access(rank);
  const auto give = [&](void* base, std::int64_t bytes, std::int64_t unit) {
    *static_cast<void**>(baseptr) = base;
    *size = bytes;
    *disp_unit = unit;
  };
  if (!window.block || window.flavor != MPI_WIN_FLAVOR_SHARED) {
    // Stores to another rank's memory could not be fenced, so only one's own is on offer.
    const bool own = !window.mirror && window.comm->rank() == (rank == MPI_PROC_NULL ? 0 : rank);
    return own ? give(window.base, window.size, window.unit) : give(nullptr, 0, window.unit);
  }
  const auto first_used = std::ranges::find_if(window.segments, &Segment::size);
  const Segment& segment = rank != MPI_PROC_NULL                 ? window.segments[rank]
                           : first_used != window.segments.end() ? *first_used
                                                                 : window.segments[0];
  // Programs find the start of contiguous memory from an empty first segment, so that has a place.
  const bool nowhere = segment.size == 0 && window.hints.is_true("alloc_shared_noncontig");
  give(nowhere ? nullptr : byte_at(window.block->data(), segment.offset), segment.size,
       segment.unit);
}

void Win_get_group(MPI_Win win, MPI_Group* group) {
  *group = mpi::new_handle(windows.get(win).comm->group);
}

void Win_set_info(MPI_Win win, MPI_Info info) { adopt_hints(windows.get(win), mpi::info_of(info)); }

void Win_get_info(MPI_Win win, MPI_Info* info_used) {
  *info_used = mpi::new_handle(windows.get(win).hints);
}

void Win_set_name(MPI_Win win, const char* win_name) {
  windows.get(win).name = mpi::object_name(win_name);
}

void Win_get_name(MPI_Win win, char* win_name, int* resultlen) {
  const std::string name = win == MPI_WIN_NULL ? "MPI_WIN_NULL" : windows.get(win).name;
  *resultlen = mpi::copy_string(name, win_name, MPI_MAX_OBJECT_NAME);
}

void Win_set_attr(MPI_Win win, int win_keyval, void* attribute_val) {
  windows.get(win).attributes.set(win, win_keyval, attribute_val);
}

void Win_get_attr(MPI_Win win, int win_keyval, void* attribute_val, int* flag) {
  Window& window = windows.get(win);
  const auto give = [&](void* value) {
    *static_cast<void**>(attribute_val) = value;
    *flag = 1;
  };
  switch (win_keyval) {
    case MPI_WIN_BASE:
      return give(window.base);
    case MPI_WIN_SIZE:
      return give(&window.size);
    case MPI_WIN_DISP_UNIT:
      return give(&window.unit);
    case MPI_WIN_CREATE_FLAVOR:
      return give(&window.flavor);
    case MPI_WIN_MODEL:
      return give(&window.model);
    default:
      return window.attributes.get(win, win_keyval, attribute_val, flag);
  }
}

void Win_delete_attr(MPI_Win win, int win_keyval) {
  windows.get(win).attributes.erase(win, win_keyval);
}

void Win_set_errhandler(MPI_Win win, MPI_Errhandler errhandler) {
  windows.get(win).errhandler.set(win, errhandler);
}

void Win_get_errhandler(MPI_Win win, MPI_Errhandler* errhandler) {
  *errhandler = windows.get(win).errhandler.get();
}

void Win_call_errhandler(MPI_Win win, int errorcode) {
  windows.get(win);
  mpi::throw_for_program(errorcode);
}

}  // namespace tidelock::api
