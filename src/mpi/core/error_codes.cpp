// The table of error classes, and the calls that query and extend it.
#include "mpi/core/error_codes.hpp"

#include <mpi-ext.h>

#include <algorithm>
#include <map>

#include "mpi/binding/api.hpp"
#include "mpi/core/strings.hpp"

namespace tidelock::mpi {
namespace {

struct Class {
  int code;
  const char* name;
  const char* meaning;
};

constexpr Class kClasses[] = {
    {MPI_SUCCESS, "MPI_SUCCESS", "no error"},
    {MPI_ERR_BUFFER, "MPI_ERR_BUFFER", "invalid buffer"},
    {MPI_ERR_COUNT, "MPI_ERR_COUNT", "invalid count"},
    {MPI_ERR_TYPE, "MPI_ERR_TYPE", "invalid datatype"},
    {MPI_ERR_TAG, "MPI_ERR_TAG", "invalid tag"},
    {MPI_ERR_COMM, "MPI_ERR_COMM", "invalid communicator"},
    {MPI_ERR_RANK, "MPI_ERR_RANK", "invalid rank"},
    {MPI_ERR_REQUEST, "MPI_ERR_REQUEST", "invalid request"},
    {MPI_ERR_ROOT, "MPI_ERR_ROOT", "invalid root"},
    {MPI_ERR_GROUP, "MPI_ERR_GROUP", "invalid group"},
    {MPI_ERR_OP, "MPI_ERR_OP", "invalid operator"},
    {MPI_ERR_TOPOLOGY, "MPI_ERR_TOPOLOGY", "invalid topology"},
    {MPI_ERR_DIMS, "MPI_ERR_DIMS", "invalid dimensions"},
    {MPI_ERR_ARG, "MPI_ERR_ARG", "invalid argument"},
    {MPI_ERR_UNKNOWN, "MPI_ERR_UNKNOWN", "unknown error"},
    {MPI_ERR_TRUNCATE, "MPI_ERR_TRUNCATE", "the message is longer than the buffer"},
    {MPI_ERR_OTHER, "MPI_ERR_OTHER", "an error of no other class"},
    {MPI_ERR_INTERN, "MPI_ERR_INTERN", "internal error"},
    {MPI_ERR_PENDING, "MPI_ERR_PENDING", "the request is still pending"},
    {MPI_ERR_IN_STATUS, "MPI_ERR_IN_STATUS", "the error code is in a status"},
    {MPI_ERR_ACCESS, "MPI_ERR_ACCESS", "permission denied"},
    {MPI_ERR_AMODE, "MPI_ERR_AMODE", "invalid file access mode"},
    {MPI_ERR_ASSERT, "MPI_ERR_ASSERT", "invalid assertion"},
    {MPI_ERR_BAD_FILE, "MPI_ERR_BAD_FILE", "invalid file name"},
    {MPI_ERR_BASE, "MPI_ERR_BASE", "invalid base address"},
    {MPI_ERR_CONVERSION, "MPI_ERR_CONVERSION", "a data conversion function failed"},
    {MPI_ERR_DISP, "MPI_ERR_DISP", "invalid displacement"},
    {MPI_ERR_DUP_DATAREP, "MPI_ERR_DUP_DATAREP", "the data representation is already registered"},
    {MPI_ERR_FILE_EXISTS, "MPI_ERR_FILE_EXISTS", "the file exists"},
    {MPI_ERR_FILE_IN_USE, "MPI_ERR_FILE_IN_USE", "the file is in use"},
    {MPI_ERR_FILE, "MPI_ERR_FILE", "invalid file"},
    {MPI_ERR_INFO_KEY, "MPI_ERR_INFO_KEY", "invalid info key"},
    {MPI_ERR_INFO_NOKEY, "MPI_ERR_INFO_NOKEY", "the info key is not set"},
    {MPI_ERR_INFO_VALUE, "MPI_ERR_INFO_VALUE", "invalid info value"},
    {MPI_ERR_INFO, "MPI_ERR_INFO", "invalid info object"},
    {MPI_ERR_IO, "MPI_ERR_IO", "input or output error"},
    {MPI_ERR_KEYVAL, "MPI_ERR_KEYVAL", "invalid attribute key"},
    {MPI_ERR_LOCKTYPE, "MPI_ERR_LOCKTYPE", "invalid lock type"},
    {MPI_ERR_NAME, "MPI_ERR_NAME", "the service name is not published"},
    {MPI_ERR_NO_MEM, "MPI_ERR_NO_MEM", "out of memory"},
    {MPI_ERR_NOT_SAME, "MPI_ERR_NOT_SAME", "ranks disagree on a collective argument"},
    {MPI_ERR_NO_SPACE, "MPI_ERR_NO_SPACE", "out of disk space"},
    {MPI_ERR_NO_SUCH_FILE, "MPI_ERR_NO_SUCH_FILE", "no such file"},
    {MPI_ERR_PORT, "MPI_ERR_PORT", "invalid port name"},
    {MPI_ERR_QUOTA, "MPI_ERR_QUOTA", "quota exceeded"},
    {MPI_ERR_READ_ONLY, "MPI_ERR_READ_ONLY", "the file is read-only"},
    {MPI_ERR_RMA_ATTACH, "MPI_ERR_RMA_ATTACH", "the memory cannot be attached"},
    {MPI_ERR_RMA_CONFLICT, "MPI_ERR_RMA_CONFLICT", "conflicting accesses to a window"},
    {MPI_ERR_RMA_RANGE, "MPI_ERR_RMA_RANGE", "the access is outside the window"},
    {MPI_ERR_RMA_SHARED, "MPI_ERR_RMA_SHARED", "the memory cannot be shared"},
    {MPI_ERR_RMA_SYNC, "MPI_ERR_RMA_SYNC", "wrong synchronization of a window"},
    {MPI_ERR_SERVICE, "MPI_ERR_SERVICE", "invalid service name"},
    {MPI_ERR_SIZE, "MPI_ERR_SIZE", "invalid size"},
    {MPI_ERR_SPAWN, "MPI_ERR_SPAWN", "processes could not be spawned"},
    {MPI_ERR_UNSUPPORTED_DATAREP, "MPI_ERR_UNSUPPORTED_DATAREP", "unsupported data representation"},
    {MPI_ERR_UNSUPPORTED_OPERATION, "MPI_ERR_UNSUPPORTED_OPERATION", "unsupported operation"},
    {MPI_ERR_WIN, "MPI_ERR_WIN", "invalid window"},
    {MPI_ERR_RMA_FLAVOR, "MPI_ERR_RMA_FLAVOR", "the window is of the wrong flavor"},
    {MPI_ERR_PROC_ABORTED, "MPI_ERR_PROC_ABORTED", "a peer has aborted"},
    {MPI_ERR_VALUE_TOO_LARGE, "MPI_ERR_VALUE_TOO_LARGE", "the value is too large to store"},
    {MPI_ERR_SESSION, "MPI_ERR_SESSION", "invalid session"},
    {MPI_ERR_ERRHANDLER, "MPI_ERR_ERRHANDLER", "invalid error handler"},
    {MPI_ERR_ABI, "MPI_ERR_ABI", "the ABI settings are wrong"},
    {MPIX_ERR_PROC_FAILED, "MPIX_ERR_PROC_FAILED", "a process has failed"},
    {MPIX_ERR_PROC_FAILED_PENDING, "MPIX_ERR_PROC_FAILED_PENDING",
     "a possible sender has failed, and the request is still pending"},
    {MPIX_ERR_REVOKED, "MPIX_ERR_REVOKED", "the communicator or window was revoked"},
    {MPIX_ERR_UNREACHABLE, "MPIX_ERR_UNREACHABLE", "the target does not answer, and may return"},
    {MPIX_ERR_LOCK_LOST, "MPIX_ERR_LOCK_LOST", "this rank's lock was reclaimed"},
    {MPIX_ERR_LOCK_RECLAIMED, "MPIX_ERR_LOCK_RECLAIMED",
     "the target has a reclaim report that this rank has not seen"},
    {MPIX_ERR_NO_CHECKPOINT, "MPIX_ERR_NO_CHECKPOINT", "the checkpoint is missing, or is lost"},
    {MPIX_ERR_NO_SPARE, "MPIX_ERR_NO_SPARE", "too few spare ranks or free slots"},
};

const Class* find_class(int code) {
  const Class* found = std::ranges::find(kClasses, code, &Class::code);
  return found == std::end(kClasses) ? nullptr : found;
}

std::map<int, std::string> texts;  // by code: the latest message, or the program's string
std::map<int, int> added;          // the program's codes and classes, each with its class
int last_code = MPI_ERR_LASTCODE;
int last_class = MPI_ERR_LASTCODE;

int class_of(int code) {
  const bool of_tools = code >= MPI_T_ERR_CANNOT_INIT && code <= MPI_T_ERR_PVAR_NO_ATOMIC;
  if (find_class(code) != nullptr || of_tools || code == MPI_ERR_LASTCODE) return code;
  const auto found = added.find(code);
  if (found == added.end()) throw Error(MPI_ERR_ARG, "{} is not an error code", code);
  return found->second;
}

void require_added(int code) {
  if (!added.contains(code)) throw Error(MPI_ERR_ARG, "the program did not add error {}", code);
}

void remove_added(int code, bool is_class) {
  require_added(code);
  if ((added[code] == code) != is_class) {
    throw Error(MPI_ERR_ARG, "{} is an error {}", code, is_class ? "code" : "class");
  }
  const auto is_member = [&](auto entry) { return entry.second == code && entry.first != code; };
  if (texts.contains(code) || std::ranges::any_of(added, is_member)) {
    throw Error(MPI_ERR_ARG, "error {} still has a string or a code", code);
  }
  added.erase(code);
  last_class = MPI_ERR_LASTCODE;
  for (const auto& entry : added) last_class = std::max(last_class, entry.second);
}

}  // namespace

bool is_fault_class(int error_class) {
  return error_class >= MPIX_ERR_PROC_FAILED && error_class <= MPIX_ERR_NO_SPARE;
}

std::string describe(const Error& error) {
  const Class* known = find_class(error.error_class());
  return formatted("{}: {} ({})", error.function(), error.message(),
                   known != nullptr ? known->name : std::to_string(error.error_class()));
}

void remember(const Error& error) {
  if (find_class(error.error_class()) != nullptr) texts[error.error_class()] = describe(error);
}

std::string error_string(int code) {
  if (const auto found = texts.find(code); found != texts.end()) return found->second;
  const Class* known = find_class(code);
  return known != nullptr ? formatted("{} ({})", known->meaning, known->name) : "";
}

int* last_used_code() { return &last_class; }

}  // namespace tidelock::mpi

namespace tidelock::api {
using namespace mpi;

void Error_class(int errorcode, int* errorclass) { *errorclass = class_of(errorcode); }

void Error_string(int errorcode, char* string, int* resultlen) {
  class_of(errorcode);
  *resultlen = copy_string(error_string(errorcode), string, MPI_MAX_ERROR_STRING);
}

void Add_error_class(int* errorclass) {
  *errorclass = last_class = ++last_code;
  added[last_class] = last_class;
}

void Add_error_code(int errorclass, int* errorcode) {
  if (class_of(errorclass) != errorclass) {
    throw Error(MPI_ERR_ARG, "{} is an error code, not a class", errorclass);
  }
  *errorcode = ++last_code;
  added[last_code] = errorclass;
}

void Add_error_string(int errorcode, const char* string) {
  require_added(errorcode);
  const std::string_view text = string;
  if (text.size() >= MPI_MAX_ERROR_STRING) {
    throw Error(MPI_ERR_ARG, "the string is longer than MPI_MAX_ERROR_STRING");
  }
  texts[errorcode] = text;
}

void Remove_error_class(int errorclass) { remove_added(errorclass, true); }

void Remove_error_code(int errorcode) { remove_added(errorcode, false); }

void Remove_error_string(int errorcode) {
  require_added(errorcode);
  if (texts.erase(errorcode) == 0) throw Error(MPI_ERR_ARG, "error {} has no string", errorcode);
}

}  // namespace tidelock::api
