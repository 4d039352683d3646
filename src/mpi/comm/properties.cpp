// What a program can ask of a communicator, or set on it, without talking to anybody.
#include <algorithm>
#include <array>

#include "mpi/binding/api.hpp"
#include "mpi/comm/comm.hpp"
#include "mpi/core/strings.hpp"

namespace tidelock::mpi {
namespace {

constexpr std::array kAssertions{"mpi_assert_no_any_tag", "mpi_assert_no_any_source",
                                 "mpi_assert_exact_length", "mpi_assert_allow_overtaking",
                                 "mpi_assert_strict_persistent_collective_ordering"};

int compare(const Comm& one, const Comm& other) {
  if (&one == &other) return MPI_IDENT;
  if (one.inter() != other.inter()) return MPI_UNEQUAL;
  static_assert(MPI_IDENT < MPI_SIMILAR && MPI_SIMILAR < MPI_UNEQUAL);
  const int worst = std::max(one.group->compare(*other.group), one.peers().compare(other.peers()));
  return worst == MPI_IDENT ? MPI_CONGRUENT : worst;
}

}  // namespace

void apply_hints(Comm& comm, const Info& info) {
  for (const char* key : kAssertions) {
    const std::optional<std::string_view> value = info.get(key);
    if (value == "true" || value == "false") comm.hints.set(key, *value);
  }
}

}  // namespace tidelock::mpi

namespace tidelock::api {

using namespace mpi;

void Comm_size(MPI_Comm comm, int* size) { *size = comm_of(comm).size(); }

void Comm_rank(MPI_Comm comm, int* rank) { *rank = comm_of(comm).rank(); }

void Comm_group(MPI_Comm comm, MPI_Group* group) { *group = new_handle(comm_of(comm).group); }

void Comm_test_inter(MPI_Comm comm, int* flag) { *flag = comm_of(comm).inter(); }

void Comm_remote_size(MPI_Comm comm, int* size) { *size = intercomm_of(comm).peers().size(); }

void Comm_remote_group(MPI_Comm comm, MPI_Group* group) {
  *group = new_handle(intercomm_of(comm).remote_group);
}

void Comm_compare(MPI_Comm comm1, MPI_Comm comm2, int* result) {
  *result = compare(comm_of(comm1), comm_of(comm2));
}

void Comm_free(MPI_Comm* comm) {
  free_handle(*comm);
  *comm = MPI_COMM_NULL;
}

void Comm_set_name(MPI_Comm comm, const char* comm_name) {
  comm_of(comm).name = object_name(comm_name);
}

void Comm_get_name(MPI_Comm comm, char* comm_name, int* resultlen) {
  const std::string name = comm == MPI_COMM_NULL ? "MPI_COMM_NULL" : comm_of(comm).name;
  *resultlen = copy_string(name, comm_name, MPI_MAX_OBJECT_NAME);
}

void Comm_set_info(MPI_Comm comm, MPI_Info info) { apply_hints(comm_of(comm), info_of(info)); }

void Comm_get_info(MPI_Comm comm, MPI_Info* info_used) {
  const Info& hints = comm_of(comm).hints;
  Info used;
  for (const char* key : kAssertions) used.set(key, hints.get(key).value_or("false"));
  used.set("mpi_memory_alloc_kinds", "mpi,system");
  *info_used = new_handle(std::move(used));
}

void Comm_set_attr(MPI_Comm comm, int comm_keyval, void* attribute_val) {
  comm_of(comm).attributes.set(comm, comm_keyval, attribute_val);
}

void Comm_get_attr(MPI_Comm comm, int comm_keyval, void* attribute_val, int* flag) {
  comm_of(comm).attributes.get(comm, comm_keyval, attribute_val, flag);
}

void Comm_delete_attr(MPI_Comm comm, int comm_keyval) {
  comm_of(comm).attributes.erase(comm, comm_keyval);
}

void Comm_set_errhandler(MPI_Comm comm, MPI_Errhandler errhandler) {
  comm_of(comm).errhandler.set(comm, errhandler);
}

void Comm_get_errhandler(MPI_Comm comm, MPI_Errhandler* errhandler) {
  *errhandler = comm_of(comm).errhandler.get();
}

void Comm_call_errhandler(MPI_Comm comm, int errorcode) {
  comm_of(comm);
  throw_for_program(errorcode);
}

}  // namespace tidelock::api
