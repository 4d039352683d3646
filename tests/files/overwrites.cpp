// Ways in which one write could land on another, on four ranks.
#include <sys/syscall.h>

#include <array>
#include <filesystem>
#include <utility>

#include "files/support.hpp"

using namespace test;
namespace fs = std::filesystem;

namespace {

bool next_write_is_slow = false;

// Rank 0 merges, and is still writing when the others' calls are revoked.
CASE(a_revoked_write_never_lands_later) {
  constexpr int kBytes = 4096;
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_File file = MPI_FILE_NULL;
  CHECK_MPI(MPI_Comm_dup(world, &comm));
  CHECK_MPI(MPI_File_open(comm, "merged", kNew, MPI_INFO_NULL, &file));
  deal(file, 256);
  const Data old(kBytes, 1);
  const Data fresh(kBytes, 2);
  next_write_is_slow = me == 0;
  if (me < 2) {
    CHECK_CLASS(MPI_File_write_all(file, old.data(), kBytes, MPI_BYTE, MPI_STATUS_IGNORE),
                MPIX_ERR_REVOKED);
  } else {
    MPI_Request request = MPI_REQUEST_NULL;
    CHECK_MPI(MPI_File_iwrite_all(file, old.data(), kBytes, MPI_BYTE, &request));
    for (int found = 0; me == 3 && !fs::exists("writing");) {
      CHECK_MPI(MPI_Iprobe(0, 0, world, &found, MPI_STATUS_IGNORE));
    }
    if (me == 3) {
      CHECK_MPI(MPIX_Comm_revoke(comm));
      std::ofstream{"revoked"};
    }
    CHECK_CLASS(MPI_Wait(&request, MPI_STATUS_IGNORE), MPIX_ERR_REVOKED);
  }
  CHECK_MPI(MPI_File_write_at(file, 0, fresh.data(), kBytes, MPI_BYTE, MPI_STATUS_IGNORE));
  CHECK_CLASS(MPI_File_close(&file), MPIX_ERR_REVOKED);
  CHECK_MPI(MPI_Barrier(world));
  CHECK(contents("merged") == Data(std::size_t{kBytes} * ranks, 2));
}

CASE(a_revoked_file_closes_without_the_others) {
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_File file = MPI_FILE_NULL;
  CHECK_MPI(MPI_Comm_dup(world, &comm));
  CHECK_MPI(MPI_File_open(comm, "left", kNew | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file));
  CHECK_MPI(MPI_Barrier(world));
  if (me == 0) CHECK_MPI(MPIX_Comm_revoke(comm));
  if (me > 0) hear(me - 1);
  CHECK_CLASS(MPI_File_close(&file), MPIX_ERR_REVOKED);
  CHECK(!fs::exists("left"));
  if (me + 1 < ranks) tell(me + 1);
}

CASE(no_file_changes_under_a_failed_lock) {
  MPI_File file = MPI_FILE_NULL;
  MPI_Win win = MPI_WIN_NULL;
  void* base = nullptr;
  const std::string name = "own" + std::to_string(me);
  const int next = (me + 1) % ranks;
  const auto write = [&] { return MPI_File_write(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE); };
  CHECK_MPI(MPI_File_open(MPI_COMM_SELF, name.c_str(), kNew, MPI_INFO_NULL, &file));
  CHECK_MPI(MPI_Win_allocate(8, 1, MPI_INFO_NULL, world, &base, &win));
  CHECK_MPI(MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN));
  CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, next, 0, win));
  CHECK_MPI(write());
  CHECK_MPI(MPI_Barrier(world));
  CHECK_MPI(MPIX_Win_revoke(win));
  char byte = 0;
  CHECK_CLASS(write(), MPIX_ERR_REVOKED);
  CHECK_CLASS(MPI_File_write_all(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE), MPIX_ERR_REVOKED);
  CHECK_CLASS(MPI_File_read_shared(file, &byte, 1, MPI_CHAR, MPI_STATUS_IGNORE), MPIX_ERR_REVOKED);
  CHECK_CLASS(MPI_File_set_size(file, 0), MPIX_ERR_REVOKED);
  CHECK_CLASS(MPI_File_delete(name.c_str(), MPI_INFO_NULL), MPIX_ERR_REVOKED);
  CHECK_CLASS(MPI_Win_unlock(next, win), MPIX_ERR_REVOKED);
  CHECK_MPI(write());
  CHECK_MPI(MPI_File_close(&file));
  CHECK_EQ(contents(name.c_str()).size(), 2);
  CHECK_MPI(MPI_Win_free(&win));
}

CASE(the_shared_pointer_outlives_a_clean_up_and_a_refused_call) {
  if (me == 0) fs::create_directory("tidy");
  MPI_File file = open_file("tidy/log");
  CHECK_MPI(MPI_File_write_ordered(file, &me, 1, MPI_INT, MPI_STATUS_IGNORE));
  for (const fs::path& path : fs::directory_iterator("tidy")) {
    if (path != "tidy/log") unlink(path.c_str());
  }
  CHECK_CLASS(MPI_File_write_ordered(file, &me, me == 2 ? -1 : 1, MPI_INT, MPI_STATUS_IGNORE),
              MPI_ERR_COUNT);
  CHECK_MPI(MPI_File_write_shared(file, &me, 1, MPI_INT, MPI_STATUS_IGNORE));
  CHECK_MPI(MPI_File_close(&file));
  CHECK_EQ(contents("tidy/log").size(), sizeof me * 2 * ranks);
}

// Each rank has two pairs in every eight, and external32 has no padding within or between them.
CASE(pairs_in_external32_lie_side_by_side) {
  for (const auto& [pair, bytes] :
       {std::pair{MPI_DOUBLE_INT, 12}, {MPI_SHORT_INT, 6}, {MPI_LONG_INT, 8}}) {
    MPI_File file = open_file("pairs", kNew | MPI_MODE_DELETE_ON_CLOSE);
    MPI_Datatype mine = MPI_DATATYPE_NULL;
    const std::array<int, 3> shape{2 * ranks, 2, 2 * me};
    CHECK_MPI(
        MPI_Type_create_subarray(1, shape.data(), &shape[1], &shape[2], MPI_ORDER_C, pair, &mine));
    CHECK_MPI(MPI_File_set_view(file, 0, pair, committed(mine), "external32", MPI_INFO_NULL));
    for (int item = 0; item < 4; ++item) {
      MPI_Offset offset = 0;
      CHECK_MPI(MPI_File_get_byte_offset(file, item, &offset));
      CHECK_EQ(offset, (item / 2 * 2 * ranks + 2 * me + item % 2) * bytes);
    }
    const Data zeros(64);
    CHECK_MPI(MPI_File_write_all(file, zeros.data(), 4, pair, MPI_STATUS_IGNORE));
    CHECK_EQ(size_of(file), 4 * ranks * bytes);
    CHECK_MPI(MPI_File_close(&file));
  }
}

}  // namespace

// Stands in for a slow disk.
extern "C" ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  if (std::exchange(next_write_is_slow, false)) {
    std::ofstream{"writing"};
    while (!fs::exists("revoked")) usleep(1000);
    usleep(200000);
  }
  return syscall(SYS_pwrite64, fd, bytes, size, offset);
}

int main(int argc, char** argv) { return run_program(argc, argv); }
