// Maps the handles that programs hold to the library's objects.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "mpi/core/error.hpp"

namespace tidelock::mpi {

template <class Handle>
std::uintptr_t value_of(Handle handle) {
  return reinterpret_cast<std::uintptr_t>(handle);
}

template <class Handle>
Handle handle_from(std::uintptr_t value) {
  return reinterpret_cast<Handle>(value);  // NOLINT(performance-no-int-to-ptr)
}

// A handle is a positive `int` in disguise, so Fortran uses the same value. It holds a slot's index
// and a generation, which tells a freed handle from the slot's next 127 users.
//
//   HandleTable<MPI_Win, Window> windows{MPI_WIN_NULL, MPI_ERR_WIN, "window"};
template <class Handle, class T>
class HandleTable {
 public:
  HandleTable(Handle null, int error_class, const char* noun)
      : null_(value_of(null)), error_class_(error_class), noun_(noun) {}

  // Gives an object to a predefined handle, one of the three that follow the null handle.
  void predefine(Handle handle, std::shared_ptr<T> object) {
    predefined_.at(value_of(handle) - null_) = std::move(object);
  }

  Handle insert(std::shared_ptr<T> object) {
    if (free_.empty()) grow();
    Slot& slot = slots_[free_.back()];
    free_.pop_back();
    slot.object = std::move(object);
    return handle_from<Handle>(kFirst + slot.key);
  }

  // Null for a null, freed or garbage handle.
  T* find(Handle handle) const { return entry(handle).get(); }

  // These throw for a null, freed or garbage handle.
  T& get(Handle handle) const { return *share(handle); }
  const std::shared_ptr<T>& share(Handle handle) const {
    const std::shared_ptr<T>& object = entry(handle);
    if (!object) [[unlikely]] {
      reject(handle);
    }
    return object;
  }

  // Ends a handle and returns its object. Throws for a predefined handle too.
  std::shared_ptr<T> erase(Handle handle) {
    share(handle);
    if (value_of(handle) < kFirst) {
      throw Error(error_class_, "a predefined {} cannot be freed", noun_);
    }
    const std::uint32_t index = (value_of(handle) - kFirst) % kMaxSlots;
    free_.push_back(index);
    Slot& slot = slots_[index];
    slot.key = (slot.key + kMaxSlots) % (kMaxSlots * kGenerations);
    return std::move(slot.object);
  }

  // Calls visit(handle, object) for each handle from insert(). `visit` may insert and erase.
  template <class Visit>
  void for_each(Visit visit) const {
    for (std::size_t i = 0; i < slots_.size(); ++i) {
      if (const auto object = slots_[i].object) {
        visit(handle_from<Handle>(kFirst + slots_[i].key), *object);
      }
    }
  }

 private:
  static constexpr std::uintptr_t kFirst = 0x1000;
  static constexpr std::uintptr_t kMaxSlots = 1 << 23;
  static constexpr std::uintptr_t kGenerations = 128;

  struct Slot {
    std::uintptr_t key;  // generation * kMaxSlots + index
    std::shared_ptr<T> object;
  };

  const std::shared_ptr<T>& entry(Handle handle) const {
    const std::uintptr_t value = value_of(handle);
    if (value - null_ < predefined_.size()) return predefined_[value - null_];
    const std::uintptr_t key = value - kFirst;
    const std::uintptr_t index = key % kMaxSlots;
    return index < slots_.size() && slots_[index].key == key ? slots_[index].object
                                                             : predefined_[0];
  }

  [[gnu::noinline]] void grow() {
    if (slots_.size() == kMaxSlots) {
      throw Error(MPI_ERR_NO_MEM, "{} {} handles are in use, which is the limit", kMaxSlots, noun_);
    }
    slots_.push_back({slots_.size(), nullptr});
    free_.push_back(static_cast<std::uint32_t>(slots_.size() - 1));
  }

  [[noreturn, gnu::cold, gnu::noinline]] void reject(Handle handle) const {
    if (value_of(handle) == null_) throw Error(error_class_, "the {} is the null handle", noun_);
    throw Error(error_class_, "{} {:#x} was freed or never created", noun_, value_of(handle));
  }

  std::uintptr_t null_;
  std::vector<Slot> slots_;
  std::array<std::shared_ptr<T>, 4> predefined_;  // the first, for the null handle, stays empty
  std::vector<std::uint32_t> free_;
  int error_class_;
  const char* noun_;
};

}  // namespace tidelock::mpi
