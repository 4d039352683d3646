// Ranks that die and disks that fill, on four ranks.
#include <sys/resource.h>

#include <filesystem>

#include "files/support.hpp"

using namespace test;

namespace {

constexpr int kBytes = 1 << 20;

int write_all(MPI_File file, const Data& data) {
  return MPI_File_write_all(file, data.data(), kBytes, MPI_BYTE, MPI_STATUS_IGNORE);
}

// Only a rank that merges meets the limit, and its first write there is merely short.
CASE(a_short_write_fails_at_every_rank) {
  MPI_File file = open_file("short");
  const Data data = pattern(kBytes, me);
  deal(file, 256);
  signal(SIGXFSZ, SIG_IGN);
  rlimit before{};
  getrlimit(RLIMIT_FSIZE, &before);
  const rlimit tight{4 * kBytes - 1, before.rlim_max};
  CHECK_EQ(setrlimit(RLIMIT_FSIZE, &tight), 0);
  CHECK_CLASS(write_all(file, data), MPI_ERR_IO);
  CHECK_CLASS(MPI_File_write_at(file, 0, data.data(), kBytes, MPI_BYTE, MPI_STATUS_IGNORE),
              me == 3 ? MPI_ERR_IO : MPI_SUCCESS);
  CHECK_EQ(setrlimit(RLIMIT_FSIZE, &before), 0);
  CHECK_MPI(write_all(file, data));
  CHECK_MPI(MPI_File_close(&file));
}

CASE(a_full_disk_fails_every_form) {
  MPI_File file = open_file("/dev/full", MPI_MODE_WRONLY);
  const Data data(kBytes);
  for (const int block : {256, kBytes}) {
    deal(file, block);
    CHECK_CLASS(write_all(file, data), MPI_ERR_NO_SPACE);
    MPI_Request request = MPI_REQUEST_NULL;
    CHECK_MPI(MPI_File_iwrite_all(file, data.data(), me == 2 ? kBytes : 0, MPI_BYTE, &request));
    CHECK_CLASS(MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_ERR_NO_SPACE);
    CHECK_CLASS(MPI_File_write(file, data.data(), 1, MPI_BYTE, MPI_STATUS_IGNORE),
                MPI_ERR_NO_SPACE);
  }
  CHECK_MPI(MPI_File_close(&file));
}

// The folder is a file system of 1 MiB.
CASE(a_disk_fills_under_small_blocks) {
  MPI_File file = open_file("small", MPI_MODE_CREATE | MPI_MODE_WRONLY);
  const Data data = pattern(kBytes, me);
  CHECK_MPI(MPI_File_set_view(file, me, MPI_BYTE, resized(MPI_BYTE, 16), "native", MPI_INFO_NULL));
  CHECK_CLASS(write_all(file, data), MPI_ERR_NO_SPACE);
  CHECK_CLASS(MPI_File_write_at(file, 0, data.data(), kBytes, MPI_BYTE, MPI_STATUS_IGNORE),
              MPI_ERR_NO_SPACE);
  CHECK_MPI(MPI_File_close(&file));
}

// Every write that succeeded anywhere must be in the file whole, the dead rank's part included.
CASE(a_rank_dies_in_a_call) {
  const int victim = static_cast<int>(number("victim", 0));
  const int block = static_cast<int>(number("block", 64));
  MPI_File file = open_file("death", kNew | MPI_MODE_DELETE_ON_CLOSE);
  deal(file, block);
  Data data = pattern(kBytes, 0);
  int saved = 0;
  int result = MPI_SUCCESS;
  while ((result = write_all(file, data)) == MPI_SUCCESS) {
    if (++saved == 2 && me == victim) ualarm(1500, 0);
    result = MPI_File_read_at_all(file, 0, data.data(), kBytes, MPI_BYTE, MPI_STATUS_IGNORE);
    if (result != MPI_SUCCESS) break;
  }
  CHECK_CLASS(result, MPIX_ERR_PROC_FAILED);
  const Data all = contents("death");
  const Data written = pattern(kBytes, 0);
  const std::size_t saved_bytes = std::size_t{kBytes} * ranks * saved;
  CHECK(all.size() >= saved_bytes);
  for (std::size_t i = 0; i < saved_bytes; ++i) {
    CHECK_EQ(all[i], written[(i / block / ranks * block + i % block) % kBytes]);
  }
  CHECK_CLASS(write_all(file, data), MPIX_ERR_PROC_FAILED);
  CHECK_CLASS(MPI_File_sync(file), MPIX_ERR_PROC_FAILED);
  CHECK_MPI(MPI_File_write_at(file, 0, written.data(), 1, MPI_BYTE, MPI_STATUS_IGNORE));
  CHECK_CLASS(MPI_File_close(&file), MPIX_ERR_PROC_FAILED);
  CHECK(file == MPI_FILE_NULL && !std::filesystem::exists("death"));
  CHECK_CLASS(MPI_File_open(world, "later", kNew, MPI_INFO_NULL, &file), MPIX_ERR_PROC_FAILED);
  MPI_Comm survivors = MPI_COMM_NULL;
  CHECK_MPI(MPIX_Comm_shrink(world, &survivors));
  CHECK_MPI(MPI_File_open(survivors, "later", kNew, MPI_INFO_NULL, &file));
  CHECK_MPI(MPI_File_close(&file));
}

// Survivors must agree on whether they have a file, or some would wait for the others to close it.
CASE(a_rank_dies_while_files_open_and_close) {
  int opened = 0;
  MPI_File file = MPI_FILE_NULL;
  while (MPI_File_open(world, "brief", kNew | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file) ==
         MPI_SUCCESS) {
    if (++opened == 3 && me == number("victim", 0)) ualarm(100 + getpid() % 1000, 0);
    MPI_File_write_ordered(file, &me, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    CHECK(file == MPI_FILE_NULL);
  }
  MPI_Comm survivors = MPI_COMM_NULL;
  CHECK_MPI(MPIX_Comm_shrink(world, &survivors));
  int most = 0;
  CHECK_MPI(MPI_Allreduce(&opened, &most, 1, MPI_INT, MPI_MAX, survivors));
  CHECK(size_of(survivors) == 3 && opened == most);
}

CASE(a_rank_dies_before_a_nonblocking_call) {
  MPI_File file = open_file("absent");
  CHECK_MPI(MPI_Barrier(world));
  if (me == 1) {
    for (const int rank : {0, 2, 3}) hear(rank);
    raise(SIGKILL);
  }
  MPI_Request request = MPI_REQUEST_NULL;
  CHECK_MPI(MPI_File_iwrite_all(file, &me, 1, MPI_INT, &request));
  tell(1);
  CHECK_CLASS(MPI_Wait(&request, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
  CHECK_CLASS(MPI_File_close(&file), MPIX_ERR_PROC_FAILED);
}

}  // namespace

int main(int argc, char** argv) {
  signal(SIGALRM, [](int) { raise(SIGKILL); });
  return run_program(argc, argv);
}
