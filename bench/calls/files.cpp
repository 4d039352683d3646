// Collective writes and reads of a 3-D field that is tiled over the ranks, each tile with a halo.
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <fstream>
#include <random>
#include <vector>

#include "timer.hpp"

namespace {

using Shape = std::array<int, 3>;  // the fastest dimension first
constexpr int kHalo = 2;
constexpr const char* kPath = "calls-field.tmp";
constexpr int kLargestFile = 256 << 20;

MPI_Datatype part_of(const Shape& whole, const Shape& part, const Shape& start) {
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_create_subarray(3, whole.data(), part.data(), start.data(), MPI_ORDER_FORTRAN,
                           MPI_UINT32_T, &type);
  MPI_Type_commit(&type);
  return type;
}

struct Tile {
  Tile(const Timer& timer, const Shape& field, std::uint32_t seed) {
    std::array<int, 2> grid{};
    MPI_Dims_create(timer.size, 2, grid.data());
    Shape start{};
    Shape size = field;
    for (const int d : {0, 1}) {
      const int place = d == 0 ? timer.rank % grid[0] : timer.rank / grid[0];
      start[d] = field[d] * place / grid[d];
      size[d] = field[d] * (place + 1) / grid[d] - start[d];
    }
    const Shape padded{size[0] + 2 * kHalo, size[1] + 2 * kHalo, size[2]};
    in_file = part_of(field, size, start);
    in_memory = part_of(padded, size, {kHalo, kHalo, 0});
    for (int z = 0; z < size[2]; ++z) {
      for (int y = -kHalo; y < size[1] + kHalo; ++y) {
        for (int x = -kHalo; x < size[0] + kHalo; ++x) {
          const bool inside = x >= 0 && x < size[0] && y >= 0 && y < size[1];
          values.push_back(inside ? seed + (z * field[1] + start[1] + y) * field[0] + start[0] + x
                                  : 0);
        }
      }
    }
  }

  MPI_File open() const {
    MPI_File file = MPI_FILE_NULL;
    MPI_File_open(MPI_COMM_WORLD, kPath, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_set_view(file, 0, MPI_UINT32_T, in_file, "native", MPI_INFO_NULL);
    return file;
  }
  void write(MPI_File file) const {
    MPI_File_write_all(file, values.data(), 1, in_memory, MPI_STATUS_IGNORE);
  }

  MPI_Datatype in_file = MPI_DATATYPE_NULL;
  MPI_Datatype in_memory = MPI_DATATYPE_NULL;
  std::vector<std::uint32_t> values;
};

void require(bool right) {
  if (right) return;
  std::fputs("calls: a file holds wrong values\n", stderr);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

// Without MPI: every value counts up from the seed, in each record.
void check_file(int values, std::uint32_t seed) {
  std::FILE* file = std::fopen(kPath, "rb");
  long count = 0;
  for (std::uint32_t value = 0; std::fread(&value, 4, 1, file) == 1; ++count) {
    require(value == seed + static_cast<std::uint32_t>(count % values));
  }
  require(count > 0 && count % values == 0);
  std::fclose(file);
}

// The limit of file-write: one rank has the whole field, and appends it without MPI.
void time_bare_writes(const Timer& timer, int bytes) {
  const std::vector<char> field(timer.rank == 0 ? bytes : 0, 1);
  const int file = open(kPath, O_WRONLY | O_APPEND);
  int records = kLargestFile;
  const auto append = [&](int) {
    if (timer.rank != 0) return;
    if (++records >= kLargestFile / bytes) require(ftruncate(file, records = 0) == 0);
    require(write(file, field.data(), bytes) == bytes);
  };
  timer.time("file-bare", bytes, append, 1);
  close(file);
}

void time_field(const Timer& timer, const Shape& field) {
  const int bytes = 4 * field[0] * field[1] * field[2];
  const auto is_wanted = [&](const char* name) { return timer.wants(name, bytes); };
  if (std::ranges::none_of(std::array{"file-write", "file-read", "file-save", "file-bare"},
                           is_wanted))
    return;
  std::uint32_t seed = std::random_device()();
  MPI_Bcast(&seed, 1, MPI_UINT32_T, 0, MPI_COMM_WORLD);
  const Tile tile(timer, field, seed);
  MPI_File file = tile.open();
  int records = kLargestFile;
  const auto append = [&](int) {
    if (++records >= kLargestFile / bytes) {
      records = 0;
      MPI_File_set_size(file, 0);
      MPI_File_seek(file, 0, MPI_SEEK_SET);
    }
    tile.write(file);
  };
  append(0);
  timer.time("file-write", bytes, append, 1);
  std::vector<std::uint32_t> copy(tile.values.size());
  const auto read = [&](int) {
    MPI_File_read_at_all(file, 0, copy.data(), 1, tile.in_memory, MPI_STATUS_IGNORE);
  };
  read(0);
  timer.time("file-read", bytes, read, 1);
  require(copy == tile.values);
  MPI_File_close(&file);
  if (timer.rank == 0) check_file(bytes / 4, seed);
  const auto save = [&](int) {
    file = tile.open();
    MPI_File_set_size(file, 0);
    tile.write(file);
    MPI_File_sync(file);
    MPI_File_close(&file);
  };
  timer.time("file-save", bytes, save, 1);
  time_bare_writes(timer, bytes);
  if (timer.rank == 0) MPI_File_delete(kPath, MPI_INFO_NULL);
  MPI_Barrier(MPI_COMM_WORLD);
}

// The ranks take turns at blocks of `block` bytes, and each leaves as many out after its own.
void time_gaps(const Timer& timer, int block) {
  constexpr int kBytes = 1 << 20;
  if (!timer.wants("file-gaps", block) && !timer.wants("file-gaps-alone", block)) return;
  const int count = kBytes / block / timer.size, step = 2 * block * timer.size;
  const std::vector<char> values(std::size_t{1} * count * block, static_cast<char>(1 + timer.rank));
  MPI_Datatype blocks = MPI_DATATYPE_NULL;
  MPI_Type_vector(count, block, step, MPI_BYTE, &blocks);
  MPI_Type_commit(&blocks);
  MPI_File file = MPI_FILE_NULL;
  MPI_File_open(MPI_COMM_WORLD, kPath, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_view(file, MPI_Offset{2} * block * timer.rank, MPI_BYTE, blocks, "native",
                    MPI_INFO_NULL);
  for (const bool alone : {false, true}) {
    const auto write = [&](int) {
      MPI_File_set_size(file, 0);
      MPI_Barrier(MPI_COMM_WORLD);
      (alone ? MPI_File_write_at : MPI_File_write_at_all)(file, 0, values.data(), count * block,
                                                          MPI_BYTE, MPI_STATUS_IGNORE);
      MPI_Barrier(MPI_COMM_WORLD);
    };
    write(0);
    timer.time(alone ? "file-gaps-alone" : "file-gaps", block, write, 1);
    std::ifstream written(kPath);
    int at = 0;
    for (char byte = 0; written.get(byte); ++at) {
      require(at / block % 2 == 1 || byte == static_cast<char>(1 + at % step / (2 * block)));
    }
    require(at == count * step - block);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_File_close(&file);
  MPI_Type_free(&blocks);
  if (timer.rank == 0) MPI_File_delete(kPath, MPI_INFO_NULL);
  MPI_Barrier(MPI_COMM_WORLD);
}

}  // namespace

void time_files(const Timer& timer) {
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  for (const Shape& field : {Shape{43, 82, 16}, {300, 200, 20}, {1000, 500, 30}}) {
    time_field(timer, field);
  }
  for (const int block : {8, 128, 1000, 4000}) time_gaps(timer, block);
}
