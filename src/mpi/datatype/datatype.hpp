// Datatypes, and the lookup from their handles.
#pragma once

#include <mpi.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "data/reduce.hpp"
#include "mpi/core/attributes.hpp"
#include "mpi/core/handles.hpp"
#include "mpi/datatype/layout.hpp"

namespace tidelock::mpi {

struct Datatype;
using DatatypePtr = std::shared_ptr<const Datatype>;

// The standard's groups of predefined types, which decide the operators that apply.
enum class TypeFamily : std::uint8_t { kNone, kInteger, kFloat, kComplex, kLogical, kByte, kPair };

// The arguments that made a type, as MPI_Type_get_contents returns them.
struct Recipe {
  int combiner = MPI_COMBINER_NAMED;
  std::vector<int> integers;
  std::vector<MPI_Aint> addresses;
  std::vector<MPI_Count> large_counts;
  std::vector<DatatypePtr> types;
};

// Bytes [begin, end), counted from a buffer's address.
struct ByteSpan {
  std::int64_t begin = 0;
  std::int64_t end = 0;
};

struct Datatype : std::enable_shared_from_this<Datatype> {
  std::int64_t size = 0;  // packed, so without any padding
  std::int64_t lb = 0;
  std::int64_t extent = 0;
  std::int64_t true_lb = 0;
  std::int64_t true_extent = 0;
  // Any count of it is one block of count * size bytes, which starts at true_lb.
  bool dense = false;
  bool predefined = false;
  // The one predefined type that it is built from (itself, if predefined), or null if it mixes
  // several or has none. `element` and `family` are that type's, or kCount and kNone.
  const Datatype* basic = nullptr;
  Element element = Element::kCount;
  TypeFamily family = TypeFamily::kNone;
  Layout layout;

  // The type signature: `count` copies of each part in turn. Empty for a single value.
  struct Part {
    DatatypePtr type;
    std::int64_t count;
  };
  std::vector<Part> parts;
  std::int64_t elements = 0;  // as MPI_Get_elements counts them
  std::int64_t alignment = 1;
  // The size of its largest predefined item, if each lies at a multiple of its own size, which is a
  // power of two. Otherwise 0.
  std::int64_t largest_aligned = 1;
  bool resized = false;  // its bounds were set explicitly, here or in a type that it contains
  Recipe recipe;

  // What a program may change after construction.
  mutable bool committed = false;
  mutable MPI_Datatype handle = MPI_DATATYPE_NULL;
  mutable int handle_references = 0;
  mutable std::string name;
  mutable Attributes attributes;

  // Keeps the type alive past MPI_Type_free. Costs nothing for a predefined type.
  DatatypePtr share() const {
    return predefined ? DatatypePtr(DatatypePtr(), this) : shared_from_this();
  }

  // The packed size of `count` items. Throws MPI_ERR_COUNT if it is negative or overflows.
  std::int64_t bytes(std::int64_t count) const {
    std::int64_t total = 0;
    std::int64_t reach = 0;
    if (count < 0 || __builtin_mul_overflow(count, size, &total) ||
        __builtin_mul_overflow(count, extent, &reach)) [[unlikely]] {
      reject_count(count);
    }
    return total;
  }

  // The least span that holds every byte of `count` items. `count` has passed bytes().
  ByteSpan span(std::int64_t count) const {
    if (count == 0 || size == 0) return {};
    const std::int64_t last = (count - 1) * extent;
    ByteSpan result;
    if (__builtin_add_overflow(true_lb, std::min<std::int64_t>(last, 0), &result.begin) ||
        __builtin_add_overflow(true_lb + true_extent, std::max<std::int64_t>(last, 0), &result.end))
        [[unlikely]] {
      reject_count(count);
    }
    return result;
  }

  // bytes(count), after also checking that `buffer` is not null, unless it can mean MPI_BOTTOM.
  std::int64_t checked_bytes(const void* buffer, std::int64_t count) const {
    const std::int64_t total = bytes(count);
    if (buffer == nullptr && total > 0 && true_lb <= INT32_MAX) [[unlikely]] {
      require_real_address();
    }
    return total;
  }

 private:
  void require_real_address() const;
  [[noreturn]] void reject_count(std::int64_t count) const;
};

namespace detail {
inline constexpr std::uintptr_t kDatatypeNull = 0x200;
inline std::array<const Datatype*, 0x100> predefined_types{};  // by handle, from kDatatypeNull
inline HandleTable<MPI_Datatype, const Datatype> derived_types{MPI_DATATYPE_NULL, MPI_ERR_TYPE,
                                                               "datatype"};
}  // namespace detail

// Null for any other handle.
inline const Datatype* find_predefined(MPI_Datatype handle) {
  const std::uintptr_t index = value_of(handle) - detail::kDatatypeNull;
  return index < detail::predefined_types.size() ? detail::predefined_types[index] : nullptr;
}

// A type that need not be committed. Throws MPI_ERR_TYPE for a bad handle.
inline const Datatype& any_datatype_of(MPI_Datatype handle) {
  const Datatype* type = find_predefined(handle);
  return type != nullptr ? *type : detail::derived_types.get(handle);
}

// A type for communication. Throws MPI_ERR_TYPE for a bad handle or an uncommitted type.
inline const Datatype& datatype_of(MPI_Datatype handle) {
  const Datatype& type = any_datatype_of(handle);
  if (!type.committed) [[unlikely]] {
    throw Error(MPI_ERR_TYPE, "the datatype has not been committed");
  }
  return type;
}

// The type's handle, with one more reference for the program, or release(), to free.
MPI_Datatype new_handle(const Datatype& type);
void release(const Datatype& type);

// Where the predefined item starts that has this byte of packed data.
std::int64_t element_start(const Datatype& type, std::int64_t byte);
// What MPI_Get_elements reports for `bytes` of packed data: MPI_UNDEFINED if they end inside one.
std::int64_t elements_in(const Datatype& type, std::int64_t bytes);
// The reverse, for MPI_Status_set_elements.
std::int64_t bytes_in(const Datatype& type, std::int64_t elements);

}  // namespace tidelock::mpi
