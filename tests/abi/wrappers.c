// What the generated entry points do themselves: null checks, narrowing, aliases and refusals.
#include <limits.h>
#include <mpi-ext.h>
#include <string.h>

#include "harness/check.h"

static int barriers;

int MPI_Barrier(MPI_Comm comm) {
  ++barriers;
  return PMPI_Barrier(comm);
}

static void check_message(int code, const char* expected) {
  char message[MPI_MAX_ERROR_STRING];
  int length;
  CHECK_MPI(MPI_Error_string(code, message, &length));
  CHECK_MSG(strstr(message, expected), "'%s' does not mention %s", message, expected);
}

static void null_pointers(void) {
  MPI_Datatype type;
  CHECK_CLASS(MPI_Comm_rank(MPI_COMM_WORLD, NULL), MPI_ERR_ARG);
  check_message(MPI_ERR_ARG, "rank is a null pointer");
  CHECK_CLASS(MPI_Comm_free(NULL), MPI_ERR_ARG);
  CHECK_CLASS(MPI_Win_free(NULL), MPI_ERR_ARG);
  CHECK_CLASS(MPI_Type_size(MPI_INT, NULL), MPI_ERR_ARG);
  CHECK_CLASS(MPI_Comm_set_name(MPI_COMM_WORLD, NULL), MPI_ERR_ARG);
  CHECK_CLASS(MPI_Type_indexed(1, NULL, NULL, MPI_INT, &type), MPI_ERR_ARG);
  CHECK_MPI(MPI_Waitall(0, NULL, MPI_STATUSES_IGNORE));
}

static void large_counts(void) {
  MPI_Datatype huge;
  MPI_Count size;
  int plain[4];
  CHECK_MPI(MPI_Type_contiguous_c(INT_MAX + 1L, MPI_BYTE, &huge));
  CHECK_MPI(MPI_Type_size_c(huge, &size));
  CHECK_EQ(size, INT_MAX + 1L);
  CHECK_MPI(MPI_Type_size(huge, plain));
  CHECK_EQ(plain[0], MPI_UNDEFINED);
  CHECK_CLASS(MPI_Type_get_envelope(huge, plain, plain + 1, plain + 2, plain + 3), MPI_ERR_TYPE);
  CHECK_MPI(MPI_Type_free(&huge));
}

static void old_names_and_conversions(void) {
  MPI_Datatype type;
  MPI_Aint lower, upper, extent;
  CHECK_MPI(MPI_Type_struct(1, (int[]){2}, (MPI_Aint[]){8}, (MPI_Datatype[]){MPI_INT}, &type));
  CHECK_MPI(MPI_Type_lb(type, &lower));
  CHECK_MPI(MPI_Type_ub(type, &upper));
  CHECK_MPI(MPI_Type_extent(type, &extent));
  CHECK(lower == 8 && upper == 16 && extent == 8);
  CHECK(MPI_Type_f2c(MPI_Type_toint(type)) == type);
  CHECK(MPI_Comm_fromint(MPI_Comm_c2f(MPI_COMM_SELF)) == MPI_COMM_SELF);
  CHECK_MPI(MPI_Type_free(&type));

  MPI_Status status = {.MPI_TAG = 7};
  MPI_Fint integers[MPI_F_STATUS_SIZE];
  CHECK_MPI(MPI_Status_c2f(&status, integers));
  CHECK_EQ(integers[MPI_F_TAG]++, 7);
  CHECK_MPI(MPI_Status_f2c(integers, &status));
  CHECK_EQ(status.MPI_TAG, 8);
}

static void abi_queries(void) {
  MPI_Info info;
  char value[8];
  int major, minor, found, yes, no;
  CHECK_MPI(MPI_Abi_get_version(&major, &minor));
  CHECK(major == 1 && minor == 0);
  CHECK_MPI(MPI_Abi_get_fortran_info(&info));
  CHECK_MPI(MPI_Info_get(info, "mpi_integer_size", sizeof value - 1, value, &found));
  CHECK(found && strcmp(value, "4") == 0);
  CHECK_CLASS(MPI_Abi_set_fortran_info(info), MPI_ERR_ABI);
  CHECK_MPI(MPI_Info_free(&info));
  CHECK_MPI(MPI_Abi_get_fortran_booleans(sizeof yes, &yes, &no, &found));
  CHECK(found && yes == 1 && no == 0);
}

static void unsupported(void) {
  const int refused = MPI_ERR_UNSUPPORTED_OPERATION;
  MPI_Session session;
  MPI_Comm clients;
  int provided;
  CHECK_CLASS(MPI_Register_datarep("x", NULL, NULL, NULL, NULL), refused);
  check_message(refused, "MPI_Register_datarep");
  CHECK_CLASS(MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session), refused);
  CHECK_CLASS(MPI_T_init_thread(MPI_THREAD_SINGLE, &provided), refused);
  CHECK_CLASS(MPI_Comm_accept("x", MPI_INFO_NULL, 0, MPI_COMM_WORLD, &clients), refused);
  check_message(refused, "MPI_Comm_accept");
}

int main(int argc, char** argv) {
  if (argc > 1) return MPI_Barrier(MPI_COMM_WORLD);  // before MPI_Init
  CHECK_MPI(MPI_Init(&argc, &argv));
  CHECK_MPI(MPI_Errhandler_set(MPI_COMM_WORLD, MPI_ERRORS_RETURN));
  null_pointers();
  large_counts();
  old_names_and_conversions();
  abi_queries();
  unsupported();
  CHECK_MPI(MPI_Barrier(MPI_COMM_WORLD));
  CHECK_MPI(MPI_Finalize());
  CHECK_EQ(barriers, 1);
  return 0;
}
