// Assertions for MPI test programs in C or C++. A failed one says where and why, and ends the job.
#pragma once

#include <mpi.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>

__attribute__((noreturn, format(printf, 3, 4))) static inline void check_failed(const char* file,
                                                                                int line,
                                                                                const char* format,
                                                                                ...) {
  char why[1024];
  va_list arguments;
  va_start(arguments, format);
  vsnprintf(why, sizeof why, format, arguments);
  va_end(arguments);
  int started = 0;
  int finished = 0;
  int rank = -1;
  MPI_Initialized(&started);
  MPI_Finalized(&finished);
  if (started && !finished) MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  // The harness looks for these words, since an expelled rank cannot end the others' job.
  fprintf(stderr, "CHECK failed on rank %d at %s:%d: %s\n", rank, file, line, why);
  fflush(stdout);
  if (started && !finished) MPI_Abort(MPI_COMM_WORLD, 1);
  _Exit(1);
}

static inline int error_class_of(int code) {
  int error_class = code;
  if (code != MPI_SUCCESS) MPI_Error_class(code, &error_class);
  return error_class;
}

static inline void check_class(const char* file, int line, const char* call, int code,
                               int expected) {
  if (error_class_of(code) == expected) return;
  char message[MPI_MAX_ERROR_STRING] = "";
  int length = 0;
  MPI_Error_string(code, message, &length);
  check_failed(file, line, "%s gave class %d (%s), expected %d", call, error_class_of(code),
               message, expected);
}

static inline void check_equal(const char* file, int line, const char* text, long long actual,
                               long long expected) {
  if (actual == expected) return;
  check_failed(file, line, "%s is %lld, expected %lld", text, actual, expected);
}

// Takes printf's arguments after the condition.
#define CHECK_MSG(condition, ...) \
  ((condition) ? (void)0 : check_failed(__FILE__, __LINE__, __VA_ARGS__))
#define CHECK(condition) CHECK_MSG(condition, "%s", #condition)
// For integers.
#define CHECK_EQ(actual, expected) \
  check_equal(__FILE__, __LINE__, #actual, (long long)(actual), (long long)(expected))
#define CHECK_CLASS(call, expected) check_class(__FILE__, __LINE__, #call, (call), (expected))
#define CHECK_MPI(call) check_class(__FILE__, __LINE__, #call, (call), MPI_SUCCESS)
