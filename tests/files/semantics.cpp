// Modes, pointers, sizes, hints, handlers and representations, on four ranks.
#include <array>
#include <filesystem>
#include <numeric>
#include <thread>

#include "files/support.hpp"

using namespace test;

namespace {

void refuse_to_open(const char* name, int mode, int error_class) {
  MPI_File file = MPI_FILE_NULL;
  CHECK_CLASS(MPI_File_open(world, name, mode, MPI_INFO_NULL, &file), error_class);
  CHECK(file == MPI_FILE_NULL);
}

CASE(modes) {
  refuse_to_open("modes", MPI_MODE_RDWR, MPI_ERR_NO_SUCH_FILE);
  refuse_to_open("modes", MPI_MODE_CREATE | MPI_MODE_RDONLY, MPI_ERR_AMODE);
  refuse_to_open("modes", MPI_MODE_RDWR | MPI_MODE_WRONLY, MPI_ERR_AMODE);
  refuse_to_open(".", MPI_MODE_RDONLY, MPI_ERR_BAD_FILE);
  MPI_File file = open_file("ufs:modes", MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_WRONLY);
  int value = me;
  CHECK_MPI(MPI_File_write_at(file, MPI_Offset{4} * me, &value, 1, MPI_INT, MPI_STATUS_IGNORE));
  CHECK_CLASS(MPI_File_read(file, &value, 1, MPI_INT, MPI_STATUS_IGNORE), MPI_ERR_ACCESS);
  CHECK_MPI(MPI_File_close(&file));
  refuse_to_open("modes", kNew | MPI_MODE_EXCL, MPI_ERR_FILE_EXISTS);
  refuse_to_open("modes", me == 2 ? MPI_MODE_RDONLY : MPI_MODE_RDWR, MPI_ERR_NOT_SAME);
  refuse_to_open(me == 3 ? "other" : "modes", MPI_MODE_RDONLY, MPI_ERR_NO_SUCH_FILE);
  file = open_file("modes", MPI_MODE_RDONLY | MPI_MODE_APPEND | MPI_MODE_DELETE_ON_CLOSE);
  CHECK_EQ(position_of(file), 4 * ranks);
  CHECK_CLASS(MPI_File_write_all(file, &value, 1, MPI_INT, MPI_STATUS_IGNORE), MPI_ERR_READ_ONLY);
  CHECK_CLASS(MPI_File_set_size(file, 0), MPI_ERR_READ_ONLY);
  CHECK_MPI(MPI_File_close(&file));
  CHECK_CLASS(MPI_File_delete("modes", MPI_INFO_NULL), MPI_ERR_NO_SUCH_FILE);
}

CASE(sizes_and_seeks) {
  MPI_File file = open_file("sizes");
  CHECK_MPI(MPI_File_preallocate(file, 1000));
  CHECK_MPI(MPI_File_preallocate(file, 10));
  CHECK_EQ(size_of(file), 1000);
  CHECK_CLASS(MPI_File_set_size(file, me), MPI_ERR_NOT_SAME);
  CHECK_MPI(MPI_File_set_size(file, 95));
  deal(file, 10);
  CHECK_MPI(MPI_File_seek(file, 0, MPI_SEEK_END));
  CHECK_EQ(position_of(file), (std::array{30, 25, 20, 20}[me]));
  CHECK_CLASS(MPI_File_seek(file, -31, MPI_SEEK_CUR), MPI_ERR_ARG);
  MPI_Offset offset = 0;
  CHECK_MPI(MPI_File_get_byte_offset(file, 13, &offset));
  CHECK_EQ(offset, 43 + 10 * me);
  // Pieces terabytes apart cost no more than near ones.
  const Data mine = pattern(1000, me);
  Data back(1000);
  const MPI_Offset far = MPI_Offset{me / 2} << 38;
  CHECK_MPI(MPI_File_write_at_all(file, far, mine.data(), 1000, MPI_BYTE, MPI_STATUS_IGNORE));
  CHECK_MPI(MPI_File_read_at_all(file, far, back.data(), 1000, MPI_BYTE, MPI_STATUS_IGNORE));
  CHECK(back == mine);
  CHECK_MPI(MPI_File_set_size(file, 0));
  CHECK_MPI(MPI_File_close(&file));
}

CASE(one_ranks_bad_arguments_fail_the_call_everywhere) {
  MPI_File file = open_file("bad");
  const int value = 7;
  const auto write = [&](MPI_Offset offset, int count) {
    return MPI_File_write_at_all(file, offset, &value, count, MPI_INT, MPI_STATUS_IGNORE);
  };
  CHECK_CLASS(write(0, me == 1 ? -1 : 1), MPI_ERR_COUNT);
  CHECK_CLASS(write(me == 2 ? -1 : 0, 1), MPI_ERR_ARG);
  CHECK_CLASS(write(me == 3 ? INT64_MAX : 0, 1), MPI_ERR_ARG);
  CHECK_EQ(size_of(file), 0);
  CHECK_MPI(write(0, 1));
  MPI_Datatype backwards = MPI_DATATYPE_NULL;
  MPI_Type_create_indexed_block(2, 1, std::array{3, 0}.data(), MPI_INT, &backwards);
  const auto view = [&](MPI_Datatype type, const char* form) {
    return MPI_File_set_view(file, 0, MPI_INT, type, form, MPI_INFO_NULL);
  };
  CHECK_CLASS(view(committed(backwards), "native"), MPI_ERR_IO);
  CHECK_CLASS(view(MPI_SHORT, "native"), MPI_ERR_TYPE);
  CHECK_CLASS(view(MPI_INT, "ebcdic"), MPI_ERR_UNSUPPORTED_DATAREP);
  CHECK_CLASS(MPI_File_write_all_end(file, &value, MPI_STATUS_IGNORE), MPI_ERR_IO);
  CHECK_MPI(MPI_File_close(&file));
  CHECK_CLASS(MPI_File_sync(file), MPI_ERR_FILE);
}

int calls = 0;
MPI_File blamed = MPI_FILE_NULL;

void note_error(MPI_File* file, int* /*code*/, ...) {  // NOLINT(cert-dcl50-cpp): MPI's type
  ++calls;
  blamed = *file;
}

CASE(handlers) {
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  CHECK_MPI(MPI_File_create_errhandler(note_error, &handler));
  CHECK_CLASS(MPI_Comm_set_errhandler(world, handler), MPI_ERR_ERRHANDLER);
  CHECK_MPI(MPI_File_set_errhandler(MPI_FILE_NULL, handler));
  refuse_to_open("absent", MPI_MODE_RDONLY, MPI_ERR_NO_SUCH_FILE);
  CHECK(calls == 1 && blamed == MPI_FILE_NULL);
  MPI_File file = open_file("handlers");
  CHECK_MPI(MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_RETURN));
  MPI_Request request = MPI_REQUEST_NULL;
  CHECK_MPI(MPI_File_iwrite_at_all(file, -me, &calls, 1, MPI_INT, &request));
  CHECK_CLASS(MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_ERR_ARG);
  CHECK(calls == 2 && blamed == file);
  CHECK_MPI(MPI_File_close(&file));
}

CASE(the_shared_pointer) {
  constexpr int kEach = 50;
  std::filesystem::create_directory("shared");
  MPI_File file = open_file("shared/log");
  for (int i = 0; i < kEach; ++i) {
    const std::uint8_t byte = me * kEach + i;
    CHECK_MPI(MPI_File_write_shared(file, &byte, 1, MPI_BYTE, MPI_STATUS_IGNORE));
  }
  const Data last(me, 200 + me);
  CHECK_MPI(MPI_File_write_ordered(file, last.data(), me, MPI_BYTE, MPI_STATUS_IGNORE));
  CHECK_MPI(MPI_File_seek_shared(file, -6, MPI_SEEK_CUR));
  Data back(me);
  CHECK_MPI(MPI_File_read_ordered(file, back.data(), me, MPI_BYTE, MPI_STATUS_IGNORE));
  CHECK(back == last);
  deal(file, 1);
  MPI_Offset position = -1;
  CHECK_MPI(MPI_File_get_position_shared(file, &position));
  CHECK_EQ(position, 0);
  CHECK_MPI(MPI_File_close(&file));
  Data expected(200);
  std::iota(expected.begin(), expected.end(), 0);
  expected.insert(expected.end(), {201, 202, 202, 203, 203, 203});
  Data all = contents("shared/log");
  CHECK_EQ(all.size(), 206);
  std::sort(all.begin(), all.begin() + 200);
  CHECK(all == expected);
  CHECK_MPI(MPI_Barrier(world));
  CHECK_EQ(std::ranges::distance(std::filesystem::directory_iterator("shared")), 1);
}

CASE(external32) {
  MPI_File file = open_file("external");
  MPI_Datatype column = MPI_DATATYPE_NULL;
  MPI_Type_vector(2, 1, ranks, MPI_LONG, &column);
  CHECK_MPI(MPI_File_set_view(file, MPI_Offset{4} * me, MPI_LONG, committed(column), "external32",
                              MPI_INFO_NULL));
  const std::array<long, 2> values{me + 1, -1};
  std::array<long, 2> back{};
  MPI_Status status;
  CHECK_MPI(MPI_File_write_all(file, values.data(), 2, MPI_LONG, MPI_STATUS_IGNORE));
  CHECK_MPI(MPI_File_read_at(file, 0, back.data(), 2, MPI_LONG, &status));
  CHECK(back == values && count_of(status, MPI_LONG) == 2);
  Data expected{0, 0, 0, 1, 0, 0, 0, 2, 0, 0, 0, 3, 0, 0, 0, 4};
  expected.resize(32, 255);
  CHECK(contents("external") == expected);
  CHECK_MPI(MPI_File_close(&file));
}

// Every thread of every rank writes its own value over the same scattered bytes.
CASE(atomic_accesses_never_mix) {
  MPI_File file = open_file("atomic");
  CHECK_MPI(MPI_File_set_view(file, 0, MPI_BYTE, resized(MPI_BYTE, 3), "native", MPI_INFO_NULL));
  CHECK_MPI(MPI_File_set_atomicity(file, 1));
  const auto work = [&](int value) {
    const Data mine(100, value);
    Data seen(100);
    for (int i = 0; i < 50; ++i) {
      CHECK_MPI(MPI_File_write_at(file, 0, mine.data(), 100, MPI_BYTE, MPI_STATUS_IGNORE));
      CHECK_MPI(MPI_File_read_at(file, 0, seen.data(), 100, MPI_BYTE, MPI_STATUS_IGNORE));
      CHECK_EQ(std::ranges::count(seen, seen[0]), 100);
    }
  };
  std::thread other(work, 2 * me);
  work(2 * me + 1);
  other.join();
  CHECK_MPI(MPI_File_close(&file));
}

// Two ranks write together, while the others write the bytes between theirs alone.
CASE(no_write_touches_its_gaps) {
  constexpr int kBytes = 2000;
  MPI_Comm pair = MPI_COMM_NULL;
  MPI_File file = MPI_FILE_NULL;
  CHECK_MPI(MPI_Comm_split(world, me % 2, me, &pair));
  CHECK_MPI(MPI_File_open(pair, "gaps", kNew, MPI_INFO_NULL, &file));
  deal(file, 5);
  for (unsigned round = 0; round < 20; ++round) {
    const Data mine = pattern(kBytes, round * ranks + me);
    Data back(kBytes);
    const auto write = me % 2 == 0 ? MPI_File_write_at_all : MPI_File_write_at;
    CHECK_MPI(write(file, 0, mine.data(), kBytes, MPI_BYTE, MPI_STATUS_IGNORE));
    CHECK_MPI(MPI_Barrier(world));
    CHECK_MPI(MPI_File_read_at(file, 0, back.data(), kBytes, MPI_BYTE, MPI_STATUS_IGNORE));
    CHECK(back == mine);
  }
  CHECK_MPI(MPI_File_close(&file));
}

// Rank 0 starts its calls only once rank 1 has started all of its own.
CASE(nonblocking_collectives_wait_for_nobody) {
  MPI_File file = open_file("nonblocking");
  deal(file, 100);
  const Data mine = pattern(300000, me);
  if (me == 0) hear(1);
  std::array<MPI_Request, 3> requests{};
  for (std::size_t i = 0; i < 3; ++i) {
    CHECK_MPI(MPI_File_iwrite_all(file, &mine[i * 100000], 100000, MPI_BYTE, &requests[i]));
  }
  if (me == 1) tell(0);
  CHECK_MPI(MPI_Request_free(&requests[2]));
  CHECK_MPI(MPI_Waitall(2, requests.data(), MPI_STATUSES_IGNORE));
  CHECK_MPI(MPI_File_close(&file));
  const Data all = contents("nonblocking");
  CHECK_EQ(all.size(), mine.size() * ranks);
  for (std::size_t i = 0; i < mine.size(); ++i) {
    CHECK_EQ(all[(i / 100 * ranks + me) * 100 + i % 100], mine[i]);
  }
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
