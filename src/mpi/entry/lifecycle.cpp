// Starting and ending MPI in this process, and what a program can ask about its surroundings.
#include <pthread.h>
#include <stdio_ext.h>

#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <thread>

#include "mpi/binding/api.hpp"
#include "mpi/checkpoint/last_saves.hpp"
#include "mpi/core/errhandler.hpp"
#include "mpi/core/error.hpp"
#include "mpi/core/info.hpp"
#include "mpi/core/phase.hpp"
#include "mpi/core/strings.hpp"
#include "mpi/creation/new_world.hpp"
#include "mpi/datatype/predefined.hpp"
#include "mpi/entry/profilers.hpp"
#include "mpi/message/connections.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/freed_receives.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/shelter.hpp"
#include "mpi/port/deputy.hpp"
#include "mpi/port/own_end.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/python.hpp"
#include "mpi/port/python_files.hpp"
#include "mpi/port/python_reductions.hpp"
#include "mpi/port/sigterm.hpp"
#include "mpi/port/teams.hpp"
#include "mpi/port/worlds.hpp"
#include "mpi/queue/queue.hpp"
#include "mpi/rma/finish.hpp"
#include "mpi/rma/grants.hpp"
#include "mpi/rma/pending_saves.hpp"
#include "wire/arena.hpp"
#include "wire/other_mpis.hpp"

namespace tidelock::mpi {
namespace {

int thread_level = MPI_THREAD_SINGLE;
std::thread::id main_thread;

const char* name_of_thread_level(int level) {
  switch (level) {
    case MPI_THREAD_SINGLE:
      return "MPI_THREAD_SINGLE";
    case MPI_THREAD_FUNNELED:
      return "MPI_THREAD_FUNNELED";
    case MPI_THREAD_SERIALIZED:
      return "MPI_THREAD_SERIALIZED";
    case MPI_THREAD_MULTIPLE:
      return "MPI_THREAD_MULTIPLE";
    default:
      throw Error(MPI_ERR_ARG, "{} is not a level of thread support", level);
  }
}

std::vector<std::string> command_line(int argc, char** argv) {
  if (argv != nullptr && argc > 0) return {argv, argv + argc};
  std::vector<std::string> words;
  std::ifstream file("/proc/self/cmdline");
  for (std::string word; std::getline(file, word, '\0');) words.push_back(word);
  return words;
}

// The same before, during and after MPI.
Info describe_environment(int argc, char** argv) {
  Info info;
  const auto set = [&](const char* key, const std::string& value) {
    info.set(key, value.substr(0, MPI_MAX_INFO_VAL - 1));
  };
  const std::vector<std::string> words = command_line(argc, argv);
  if (!words.empty()) set("command", words[0]);
  if (words.size() > 1) set("argv", fmt::to_string(fmt::join(words.begin() + 1, words.end(), " ")));
  std::error_code removed;
  set("wdir", std::filesystem::current_path(removed));
  return info;
}

// Standard output is a pipe, so a rank that is killed would lose whatever it had buffered.
void flush_output_by_line() {
  const bool unbuffered = __fbufsize(stdout) == 1;
  if (!unbuffered) std::setvbuf(stdout, nullptr, _IOLBF, 0);
  std::fflush(stdout);
}

double seconds(int (*read_clock)(clockid_t, timespec*)) {
  timespec time{};
  read_clock(CLOCK_MONOTONIC, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

void note_fork() {
  if (phase == Phase::kRunning) phase = Phase::kForked;
  port::Entry::note_fork();
}

// Follows mpiexec's --initial-errhandler.
void set_initial_errhandler(Info& info) {
  const char* chosen = std::getenv(kInitialErrhandlerVariable);
  const std::string_view name = chosen != nullptr ? chosen : "mpi_errors_are_fatal";
  info.set("mpi_initial_errhandler", name);
  if (name != "mpi_errors_return" && name != "mpi_errors_abort") return;
  for (MPI_Comm comm : {MPI_COMM_WORLD, MPI_COMM_SELF}) {
    api::Comm_set_errhandler(comm,
                             name == "mpi_errors_return" ? MPI_ERRORS_RETURN : MPI_ERRORS_ABORT);
  }
}

// mpi4py calls MPI_Finalize once the interpreter has ended, even after an uncaught exception, when
// others may be waiting for this rank. So the call is put off until the exit status is known. After
// an exception the rank fails, like a C program that exits without MPI_Finalize. A script that has
// chosen a status other than 0 may have done all its part, so it finalizes as after an error.
// So does one that makes the call itself, as from `atexit` or `finally`, since its status is
// unknown.
bool defer_for_python() {
  static bool exiting = false;
  if (exiting || !port::python::is_main_program()) return false;
  if (port::python::is_running() && !port::python::has_left_exception()) {
    has_had_error = true;
    return false;
  }
  const auto finalize_unless_failed = [](int status, void* /*unused*/) {
    if (std::exchange(exiting, true)) return;
    if (status != EXIT_SUCCESS) {
      if (port::python::has_left_exception()) return;
      has_had_error = message::inquiries::is_failing = true;
    }
    message::shelter_receives();
    PMPI_Finalize();
  };
  return on_exit(finalize_unless_failed, nullptr) == 0;
}

}  // namespace

}  // namespace tidelock::mpi

namespace tidelock::api {
using namespace mpi;

void Init_thread(int* argc, char*** argv, int required, int* provided) {
  if (phase != Phase::kBeforeInit) throw Error(MPI_ERR_OTHER, "MPI can be initialized only once");
  const char* level = name_of_thread_level(required);
  flush_output_by_line();
  port::attach();
  port::record_own_end();
  port::guard_against_sigterm();
  unsetenv(wire::kMpichVariable);  // a tool that this rank runs may use any MPI
  unsetenv(wire::kOpenMpiVariable);
  if (const char* number = std::getenv(wire::kProgramVariable)) program_number = std::stoi(number);
  unsetenv(wire::kProgramVariable);  // a program that this one starts is a job of its own
  universe_size = static_cast<int>(std::max(port::slots(), port::world_size()));
  define_predefined_types();
  message::start();
  port::await_grant = rma::await_pending_grant;
  if (required == MPI_THREAD_MULTIPLE) port::enable_threads();
  port::threads_take_turns = required == MPI_THREAD_SERIALIZED;
  *provided = thread_level = required;
  main_thread = std::this_thread::get_id();
  phase = Phase::kRunning;
  pthread_atfork(nullptr, nullptr, note_fork);
  port::python::watch_for_exception();
  port::python::close_files_at_exit();
  port::python::guard_reductions();
  const bool has_arguments = argc != nullptr && argv != nullptr;
  Info info = has_arguments ? describe_environment(*argc, *argv) : describe_environment(0, nullptr);
  info.set("maxprocs", std::to_string(port::world_size()));
  if (port::team_count() > 0) info.set("mpix_team_size", std::to_string(port::world_size()));
  info.set("host", port::machine_name());
  info.set("thread_level", level);
  set_initial_errhandler(info);
  set_environment_info(std::move(info));
  const port::Entry entry;  // the call began before there was a lock to take
  join_callers();
  warn_of_partial_profile();
}

void Init(int* argc, char*** argv) {
  int provided = 0;
  Init_thread(argc, argv, MPI_THREAD_SINGLE, &provided);
}

void Finalize() {
  if (phase == Phase::kForked) return;  // as from an inherited exit handler
  if (defer_for_python()) return;
  // Delete callbacks come first, because they may still use windows.
  message::finish();
  rma::await_saves();
  queue::Queue::leave_all();
  const std::optional<Error> unwritten = checkpoint::sync_last_saves();
  rma::finish();
  message::Departure departure;
  const message::EndOfSends end_of_sends;
  message::freed_receives::complete();
  const bool is_connected = message::connections::begin_partings();
  if (!is_connected) leave_callers();
  port::vouch_for_end();
  port::finalize();
  message::connections::await_partings();
  if (is_connected) leave_callers();
  port::record_own_end();
  port::note_left();
  port::deputy::dismiss();
  phase = Phase::kFinalized;
  if (unwritten) end_job(1, formatted("the last save is not on disk: {}", unwritten->what()));
}

void Abort(MPI_Comm /*comm*/, int errorcode) {
  // An aborted job never looks successful, whatever the code's low byte is.
  const int status = errorcode & 0xff;
  end_job(status != 0 ? status : EXIT_FAILURE, formatted("MPI_Abort with code {}", errorcode));
}

void Initialized(int* flag) { *flag = phase != Phase::kBeforeInit; }

void Finalized(int* flag) { *flag = phase == Phase::kFinalized || phase == Phase::kForked; }

void Query_thread(int* provided) { *provided = thread_level; }

void Is_thread_main(int* flag) { *flag = std::this_thread::get_id() == main_thread; }

void Info_create_env(int argc, char** argv, MPI_Info* info) {
  *info = new_handle(describe_environment(argc, argv));
}

// Tidelock names no kinds of hardware resource, which the standard allows.
void Get_hw_resource_info(MPI_Info* hw_info) { *hw_info = new_handle(Info()); }

void Get_processor_name(char* name, int* resultlen) {
  *resultlen = copy_string(port::machine_name(), name, MPI_MAX_PROCESSOR_NAME);
}

void Get_version(int* version, int* subversion) {
  *version = MPI_VERSION;
  *subversion = MPI_SUBVERSION;
}

void Get_library_version(char* version, int* resultlen) {
  *resultlen = copy_string("Tidelock " TIDELOCK_VERSION, version, MPI_MAX_LIBRARY_VERSION_STRING);
}

double Wtime() { return seconds(clock_gettime); }

double Wtick() { return seconds(clock_getres); }

}  // namespace tidelock::api
