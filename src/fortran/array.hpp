// An array as a module's call receives it: by the descriptor of an assumed-rank argument.
#pragma once

#include <ISO_Fortran_binding.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace tidelock::fortran {

struct Axis {
  std::ptrdiff_t length;  // negative for the last of an assumed-size array
  std::ptrdiff_t stride;  // in bytes
};

// flang's descriptor is the standard's. gfortran gives that only to bind(C) procedures, and gets
// components wrong in it with no trace, so it comes only from programs built with older modules.
class Array {
 public:
  Array() = delete;

  void* base() const { return standard().base_addr; }
  int rank() const { return is_gnu() ? gnu().rank : standard().rank; }

  std::size_t element_bytes() const {
    if (!is_gnu()) return standard().elem_len;
    return is_opaque() && rank() > 0 ? std::min(gnu().span, sizeof(void*)) : gnu().element_bytes;
  }

  Axis axis(int i) const {
    if (!is_gnu()) return {standard().dim[i].extent, standard().dim[i].sm};
    const Gnu::Bounds& bounds = gnu().bounds[i];
    return {bounds.upper - bounds.lower + 1,
            bounds.step * static_cast<std::ptrdiff_t>(element_bytes())};
  }

  // An unallocated array, whose bounds mean nothing, is empty too.
  bool empty() const {
    if (base() == nullptr) return true;
    for (int i = 0; i < rank(); ++i) {
      if (axis(i).length <= 0) return true;
    }
    return false;
  }

  bool contiguous() const {
    auto next = static_cast<std::ptrdiff_t>(element_bytes());
    for (int i = 0; i < rank(); ++i) {
      const auto [length, stride] = axis(i);
      if (length != 1 && stride != next) return empty();
      if (__builtin_mul_overflow(next, length, &next)) return true;  // so it is unallocated
    }
    return true;
  }

  // gfortran copies a component, such as cells%u, or an expression, and frees the copy on return.
  // Only a copy's indices start at 0. Before version 12, so do those of an array declared so.
  bool may_be_copy() const {
    if (!is_gnu() || rank() == 0) return false;
    for (int i = 0; i < rank(); ++i) {
      if (gnu().bounds[i].lower != 0) return false;
    }
    return !empty();
  }

  // For a type(c_ptr) scalar gfortran gives its value in place of its address. A class(*) scalar
  // looks the same.
  bool may_be_c_ptr() const { return is_gnu() && rank() == 0 && is_opaque(); }

  // gfortran miscounts where a section of a pointer to a component starts. Such a section looks
  // like the whole pointer, and like a polymorphic array that is wider than its declared type.
  // A null c_ptr passes: it suits an unused buffer, and C refuses it for any other.
  bool may_be_misplaced() const {
    if (!is_gnu()) return false;
    if (rank() == 0) return may_be_c_ptr() && base() != nullptr;
    return gnu().span > element_bytes() && element_bytes() > 0 && !empty();
  }

 private:
  struct Gnu {
    static constexpr std::uint8_t kVoid = 10;
    static constexpr std::uint8_t kAssumed = 11;

    struct Bounds {
      std::ptrdiff_t step, lower, upper;
    };

    void* base;
    std::ptrdiff_t offset;
    std::size_t element_bytes;
    std::int32_t version;
    std::uint8_t rank;
    std::uint8_t type;
    std::int16_t attribute;
    std::size_t span;  // the bytes of one step
    Bounds bounds[CFI_MAX_RANK];
  };

  // Where gfortran has an element's size, the standard's has a type, which is never 0, on top.
  bool is_gnu() const { return TIDELOCK_GFORTRAN && gnu().element_bytes >> 48 == 0; }
  // Whether the type is c_ptr, c_funptr or class(*). Before version 12 these have no size.
  bool is_opaque() const {
    return gnu().type == Gnu::kVoid || (gnu().type == Gnu::kAssumed && gnu().element_bytes == 0);
  }
  const Gnu& gnu() const { return *reinterpret_cast<const Gnu*>(this); }
  const CFI_cdesc_t& standard() const { return *reinterpret_cast<const CFI_cdesc_t*>(this); }
};

}  // namespace tidelock::fortran
