// Calls a collective in its blocking, nonblocking or persistent form.
#pragma once

#include <mpi.h>

enum class Form { kBlocking, kNonblocking, kPersistent };

template <class Blocking, class Nonblocking, class Persistent, class... Arguments>
int call_in_form(Form form, Blocking blocking, Nonblocking nonblocking, Persistent persistent,
                 Arguments... arguments) {
  if (form == Form::kBlocking) return blocking(arguments...);
  MPI_Request request = MPI_REQUEST_NULL;
  int code = form == Form::kNonblocking ? nonblocking(arguments..., &request)
                                        : persistent(arguments..., MPI_INFO_NULL, &request);
  if (code != MPI_SUCCESS) return code;
  if (form == Form::kPersistent) code = MPI_Start(&request);
  if (code == MPI_SUCCESS) code = MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
  return code;
}

#define IN_FORM(form, Name, Iname, ...) \
  call_in_form(form, MPI_##Name, MPI_##Iname, MPI_##Name##_init, __VA_ARGS__)
