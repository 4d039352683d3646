// MPI_Pack and its relatives.
#include "mpi/binding/api.hpp"
#include "mpi/comm/comm.hpp"
#include "mpi/datatype/cursor.hpp"
#include "mpi/datatype/external32.hpp"

namespace tidelock::api {
using namespace mpi;
namespace {

// The `bytes` of a packing buffer that start at `position`.
MutableBytes section(const void* buffer, MPI_Count size, MPI_Count position, std::int64_t bytes) {
  if (position < 0 || size < position) {
    throw Error(MPI_ERR_ARG, "position {} is outside the buffer of {} bytes", position, size);
  }
  if (bytes > size - position) {
    throw Error(MPI_ERR_TRUNCATE, "{} bytes at position {} overrun the buffer of {}", bytes,
                position, size);
  }
  if (buffer == nullptr && bytes > 0) throw Error(MPI_ERR_BUFFER, "the buffer is a null pointer");
  return {byte_at(buffer, position), static_cast<std::size_t>(bytes)};
}

std::int64_t external_bytes(std::string_view datarep, const Datatype& type, MPI_Count count) {
  if (datarep != "external32") {
    throw Error(MPI_ERR_UNSUPPORTED_DATAREP, "\"{}\" is not \"external32\"", datarep);
  }
  return type.bytes(count) == 0 ? 0 : count * external32_size(type);
}

}  // namespace

void Pack(const void* inbuf, MPI_Count incount, MPI_Datatype datatype, void* outbuf,
          MPI_Count outsize, MPI_Count* position, MPI_Comm comm) {
  comm_of(comm);
  const Datatype& type = datatype_of(datatype);
  const MutableBytes out = section(outbuf, outsize, *position, type.checked_bytes(inbuf, incount));
  *position += Cursor(type, incount).pack(inbuf, out);
}

void Unpack(const void* inbuf, MPI_Count insize, MPI_Count* position, void* outbuf,
            MPI_Count outcount, MPI_Datatype datatype, MPI_Comm comm) {
  comm_of(comm);
  const Datatype& type = datatype_of(datatype);
  const Bytes in = section(inbuf, insize, *position, type.checked_bytes(outbuf, outcount));
  *position += Cursor(type, outcount).unpack(outbuf, in);
}

void Pack_size(MPI_Count incount, MPI_Datatype datatype, MPI_Comm comm, MPI_Count* size) {
  comm_of(comm);
  *size = any_datatype_of(datatype).bytes(incount);
}

void Pack_external(const char* datarep, const void* inbuf, MPI_Count incount, MPI_Datatype datatype,
                   void* outbuf, MPI_Count outsize, MPI_Count* position) {
  const Datatype& type = datatype_of(datatype);
  const auto out = section(outbuf, outsize, *position, external_bytes(datarep, type, incount));
  std::vector<std::byte> packed(type.checked_bytes(inbuf, incount));
  Cursor(type, incount).pack(inbuf, packed);
  to_external32(type, incount, packed.data(), out.data());
  *position += std::ssize(out);
}

void Unpack_external(const char* datarep, const void* inbuf, MPI_Count insize, MPI_Count* position,
                     void* outbuf, MPI_Count outcount, MPI_Datatype datatype) {
  const Datatype& type = datatype_of(datatype);
  const auto in = section(inbuf, insize, *position, external_bytes(datarep, type, outcount));
  std::vector<std::byte> packed(type.checked_bytes(outbuf, outcount));
  from_external32(type, outcount, in.data(), packed.data());
  Cursor(type, outcount).unpack(outbuf, packed);
  *position += std::ssize(in);
}

void Pack_external_size(const char* datarep, MPI_Count incount, MPI_Datatype datatype,
                        MPI_Count* size) {
  *size = external_bytes(datarep, any_datatype_of(datatype), incount);
}

}  // namespace tidelock::api
