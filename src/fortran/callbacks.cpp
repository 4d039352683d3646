// Lets the library call Fortran subroutines for attributes and generalized requests.
#include <bit>
#include <memory>
#include <mutex>
#include <set>
#include <tuple>

#include "fortran/by_hand.hpp"
#include "fortran/convert.hpp"

// Operators and error handlers need no such help. C passes them their handle by address, and the
// low half of a handle is its Fortran value.
static_assert(std::endian::native == std::endian::little);

namespace tidelock::fortran::by_hand {
namespace {

// `Value` is the Fortran type of an attribute: an address, or an INTEGER under the old names.
template <class Value>
using Copy = void(int* owner, int* keyval, Value* extra, Value* in, Value* out, int* flag,
                  int* ierror);
template <class Value>
using Delete = void(int* owner, int* keyval, Value* value, Value* extra, int* ierror);

template <class Value>
Value from_attribute(void* value) {
  return static_cast<Value>(reinterpret_cast<MPI_Aint>(value));
}

struct Keyval {
  void* on_copy;
  void* on_delete;
  void* extra_state;
  bool operator<(const Keyval& other) const {
    return std::tie(on_copy, on_delete, extra_state) <
           std::tie(other.on_copy, other.on_delete, other.extra_state);
  }
};

// C never says when a keyval's last attribute has gone, so these are kept, and shared if equal.
Keyval* keep(const Keyval& callbacks) {
  static std::mutex mutex;
  static auto& kept = *new std::set<Keyval>;
  const std::lock_guard lock(mutex);
  return const_cast<Keyval*>(&*kept.insert(callbacks).first);
}

template <class Value, class Handle>
int copy_attribute(Handle handle, int keyval, void* state, void* value, void* copy, int* flag) {
  const auto& callbacks = *static_cast<const Keyval*>(state);
  int owner = to_fortran(handle);
  auto extra = from_attribute<Value>(callbacks.extra_state);
  auto in = static_cast<Value>(tidelock_attribute_to_integer(value));
  const Value before = in;
  Value out = 0;
  int code = MPI_SUCCESS;
  reinterpret_cast<Copy<Value>*>(callbacks.on_copy)(&owner, &keyval, &extra, &in, &out, flag,
                                                    &code);
  // An unchanged value stays what it was, which may be an address from C.
  *static_cast<void**>(copy) = out == before ? value : tidelock_attribute_from_integer(out);
  return code;
}

template <class Value, class Handle>
int delete_attribute(Handle handle, int keyval, void* value, void* state) {
  const auto& callbacks = *static_cast<const Keyval*>(state);
  int owner = to_fortran(handle);
  auto extra = from_attribute<Value>(callbacks.extra_state);
  auto in = static_cast<Value>(tidelock_attribute_to_integer(value));
  int code = MPI_SUCCESS;
  reinterpret_cast<Delete<Value>*>(callbacks.on_delete)(&owner, &keyval, &in, &extra, &code);
  return code;
}

template <class Value>
int create_keyval(auto create, auto* on_copy, auto* on_delete, int* keyval, void* extra_state) {
  return create(
      copy_attribute<Value>, delete_attribute<Value>, keyval,
      keep({reinterpret_cast<void*>(on_copy), reinterpret_cast<void*>(on_delete), extra_state}));
}

struct Grequest {
  void (*on_query)(MPI_Aint* extra, MPI_Status* status, int* ierror);
  void (*on_free)(MPI_Aint* extra, int* ierror);
  void (*on_cancel)(MPI_Aint* extra, int* complete, int* ierror);
  MPI_Aint extra;
};

int query_request(void* state, MPI_Status* status) {
  auto& request = *static_cast<Grequest*>(state);
  int code = MPI_SUCCESS;
  request.on_query(&request.extra, status, &code);
  return code;
}

int free_request(void* state) {
  const std::unique_ptr<Grequest> request(static_cast<Grequest*>(state));
  int code = MPI_SUCCESS;
  request->on_free(&request->extra, &code);
  return code;
}

int cancel_request(void* state, int complete) {
  auto& request = *static_cast<Grequest*>(state);
  int code = MPI_SUCCESS;
  request.on_cancel(&request.extra, &complete, &code);
  return code;
}

}  // namespace

int Comm_create_keyval(MPI_Comm_copy_attr_function* on_copy,
                       MPI_Comm_delete_attr_function* on_delete, int* keyval, void* extra_state) {
  return create_keyval<MPI_Aint>(PMPI_Comm_create_keyval, on_copy, on_delete, keyval, extra_state);
}

int Type_create_keyval(MPI_Type_copy_attr_function* on_copy,
                       MPI_Type_delete_attr_function* on_delete, int* keyval, void* extra_state) {
  return create_keyval<MPI_Aint>(PMPI_Type_create_keyval, on_copy, on_delete, keyval, extra_state);
}

int Win_create_keyval(MPI_Win_copy_attr_function* on_copy, MPI_Win_delete_attr_function* on_delete,
                      int* keyval, void* extra_state) {
  return create_keyval<MPI_Aint>(PMPI_Win_create_keyval, on_copy, on_delete, keyval, extra_state);
}

int Keyval_create(MPI_Copy_function* on_copy, MPI_Delete_function* on_delete, int* keyval,
                  void* extra_state) {
  return create_keyval<int>(PMPI_Keyval_create, on_copy, on_delete, keyval, extra_state);
}

int Grequest_start(MPI_Grequest_query_function* on_query, MPI_Grequest_free_function* on_free,
                   MPI_Grequest_cancel_function* on_cancel, void* extra_state,
                   MPI_Request* request) {
  auto* state = new Grequest{std::bit_cast<decltype(Grequest::on_query)>(on_query),
                             std::bit_cast<decltype(Grequest::on_free)>(on_free),
                             std::bit_cast<decltype(Grequest::on_cancel)>(on_cancel),
                             from_attribute<MPI_Aint>(extra_state)};
  const int code = PMPI_Grequest_start(query_request, free_request, cancel_request, state, request);
  if (code != MPI_SUCCESS) delete state;
  return code;
}

}  // namespace tidelock::fortran::by_hand

// The predefined callbacks, which in Fortran are real subroutines.
extern "C" {

void mpi_null_copy_fn_(int*, int*, void*, void*, void*, int* flag, int* ierror) {
  *flag = 0;
  *ierror = MPI_SUCCESS;
}

void mpi_dup_fn_(int*, int*, int*, const int* in, int* out, int* flag, int* ierror) {
  *out = *in;
  *flag = 1;
  *ierror = MPI_SUCCESS;
}

void mpi_comm_dup_fn_(int*, int*, MPI_Aint*, const MPI_Aint* in, MPI_Aint* out, int* flag,
                      int* ierror) {
  *out = *in;
  *flag = 1;
  *ierror = MPI_SUCCESS;
}

void mpi_null_delete_fn_(int*, int*, void*, void*, int* ierror) { *ierror = MPI_SUCCESS; }

[[gnu::alias("mpi_null_copy_fn_")]] decltype(mpi_null_copy_fn_) mpi_comm_null_copy_fn_,
    mpi_type_null_copy_fn_, mpi_win_null_copy_fn_;
[[gnu::alias("mpi_comm_dup_fn_")]] decltype(mpi_comm_dup_fn_) mpi_type_dup_fn_, mpi_win_dup_fn_;
[[gnu::alias("mpi_null_delete_fn_")]] decltype(mpi_null_delete_fn_) mpi_comm_null_delete_fn_,
    mpi_type_null_delete_fn_, mpi_win_null_delete_fn_;
// These are passed only to MPI_Register_datarep, which calls nothing.
[[gnu::alias("mpi_null_delete_fn_")]] decltype(mpi_null_delete_fn_) mpi_conversion_fn_null_,
    mpi_conversion_fn_null_c_;
}
