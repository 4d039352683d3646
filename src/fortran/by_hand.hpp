// The routines whose meaning in Fortran differs from C's. Generated code converts their arguments.
#pragma once

#include <mpi.h>

namespace tidelock::fortran::by_hand {

// The callbacks are Fortran subroutines, despite their types.
int Comm_create_keyval(MPI_Comm_copy_attr_function* on_copy,
                       MPI_Comm_delete_attr_function* on_delete, int* keyval, void* extra_state);
int Type_create_keyval(MPI_Type_copy_attr_function* on_copy,
                       MPI_Type_delete_attr_function* on_delete, int* keyval, void* extra_state);
int Win_create_keyval(MPI_Win_copy_attr_function* on_copy, MPI_Win_delete_attr_function* on_delete,
                      int* keyval, void* extra_state);
int Keyval_create(MPI_Copy_function* on_copy, MPI_Delete_function* on_delete, int* keyval,
                  void* extra_state);
int Grequest_start(MPI_Grequest_query_function* on_query, MPI_Grequest_free_function* on_free,
                   MPI_Grequest_cancel_function* on_cancel, void* extra_state,
                   MPI_Request* request);

// Fortran gets the value of an attribute that is predefined or its own, where C gets the address.
int Comm_get_attr(MPI_Comm comm, int keyval, MPI_Aint* value, int* flag);
int Type_get_attr(MPI_Datatype type, int keyval, MPI_Aint* value, int* flag);
int Win_get_attr(MPI_Win win, int keyval, MPI_Aint* value, int* flag);
int Attr_get(MPI_Comm comm, int keyval, int* value, int* flag);

// Lengths leave out C's final null.
int Info_get_string(MPI_Info info, const char* key, int* buflen, char* value, int* flag);

// Keeps the low 32 bits, which is enough to subtract one address from another.
int Address(const void* location, MPI_Aint* address);

}  // namespace tidelock::fortran::by_hand
