// What the tests of MPI-IO share. They run in an empty folder.
#pragma once

#include <algorithm>
#include <fstream>
#include <iterator>
#include <string>

#include "messaging/support.hpp"

namespace test {

using Data = std::vector<std::uint8_t>;
inline constexpr int kNew = MPI_MODE_CREATE | MPI_MODE_RDWR;

inline MPI_File open_file(const char* name, int mode = kNew, MPI_Info info = MPI_INFO_NULL) {
  MPI_File file = MPI_FILE_NULL;
  CHECK_MPI(MPI_File_open(world, name, mode, info, &file));
  return file;
}

inline Data contents(const char* name) {
  std::ifstream file(name, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

inline MPI_Datatype committed(MPI_Datatype type) {
  CHECK_MPI(MPI_Type_commit(&type));
  return type;
}

inline MPI_Datatype resized(MPI_Datatype type, MPI_Aint extent) {
  CHECK_MPI(MPI_Type_create_resized(type, 0, extent, &type));
  return committed(type);
}

// Deals the file to the ranks in turn, `bytes` at a time.
inline void deal(MPI_File file, int bytes) {
  MPI_Datatype block = MPI_DATATYPE_NULL;
  CHECK_MPI(MPI_Type_contiguous(bytes, MPI_BYTE, &block));
  CHECK_MPI(MPI_File_set_view(file, MPI_Offset{me} * bytes, MPI_BYTE,
                              resized(block, MPI_Aint{ranks} * bytes), "native", MPI_INFO_NULL));
}

inline MPI_Offset size_of(MPI_File file) {
  MPI_Offset size = -1;
  CHECK_MPI(MPI_File_get_size(file, &size));
  return size;
}

inline MPI_Offset position_of(MPI_File file) {
  MPI_Offset position = -1;
  CHECK_MPI(MPI_File_get_position(file, &position));
  return position;
}

}  // namespace test
