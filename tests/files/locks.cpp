// How windows' locks and the file's own order the calls, on four ranks.
#include <fcntl.h>
#include <sys/syscall.h>

#include <filesystem>
#include <functional>
#include <thread>
#include <utility>

#include "files/support.hpp"

using namespace test;
namespace fs = std::filesystem;

namespace {

constexpr int kBytes = 1024;
bool next_change_is_late = false;
bool next_deletion_fails = false;
std::function<void()> before_write;

// Stands in for a pause between the library's last check and its system call.
void be_late() {
  if (!std::exchange(next_change_is_late, false)) return;
  const std::ofstream cue("late");
  usleep(100000);
}

void await_lateness() {
  while (!fs::remove("late")) usleep(1000);
}

MPI_File open_on(MPI_Comm comm, const char* name) {
  MPI_File file = MPI_FILE_NULL;
  CHECK_MPI(MPI_File_open(comm, name, kNew, MPI_INFO_NULL, &file));
  return file;
}

MPI_Comm pair_of_ranks() {
  MPI_Comm pair = MPI_COMM_NULL;
  CHECK_MPI(MPI_Comm_split(world, me / 2, me, &pair));
  return pair;
}

MPI_Win new_window() {
  MPI_Win win = MPI_WIN_NULL;
  void* base = nullptr;
  CHECK_MPI(MPI_Win_allocate(8, 1, MPI_INFO_NULL, world, &base, &win));
  CHECK_MPI(MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN));
  return win;
}

const Data kOld(kBytes, 1);
const Data kFresh(kBytes, 2);

int write_alone(MPI_File file, const Data& data) {
  return MPI_File_write_at(file, 0, data.data(), kBytes, MPI_BYTE, MPI_STATUS_IGNORE);
}

// Collective. Rank 0 merges the blocks.
int write_blocks(MPI_File file) {
  deal(file, 16);
  return MPI_File_write_all(file, kOld.data(), kBytes / 4, MPI_BYTE, MPI_STATUS_IGNORE);
}

void stop_merging(MPI_File file) {
  MPI_Info unmerged = MPI_INFO_NULL;
  CHECK_MPI(MPI_Info_create(&unmerged));
  CHECK_MPI(MPI_Info_set(unmerged, "collective_buffering", "false"));
  CHECK_MPI(MPI_File_set_info(file, unmerged));
  CHECK_MPI(MPI_Info_free(&unmerged));
}

int write_own_blocks(MPI_File file) {
  stop_merging(file);
  return write_blocks(file);
}

int write_in_order(MPI_File file) {
  return MPI_File_write_ordered(file, kOld.data(), kBytes / 2, MPI_BYTE, MPI_STATUS_IGNORE);
}

int write_nonblocking(MPI_File file) {
  MPI_Request request = MPI_REQUEST_NULL;
  CHECK_MPI(MPI_File_iwrite_all(file, kOld.data(), me * kBytes, MPI_BYTE, &request));
  return MPI_Wait(&request, MPI_STATUS_IGNORE);
}

int cut_short(MPI_File file) { return MPI_File_set_size(file, 1); }

// Ranks 0 and 1 make the call, in which `late` is slow. Ranks 1 and 2 hold a lock each, and so
// stand for an old holder and the next.
void overtake(int late, const std::function<int(MPI_File)>& call) {
  MPI_Win win = new_window();
  MPI_Comm pair = pair_of_ranks();
  MPI_File file = me < 2 ? open_on(pair, "record") : MPI_FILE_NULL;
  CHECK_MPI(MPI_Barrier(world));
  if (me == 1 || me == 2) CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 3 - me, 0, win));
  next_change_is_late = me == late;
  if (me < 2) CHECK_MPI(call(file));
  CHECK(!next_change_is_late);
  if (me == 2) {
    await_lateness();
    file = open_on(MPI_COMM_SELF, "record");
    CHECK_MPI(write_alone(file, kFresh));
  }
  if (me == 1 || me == 2) CHECK_MPI(MPI_Win_unlock(3 - me, win));
  if (me < 3) CHECK_MPI(MPI_File_close(&file));
  CHECK_MPI(MPI_Win_free(&win));
  const Data found = contents("record");
  CHECK(found.size() == kBytes && found[16] == 2 && found[kBytes / 2 + 16] == 2);
  CHECK_MPI(MPI_Barrier(world));
}

CASE(a_late_change_comes_before_the_next_holders) {
  overtake(1, [](MPI_File file) { return me == 1 ? write_alone(file, kOld) : MPI_SUCCESS; });
  overtake(0, write_blocks);
  overtake(1, write_own_blocks);
  overtake(1, write_nonblocking);
  overtake(0, cut_short);
  overtake(1, [](MPI_File) { return me == 1 ? MPI_File_delete("record", MPI_INFO_NULL) : 0; });
}

CASE(a_late_write_comes_before_the_next_readers) {
  MPI_Win win = new_window();
  MPI_File file = open_file("read");
  CHECK_MPI(MPI_Win_lock(me == 0 ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED, me, 0, win));
  next_change_is_late = me == 0;
  if (me == 0) CHECK_MPI(write_alone(file, kOld));
  if (me == 1) {
    Data found(kBytes);
    await_lateness();
    CHECK_MPI(MPI_File_read(file, found.data(), kBytes, MPI_BYTE, MPI_STATUS_IGNORE));
    CHECK(found == kOld);
  }
  CHECK_MPI(MPI_Win_unlock(me, win));
  CHECK_MPI(MPI_File_close(&file));
  CHECK_MPI(MPI_Win_free(&win));
}

// Rank 0 is late with `change` under an exclusive lock, and rank 1 follows under a shared one.
// On one window those would take turns. Returns what the file then holds.
Data follow(const std::function<int(MPI_File)>& change, const std::function<int(MPI_File)>& next) {
  MPI_Win windows[] = {new_window(), new_window()};
  MPI_Win win = windows[me == 0 ? 0 : 1];
  MPI_File file = me < 2 ? open_on(MPI_COMM_SELF, "followed") : MPI_FILE_NULL;
  CHECK_MPI(MPI_Barrier(world));
  CHECK_MPI(me == 0 ? MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win) : MPI_Win_lock_all(0, win));
  next_change_is_late = me == 0;
  if (me == 0) CHECK_MPI(change(file));
  if (me == 1) {
    await_lateness();
    CHECK_MPI(next(file));
  }
  CHECK_MPI(me == 0 ? MPI_Win_unlock(0, win) : MPI_Win_unlock_all(win));
  if (me < 2) CHECK_MPI(MPI_File_close(&file));
  for (MPI_Win& each : windows) CHECK_MPI(MPI_Win_free(&each));
  return contents("followed");
}

CASE(a_late_change_comes_before_a_shared_holders) {
  const auto write_old = [](MPI_File file) { return write_alone(file, kOld); };
  const auto write_fresh = [](MPI_File file) { return write_alone(file, kFresh); };
  const auto remove = [](MPI_File) { return MPI_File_delete("followed", MPI_INFO_NULL); };
  const auto write_anew = [](MPI_File) {
    MPI_File file = open_on(MPI_COMM_SELF, "followed");
    CHECK_MPI(write_alone(file, kFresh));
    return MPI_File_close(&file);
  };
  CHECK(follow(write_old, write_fresh) == kFresh);
  CHECK(follow(write_old, cut_short).size() == 1);
  CHECK(follow(remove, write_anew) == kFresh);
}

CASE(an_open_under_a_windows_lock_keeps_the_programs_lock) {
  MPI_Win win = new_window();
  const std::string name = "kept" + std::to_string(me);
  const int fd = open(name.c_str(), O_CREAT | O_RDWR, 0600);
  for (const int kind : {MPI_LOCK_SHARED, MPI_LOCK_EXCLUSIVE}) {
    CHECK(lockf(fd, F_LOCK, 1) == 0);
    CHECK_MPI(MPI_Win_lock(kind, me, 0, win));
    MPI_File file = open_on(MPI_COMM_SELF, name.c_str());
    struct flock lock {};
    lock.l_type = F_WRLCK;
    CHECK(fcntl(fd, F_OFD_GETLK, &lock) == 0 && lock.l_type == F_WRLCK);
    CHECK_MPI(MPI_Win_unlock(me, win));
    CHECK_MPI(MPI_File_close(&file));
  }
  close(fd);
  CHECK_MPI(MPI_Win_free(&win));
}

// Rank 1 holds a lock, and its window is revoked while it waits in the call for rank 0.
CASE(a_lock_that_fails_within_a_call_stops_it) {
  MPI_Comm pair = pair_of_ranks();
  for (const auto call : {write_blocks, write_in_order, cut_short}) {
    MPI_Win win = new_window();
    MPI_File file = open_on(pair, me < 2 ? "stopped" : "unused");
    if (me == 1) {
      CHECK_MPI(write_alone(file, kFresh));
      CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win));
      tell(0);
    } else if (me == 0) {
      hear(1);
      usleep(50000);
      CHECK_MPI(MPIX_Win_revoke(win));
    }
    if (me < 2) CHECK_CLASS(call(file), MPIX_ERR_REVOKED);
    if (me == 1) {
      CHECK_CLASS(MPI_Win_unlock(0, win), MPIX_ERR_REVOKED);
      const Data found = contents("stopped");
      CHECK(found.size() == kBytes && found[16 + (call == write_blocks ? 0 : kBytes / 2)] == 2);
    }
    CHECK_MPI(MPI_File_close(&file));
    CHECK_MPI(MPI_Win_free(&win));
  }
}

CASE(the_programs_own_file_lock_keeps_no_holder_waiting) {
  MPI_Win win = new_window();
  MPI_File file = open_file("locked");
  const int fd = open("locked", O_RDWR | O_CLOEXEC);
  if (me == 0) CHECK_EQ(lockf(fd, F_LOCK, 1 << 20), 0);
  CHECK_MPI(MPI_Barrier(world));
  CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win));
  CHECK_MPI(write_alone(file, kOld));
  CHECK_EQ(size_of(file), kBytes);
  CHECK_MPI(MPI_Win_unlock(0, win));
  CHECK_MPI(MPI_Win_free(&win));
  close(fd);
  CHECK_MPI(MPI_File_close(&file));
}

CASE(a_renamed_file_keeps_the_programs_lock) {
  MPI_Win win = new_window();
  const std::string name = "renamed" + std::to_string(me);
  const int fd = open(name.c_str(), O_CREAT | O_RDWR, 0600);
  CHECK_EQ(lockf(fd, F_LOCK, 1), 0);
  CHECK_MPI(MPI_Win_lock_all(0, win));
  MPI_File file = open_on(MPI_COMM_SELF, name.c_str());
  fs::rename(name, name + ".old");
  MPI_File other = open_on(MPI_COMM_SELF, name.c_str());
  CHECK_MPI(MPI_File_close(&other));
  struct flock lock {};
  lock.l_type = F_WRLCK;
  CHECK(fcntl(fd, F_OFD_GETLK, &lock) == 0 && lock.l_type == F_WRLCK);
  CHECK_MPI(MPI_Win_unlock_all(win));
  CHECK_MPI(MPI_File_close(&file));
  close(fd);
  CHECK_MPI(MPI_Win_free(&win));
}

CASE(an_atomic_write_passes_the_ranks_own_file_lock) {
  const std::string name = "own" + std::to_string(me);
  MPI_File file = open_on(MPI_COMM_SELF, name.c_str());
  const int fd = open(name.c_str(), O_RDWR | O_CLOEXEC);
  CHECK_MPI(MPI_File_set_atomicity(file, 1));
  CHECK_EQ(lockf(fd, F_LOCK, 8), 0);
  CHECK_MPI(write_alone(file, kOld));
  close(fd);
  CHECK_MPI(MPI_File_close(&file));
}

CASE(a_failed_deletion_keeps_the_programs_lock) {
  MPI_Win win = new_window();
  const std::string name = "spared" + std::to_string(me);
  const int fd = open(name.c_str(), O_CREAT | O_RDWR, 0600);
  CHECK_EQ(lockf(fd, F_LOCK, 1), 0);
  CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, me, 0, win));
  next_deletion_fails = true;
  CHECK_CLASS(MPI_File_delete(name.c_str(), MPI_INFO_NULL), MPI_ERR_ACCESS);
  struct flock lock {};
  lock.l_type = F_WRLCK;
  CHECK(fcntl(fd, F_OFD_GETLK, &lock) == 0 && lock.l_type == F_WRLCK);
  CHECK_MPI(MPI_Win_unlock(me, win));
  close(fd);
  CHECK_MPI(MPI_Win_free(&win));
}

// Each of the first `writers` ranks waits in its write until all of them are in theirs.
void write_side_by_side(int writers, const std::function<void()>& call) {
  before_write = [&] {
    const std::ofstream cue("writing" + std::to_string(me));
    for (int rank = 0, naps = 0; rank < writers; ++rank) {
      while (!fs::exists("writing" + std::to_string(rank))) {
        CHECK(++naps < 20000);
        usleep(1000);
      }
    }
  };
  call();
  before_write = nullptr;
  CHECK_MPI(MPI_Barrier(world));
  CHECK_EQ(fs::remove("writing" + std::to_string(me)), me < writers);
  CHECK_MPI(MPI_Barrier(world));
}

CASE(ranks_with_a_lock_each_write_at_once) {
  MPI_Win win = new_window();
  MPI_File file = open_file("saved");
  stop_merging(file);
  for (const auto& [holders, step] : {std::pair{ranks, 0}, {ranks, 1}, {1, 0}}) {
    const int target = (me + step) % ranks;
    if (me < holders) CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win));
    write_side_by_side(ranks, [&] {
      CHECK_MPI(MPI_File_write_at_all(file, MPI_Offset{me} * kBytes, kOld.data(), kBytes, MPI_BYTE,
                                      MPI_STATUS_IGNORE));
    });
    if (me < holders) CHECK_MPI(MPI_Win_unlock(target, win));
  }
  CHECK_MPI(MPI_File_close(&file));
  CHECK_MPI(MPI_Win_free(&win));
}

CASE(writes_under_lock_all_are_merged) {
  MPI_Win win = new_window();
  MPI_File file = open_file("merged");
  for (const int holders : {ranks, 1}) {
    int writes = 0;
    if (me < holders) CHECK_MPI(MPI_Win_lock_all(0, win));
    if (me < holders) CHECK_MPI(MPI_Win_flush((me + 1) % ranks, win));
    before_write = [&] { ++writes; };
    CHECK_MPI(write_blocks(file));
    before_write = nullptr;
    if (me < holders) CHECK_MPI(MPI_Win_unlock_all(win));
    CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, &writes, 1, MPI_INT, MPI_SUM, world));
    CHECK_EQ(writes, 1);
  }
  CHECK_MPI(MPI_File_close(&file));
  CHECK_MPI(MPI_Win_free(&win));
}

// Rank 3 is late with a write that makes the file longer. Of the readers, only rank 0 has a lock.
CASE(a_late_write_comes_before_the_read_of_a_holders_mate) {
  MPI_Win win = new_window();
  MPI_Comm pair = pair_of_ranks();
  MPI_File file = open_on(pair, "grown");
  if (me == 3) CHECK_MPI(MPI_File_write_at(file, 0, kOld.data(), 1, MPI_BYTE, MPI_STATUS_IGNORE));
  CHECK_MPI(MPI_Barrier(world));
  const bool holds = me == 0 || me == 3;
  if (holds) CHECK_MPI(MPI_Win_lock(me == 0 ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE, me, 0, win));
  next_change_is_late = me == 3;
  if (me == 3) CHECK_MPI(write_alone(file, kFresh));
  if (me == 1) await_lateness();
  if (me < 2) {
    Data found(kBytes);
    CHECK_MPI(MPI_File_read_all(file, found.data(), me * kBytes, MPI_BYTE, MPI_STATUS_IGNORE));
    CHECK(me == 0 || found == kFresh);
  }
  if (holds) CHECK_MPI(MPI_Win_unlock(me, win));
  CHECK_MPI(MPI_File_close(&file));
  CHECK_MPI(MPI_Win_free(&win));
}

CASE(sizes_are_atomic_too) {
  MPI_File file = open_on(MPI_COMM_SELF, "sized");
  CHECK_MPI(MPI_File_set_atomicity(file, 1));
  for (const bool resizes : {false, true}) {
    CHECK_MPI(MPI_Barrier(world));
    next_change_is_late = me == 0;
    if (me == 0) CHECK_MPI(write_alone(file, kOld));
    if (me != 1) continue;
    await_lateness();
    if (resizes) CHECK_MPI(cut_short(file));
    if (!resizes) CHECK_EQ(size_of(file), kBytes);
  }
  CHECK_MPI(MPI_Barrier(world));
  CHECK_EQ(size_of(file), 1);
  CHECK_MPI(MPI_File_close(&file));
}

// One thread waits for a lock that the program holds, and the other uses other bytes.
CASE(a_thread_leaves_anothers_claim_alone) {
  const std::string name = "claimed" + std::to_string(me);
  MPI_File file = open_on(MPI_COMM_SELF, name.c_str());
  CHECK_MPI(MPI_File_set_atomicity(file, 1));
  const int fd = open(name.c_str(), O_RDWR | O_CLOEXEC);
  struct flock first {};
  first.l_type = F_WRLCK;
  first.l_len = 1;
  CHECK_EQ(fcntl(fd, F_OFD_SETLK, &first), 0);
  const auto is_claimed = [&] {
    struct flock beyond = first;
    beyond.l_start = std::int64_t{5} << 60;
    beyond.l_len = 0;
    return fcntl(fd, F_OFD_GETLK, &beyond) == 0 && beyond.l_type != F_UNLCK;
  };
  std::thread waiter([&] { CHECK_MPI(write_alone(file, kOld)); });
  while (!is_claimed()) usleep(1000);
  for (int i = 0; i < 20; ++i) {
    CHECK_MPI(MPI_File_write_at(file, 2L * kBytes, &i, 1, MPI_INT, MPI_STATUS_IGNORE));
    CHECK(is_claimed());
  }
  close(fd);
  waiter.join();
  CHECK_MPI(MPI_File_close(&file));
}

CASE(copies_are_read_each_by_its_own_rank) {
  constexpr int kRead = 1 << 19;
  const std::string name = "copy" + std::to_string(me);
  std::ofstream(name) << std::string(std::size_t{kRead} * ranks, static_cast<char>(me));
  MPI_File file = MPI_FILE_NULL;
  CHECK_CLASS(MPI_File_open(world, name.c_str(), kNew, MPI_INFO_NULL, &file), MPI_ERR_NOT_SAME);
  file = open_file(name.c_str(), MPI_MODE_RDONLY);
  deal(file, 16);
  Data found(kRead);
  CHECK_MPI(MPI_File_read_all(file, found.data(), kRead, MPI_BYTE, MPI_STATUS_IGNORE));
  CHECK(found == Data(kRead, me));
  CHECK_MPI(MPI_File_close(&file));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  be_late();
  if (before_write) before_write();
  return syscall(SYS_pwrite64, fd, bytes, size, offset);
}

extern "C" int ftruncate(int fd, off_t size) noexcept {
  be_late();
  return static_cast<int>(syscall(SYS_ftruncate, fd, size));
}

extern "C" int unlink(const char* path) noexcept {
  be_late();
  if (std::exchange(next_deletion_fails, false)) return errno = EACCES, -1;
  return unlinkat(AT_FDCWD, path, 0);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

int main(int argc, char** argv) { return run_program(argc, argv); }
