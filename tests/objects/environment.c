// Info objects, attributes, error handlers and codes, and the phases of a process.
#include <string.h>

#include "harness/check.h"

static void info(void) {
  MPI_Info first, copy;
  char text[MPI_MAX_INFO_KEY];
  int flag, length = 3;
  MPI_Info_create(&first);
  MPI_Info_set(first, "tide", "low");
  MPI_Info_set(first, "wind", "west");
  MPI_Info_set(first, "tide", "spring");
  MPI_Info_dup(first, &copy);
  MPI_Info_delete(first, "tide");
  MPI_Info_get_string(copy, "tide", &length, text, &flag);
  CHECK(flag && length == 7 && strcmp(text, "sp") == 0);
  MPI_Info_get_nthkey(copy, 1, text);
  CHECK(strcmp(text, "wind") == 0);
  MPI_Info_get_valuelen(first, "tide", &length, &flag);
  CHECK(!flag);
  MPI_Info_free(&first);
  MPI_Info_free(&copy);
}

static char deleted[8];

static int note_comm(MPI_Comm comm, int key, void* value, void* state) {
  int size = 0;
  CHECK(key != MPI_KEYVAL_INVALID && state == deleted && MPI_Comm_size(comm, &size) == MPI_SUCCESS);
  strncat(deleted, value, 1);
  return MPI_SUCCESS;
}

static int refuse(MPI_Datatype type, int key, void* value, void* state) {
  (void)type, (void)key, (void)state;
  return *(int*)value;
}

static void attributes(void) {
  int key, flag, verdict = MPI_ERR_OTHER, *value;
  MPI_Datatype copy;
  MPI_Type_create_keyval(MPI_TYPE_DUP_FN, refuse, &key, NULL);
  MPI_Type_set_attr(MPI_INT, key, &verdict);
  MPI_Type_dup(MPI_INT, &copy);
  MPI_Type_get_attr(copy, key, &value, &flag);
  CHECK(flag && value == &verdict);
  CHECK_CLASS(MPI_Comm_set_attr(MPI_COMM_WORLD, key, NULL), MPI_ERR_KEYVAL);
  CHECK_CLASS(MPI_Comm_set_attr(MPI_COMM_WORLD, MPI_TAG_UB, NULL), MPI_ERR_KEYVAL);
  CHECK_CLASS(MPI_Type_free(&copy), MPI_ERR_OTHER);
  verdict = MPI_SUCCESS;
  CHECK_MPI(MPI_Type_free(&copy));
  CHECK_MPI(MPI_Type_delete_attr(MPI_INT, key));

  // These outlive their keyvals, and MPI_Finalize deletes them newest first.
  for (int i = 0; i < 3; ++i) {
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, note_comm, &key, deleted);
    MPI_Comm_set_attr(MPI_COMM_SELF, key, &"abc"[i]);
    MPI_Comm_free_keyval(&key);
  }
}

static int last_error;

static void note_error(MPI_Comm* comm, int* code, ...) {
  CHECK(*comm == MPI_COMM_SELF);
  last_error = *code;
}

static void errors(void) {
  MPI_Errhandler handler, again;
  MPI_Comm_create_errhandler(note_error, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, handler);
  MPI_Comm_get_errhandler(MPI_COMM_SELF, &again);
  CHECK(again == handler);
  MPI_Errhandler_free(&again);
  MPI_Errhandler_free(&handler);

  char text[MPI_MAX_ERROR_STRING];
  int length, added_class, code;
  MPI_Datatype type;
  MPI_Error_string(MPI_Type_contiguous(-7, MPI_INT, &type), text, &length);
  CHECK_EQ(last_error, MPI_ERR_COUNT);
  CHECK_MSG(strstr(text, "MPI_Type_contiguous") && strstr(text, "-7"), "%s", text);

  MPI_Add_error_class(&added_class);
  MPI_Add_error_code(added_class, &code);
  MPI_Add_error_string(code, "aground");
  CHECK_MPI(MPI_Comm_call_errhandler(MPI_COMM_SELF, code));
  CHECK(last_error == code && error_class_of(code) == added_class);
  MPI_Error_string(code, text, &length);
  CHECK(strcmp(text, "aground") == 0);
  CHECK_CLASS(MPI_Remove_error_class(added_class), MPI_ERR_ARG);
  CHECK_MPI(MPI_Remove_error_string(code));
  CHECK_MPI(MPI_Remove_error_code(code));
  CHECK_MPI(MPI_Remove_error_class(added_class));
}

int main(int argc, char** argv) {
  int flag, provided;
  char command[MPI_MAX_INFO_VAL];
  info();
  MPI_Initialized(&flag);
  CHECK(!flag);
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  CHECK_EQ(provided, MPI_THREAD_MULTIPLE);
  MPI_Info_get(MPI_INFO_ENV, "command", MPI_MAX_INFO_VAL - 1, command, &flag);
  CHECK(flag && strcmp(command, argv[0]) == 0);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  attributes();
  errors();
  MPI_Finalize();
  MPI_Finalized(&flag);
  CHECK(flag && strcmp(deleted, "cba") == 0);
  return 0;
}
