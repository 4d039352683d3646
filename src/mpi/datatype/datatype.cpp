// The life of a datatype's handle, and the arithmetic of its signature.
#include "mpi/datatype/datatype.hpp"

#include <sys/mman.h>

#include "base/memory_limits.hpp"
#include "mpi/binding/api.hpp"
#include "mpi/core/strings.hpp"

namespace tidelock::mpi {
namespace {

using Measure = std::int64_t Datatype::*;

// Converts an amount of a type's signature from one measure to the other.
std::optional<std::int64_t> convert(const Datatype& type, std::int64_t amount, Measure from,
                                    Measure to) {
  if (type.size == 0) return amount == 0 ? std::optional<std::int64_t>(0) : std::nullopt;
  std::int64_t result = amount / type.*from * type.*to;
  amount %= type.*from;
  for (const auto& [part, count] : type.parts) {
    if (amount < count * (*part).*from) {
      const auto rest = convert(*part, amount, from, to);
      return rest ? std::optional(result + *rest) : std::nullopt;
    }
    amount -= count * (*part).*from;
    result += count * (*part).*to;
  }
  return amount == 0 ? std::optional(result) : std::nullopt;
}

}  // namespace

// msync fails with ENOMEM where nothing is mapped, and MS_ASYNC asks for nothing else.
void Datatype::require_real_address() const {
  const auto page = static_cast<std::int64_t>(page_bytes());
  if (true_lb >= 0 && true_lb < page) throw Error(MPI_ERR_BUFFER, "the buffer is a null pointer");
  if (true_lb < 0 ||
      (msync(reinterpret_cast<void*>(true_lb & -page), 1, MS_ASYNC) != 0 && errno == ENOMEM)) {
    throw Error(MPI_ERR_BUFFER,
                "the buffer is null or MPI_BOTTOM, and the datatype's {} is no address; Fortran's "
                "MPI_Address keeps only 32 bits, so use MPI_Get_address",
                true_lb);
  }
}

void Datatype::reject_count(std::int64_t count) const {
  check_count(count);
  throw Error(MPI_ERR_COUNT, "{} items of {} bytes with extent {} exceed the address space", count,
              size, extent);
}

MPI_Datatype new_handle(const Datatype& type) {
  if (type.predefined) return type.handle;
  if (type.handle_references == 0) type.handle = detail::derived_types.insert(type.share());
  ++type.handle_references;
  return type.handle;
}

void release(const Datatype& type) {
  if (type.predefined) return;
  if (type.handle_references == 1) type.attributes.clear(type.handle);
  if (--type.handle_references == 0) detail::derived_types.erase(type.handle);
}

std::int64_t element_start(const Datatype& type, std::int64_t byte) {
  if (type.basic != nullptr) return byte - byte % type.basic->size;
  std::int64_t start = byte - byte % type.size;
  for (const auto& [part, count] : type.parts) {
    if (byte - start < count * part->size) return start + element_start(*part, byte - start);
    start += count * part->size;
  }
  return byte;
}

std::int64_t elements_in(const Datatype& type, std::int64_t bytes) {
  return convert(type, bytes, &Datatype::size, &Datatype::elements).value_or(MPI_UNDEFINED);
}

std::int64_t bytes_in(const Datatype& type, std::int64_t elements) {
  return convert(type, elements, &Datatype::elements, &Datatype::size).value_or(0);
}

}  // namespace tidelock::mpi

namespace tidelock::api {
using namespace mpi;

void Type_commit(MPI_Datatype* datatype) { any_datatype_of(*datatype).committed = true; }

void Type_free(MPI_Datatype* datatype) {
  const Datatype& type = any_datatype_of(*datatype);
  if (type.predefined) throw Error(MPI_ERR_TYPE, "a predefined datatype cannot be freed");
  release(type);
  *datatype = MPI_DATATYPE_NULL;
}

void Type_set_name(MPI_Datatype datatype, const char* type_name) {
  any_datatype_of(datatype).name = object_name(type_name);
}

void Type_get_name(MPI_Datatype datatype, char* type_name, int* resultlen) {
  const std::string name =
      datatype == MPI_DATATYPE_NULL ? "MPI_DATATYPE_NULL" : any_datatype_of(datatype).name;
  *resultlen = copy_string(name, type_name, MPI_MAX_OBJECT_NAME);
}

void Type_set_attr(MPI_Datatype datatype, int type_keyval, void* attribute_val) {
  any_datatype_of(datatype).attributes.set(datatype, type_keyval, attribute_val);
}

void Type_get_attr(MPI_Datatype datatype, int type_keyval, void* attribute_val, int* flag) {
  any_datatype_of(datatype).attributes.get(datatype, type_keyval, attribute_val, flag);
}

void Type_delete_attr(MPI_Datatype datatype, int type_keyval) {
  any_datatype_of(datatype).attributes.erase(datatype, type_keyval);
}

}  // namespace tidelock::api
