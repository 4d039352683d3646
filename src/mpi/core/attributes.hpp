// Keyvals, and the attributes that programs cache on communicators, datatypes and windows.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "mpi/core/handles.hpp"

namespace tidelock::mpi {

enum class ObjectKind : std::uint8_t { kComm, kType, kWin };

// The object that attributes belong to. Any of the three handles converts to it.
struct AttributeOwner {
  // NOLINTBEGIN(google-explicit-constructor)
  AttributeOwner(MPI_Comm comm) : kind(ObjectKind::kComm), handle(value_of(comm)) {}
  AttributeOwner(MPI_Datatype type) : kind(ObjectKind::kType), handle(value_of(type)) {}
  AttributeOwner(MPI_Win win) : kind(ObjectKind::kWin), handle(value_of(win)) {}
  // NOLINTEND(google-explicit-constructor)

  ObjectKind kind;
  std::uintptr_t handle;
};

// A keyval's callbacks, in any language. Each returns an MPI error code, and may be empty.
using CopyAttribute =
    std::function<int(std::uintptr_t owner, int keyval, void* value, void** copy, int* keep)>;
using DeleteAttribute = std::function<int(std::uintptr_t owner, int keyval, void* value)>;

int create_keyval(ObjectKind kind, CopyAttribute on_copy, DeleteAttribute on_delete);

struct Keyval;

// The attributes of one object. Methods throw for a bad keyval, and if a callback fails.
class Attributes {
 public:
  void set(AttributeOwner owner, int keyval, void* value);
  // MPI_*_get_attr. Answers a communicator's predefined keys too; a window answers its own first.
  void get(AttributeOwner owner, int keyval, void* value_out, int* flag) const;
  bool has_value(const void* value) const;
  void erase(AttributeOwner owner, int keyval);
  // Runs the copy callbacks, to give a duplicate of `owner` its attributes.
  void copy_to(AttributeOwner owner, Attributes& duplicate) const;
  // Runs the delete callbacks, newest first. Call it while the owner's handle still works.
  void clear(AttributeOwner owner);

 private:
  struct Entry {
    std::shared_ptr<Keyval> key;
    void* value;
    std::shared_ptr<MPI_Aint> box;  // what `value` points to, if Fortran set it
    std::uint64_t deletion = 0;     // names the call that is running its delete callback, if one is
  };
  static Entry make_entry(std::shared_ptr<Keyval> key, void* value);

  // Deletes the newest that has this key, or any key if it is null. False if there is none.
  bool erase_one(AttributeOwner owner, const Keyval* wanted);

  std::vector<Entry> entries_;  // oldest first
};

}  // namespace tidelock::mpi
