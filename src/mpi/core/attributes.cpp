// Keyvals, the order of their callbacks, and the predefined attributes of communicators.
#include "mpi/core/attributes.hpp"

#include <mpi-ext.h>

#include <algorithm>
#include <climits>
#include <map>
#include <set>

#include "mpi/binding/api.hpp"
#include "mpi/core/error_codes.hpp"
#include "mpi/core/integer_attributes.hpp"
#include "mpi/core/phase.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/threads.hpp"

namespace tidelock::mpi {

struct Keyval {
  int id;
  ObjectKind kind;
  CopyAttribute on_copy;
  DeleteAttribute on_delete;
  bool freed = false;
};

namespace {

// A freed keyval stays here, and stays usable, until its last attribute is gone.
std::map<int, std::shared_ptr<Keyval>> keyvals;
int next_keyval = 0x1000;

thread_local MPI_Aint unboxed = 0;  // an integer on its way from Fortran
auto& boxes = *new std::set<const void*>;

void free_box(const MPI_Aint* box) {
  boxes.erase(box);
  delete box;
}

std::shared_ptr<Keyval> keyval_of(int id, ObjectKind kind) {
  const auto found = keyvals.find(id);
  if (found == keyvals.end()) {
    throw Error(MPI_ERR_KEYVAL, "keyval {} is predefined, freed or never created", id);
  }
  if (found->second->kind != kind) {
    throw Error(MPI_ERR_KEYVAL, "keyval {} was created for another kind of object", id);
  }
  return found->second;
}

// Forgets a freed keyval that only the map and the caller still hold.
void let_go(const std::shared_ptr<Keyval>& key) {
  if (key->freed && key.use_count() == 2) keyvals.erase(key->id);
}

void free_keyval(int* id, ObjectKind kind) {
  auto key = keyval_of(*id, kind);
  key->freed = true;
  let_go(key);
  *id = MPI_KEYVAL_INVALID;
}

void check_callback(int code, const char* which, int id) {
  if (code != MPI_SUCCESS) throw Error(code, "the {} callback of keyval {} failed", which, id);
}

int* predefined_attribute(int id) {
  static std::map<int, int> values = {{MPI_TAG_UB, INT_MAX},
                                      {MPI_IO, MPI_ANY_SOURCE},
                                      {MPI_HOST, MPI_PROC_NULL},
                                      {MPI_WTIME_IS_GLOBAL, 0},
                                      {MPIX_FT, 1},
                                      {MPI_APPNUM, program_number},
                                      {MPI_UNIVERSE_SIZE, universe_size}};
  if (id == MPI_LASTUSEDCODE) return last_used_code();
  const auto found = values.find(id);
  return found == values.end() ? nullptr : &found->second;
}

template <class Handle>
void create_c_keyval(int (*copy)(Handle, int, void*, void*, void*, int*),
                     int (*destroy)(Handle, int, void*, void*), int* id, void* state) {
  CopyAttribute on_copy;
  DeleteAttribute on_delete;
  if (value_of(copy) == value_of(MPI_COMM_DUP_FN)) {  // the same for all three kinds
    on_copy = [](std::uintptr_t, int, void* value, void** result, int* keep) {
      *result = value;
      *keep = 1;
      return MPI_SUCCESS;
    };
  } else if (copy != nullptr) {
    on_copy = [=](std::uintptr_t owner, int key, void* value, void** result, int* keep) {
      return copy(handle_from<Handle>(owner), key, state, value, static_cast<void*>(result), keep);
    };
  }
  if (destroy != nullptr) {
    on_delete = [=](std::uintptr_t owner, int key, void* value) {
      return destroy(handle_from<Handle>(owner), key, value, state);
    };
  }
  *id = create_keyval(AttributeOwner(Handle{}).kind, on_copy, on_delete);
}

}  // namespace

int create_keyval(ObjectKind kind, CopyAttribute on_copy, DeleteAttribute on_delete) {
  if (next_keyval == INT_MAX) throw Error(MPI_ERR_NO_MEM, "every keyval has been used");
  const int id = next_keyval++;
  keyvals[id] =
      std::make_shared<Keyval>(Keyval{id, kind, std::move(on_copy), std::move(on_delete)});
  return id;
}

// On a little-endian machine the box also serves C as the int that Fortran's MPI_Attr_put stored.
Attributes::Entry Attributes::make_entry(std::shared_ptr<Keyval> key, void* value) {
  if (value != &unboxed) return {std::move(key), value, nullptr};
  const std::shared_ptr<MPI_Aint> box(new MPI_Aint(unboxed), free_box);
  boxes.insert(box.get());
  return {std::move(key), box.get(), box};
}

void Attributes::set(AttributeOwner owner, int keyval, void* value) {
  Entry entry = make_entry(keyval_of(keyval, owner.kind), value);
  while (erase_one(owner, entry.key.get())) {
  }  // another thread may set it during the callback
  entries_.push_back(std::move(entry));
}

void Attributes::get(AttributeOwner owner, int keyval, void* value_out, int* flag) const {
  void*& value = deref(static_cast<void**>(value_out), "attribute_val");
  *flag = 1;
  if (int* predefined = owner.kind == ObjectKind::kComm ? predefined_attribute(keyval) : nullptr) {
    value = predefined;
    return;
  }
  const auto found = std::ranges::find(entries_.rbegin(), entries_.rend(),
                                       keyval_of(keyval, owner.kind), &Entry::key);
  *flag = found != entries_.rend();
  if (*flag != 0) value = found->value;
}

bool Attributes::has_value(const void* value) const {
  return std::ranges::find(entries_, value, &Entry::value) != entries_.end();
}

void Attributes::erase(AttributeOwner owner, int keyval) {
  const Keyval* key = keyval_of(keyval, owner.kind).get();
  erase_one(owner, key);
}

bool Attributes::erase_one(AttributeOwner owner, const Keyval* wanted) {
  static std::uint64_t deletions = 0;
  const auto found = std::find_if(entries_.rbegin(), entries_.rend(), [&](const Entry& entry) {
    return entry.deletion == 0 && (wanted == nullptr || entry.key.get() == wanted);
  });
  if (found == entries_.rend()) return false;
  const auto key = found->key;
  const std::uint64_t deletion = found->deletion = ++deletions;
  const int code = key->on_delete
                       ? port::call_out(key->on_delete, owner.handle, key->id, found->value)
                       : MPI_SUCCESS;
  // Searches again, because the callback or another thread may have changed other attributes.
  const auto entry = std::ranges::find(entries_, deletion, &Entry::deletion);
  entry->deletion = 0;
  check_callback(code, "delete", key->id);
  entries_.erase(entry);
  let_go(key);
  return true;
}

void Attributes::copy_to(AttributeOwner owner, Attributes& duplicate) const {
  for (const auto& [key, value, box, deletion] : std::vector(entries_)) {
    if (!key->on_copy || deletion != 0) continue;
    void* copy = nullptr;
    int keep = 0;
    check_callback(port::call_out(key->on_copy, owner.handle, key->id, value, &copy, &keep), "copy",
                   key->id);
    if (keep == 0) continue;
    duplicate.entries_.push_back(copy == value ? Entry{key, value, box} : make_entry(key, copy));
  }
}

void Attributes::clear(AttributeOwner owner) {
  while (erase_one(owner, nullptr)) {
  }
}

}  // namespace tidelock::mpi

void* tidelock_attribute_from_integer(MPI_Aint integer) {
  return &(tidelock::mpi::unboxed = integer);
}

MPI_Aint tidelock_attribute_to_integer(void* value) {
  const tidelock::mpi::port::Entry entry;
  return tidelock::mpi::boxes.contains(value) ? *static_cast<MPI_Aint*>(value)
                                              : reinterpret_cast<MPI_Aint>(value);
}

namespace tidelock::api {
using namespace mpi;

void Comm_create_keyval(MPI_Comm_copy_attr_function* copy, MPI_Comm_delete_attr_function* destroy,
                        int* keyval, void* extra_state) {
  create_c_keyval(copy, destroy, keyval, extra_state);
}

void Type_create_keyval(MPI_Type_copy_attr_function* copy, MPI_Type_delete_attr_function* destroy,
                        int* keyval, void* extra_state) {
  create_c_keyval(copy, destroy, keyval, extra_state);
}

void Win_create_keyval(MPI_Win_copy_attr_function* copy, MPI_Win_delete_attr_function* destroy,
                       int* keyval, void* extra_state) {
  create_c_keyval(copy, destroy, keyval, extra_state);
}

void Comm_free_keyval(int* keyval) { free_keyval(keyval, ObjectKind::kComm); }

void Type_free_keyval(int* keyval) { free_keyval(keyval, ObjectKind::kType); }

void Win_free_keyval(int* keyval) { free_keyval(keyval, ObjectKind::kWin); }

}  // namespace tidelock::api
