// MPI_Comm_spawn and its kin.
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "mpi/binding/api.hpp"
#include "mpi/creation/creation.hpp"
#include "mpi/creation/new_world.hpp"
#include "mpi/creation/newborn.hpp"
#include "mpi/message/connections.hpp"

namespace tidelock::mpi {
namespace {

namespace fs = std::filesystem;

fs::path working_directory() {
  std::error_code error;
  fs::path here = fs::current_path(error);
  if (error) throw Error(MPI_ERR_SPAWN, "the root's working directory: {}", error.message());
  return here;
}

// A program that the root can see is named in full, since the children may run in another folder.
// Any other is left for their machines to find.
std::string locate(const std::string& program, const Info& info) {
  std::string folders = ".";
  if (program.find('/') == std::string::npos) {
    const char* usual = std::getenv("PATH");
    folders = formatted("{}:{}:.", info.get("path").value_or(""), usual != nullptr ? usual : "");
  }
  std::istringstream list(folders);
  for (std::string folder; std::getline(list, folder, ':');) {
    const fs::path path = working_directory() / (folder == "." ? "" : folder) / program;
    std::error_code absent;
    if (!folder.empty() && fs::is_regular_file(path, absent) && access(path.c_str(), X_OK) == 0) {
      return path;
    }
  }
  return program;
}

wire::Command command_of(const char* program, char** argv, int ranks, MPI_Info handle) {
  const Info& info = info_of(handle);
  if (ranks < 0) throw Error(MPI_ERR_ARG, "maxprocs is {}, which is negative", ranks);
  wire::Command command{.ranks = static_cast<Rank>(ranks),
                        .directory = working_directory(),
                        .arguments = {locate(&deref(program, "the command"), info)}};
  if (const auto folder = info.get("wdir")) command.directory = working_directory() / *folder;
  for (; argv != MPI_ARGV_NULL && *argv != nullptr; ++argv) command.arguments.emplace_back(*argv);
  if (const auto handler = info.get("mpi_initial_errhandler")) {
    command.environment.push_back(formatted("{}={}", kInitialErrhandlerVariable, *handler));
  }
  return command;
}

port::WorldRequest request_for(int count, const char* const* programs, char** const* argvs,
                               const int* ranks, const MPI_Info* infos) {
  port::WorldRequest request;
  for (int i = 0; i < count; ++i) {
    request.commands.push_back(command_of(
        (&deref(programs, "array_of_commands"))[i], argvs != MPI_ARGVS_NULL ? argvs[i] : nullptr,
        (&deref(ranks, "array_of_maxprocs"))[i], (&deref(infos, "array_of_info"))[i]));
  }
  if (request.size() == 0) throw Error(MPI_ERR_ARG, "the call asks for no process");
  if (request.size() > kMostRanks)
    throw Error(MPI_ERR_SPAWN, "no job has {} slots", request.size());
  return request;
}

// Returns a context at every survivor or throws at each, even if the parent is revoked meanwhile.
ContextId agree_to_spawn(Newborn& callers) {
  std::optional<Error> error;
  attempt(error, [&] { agree_to_create(*callers.comm); });
  const Ballot decision = callers.agree(!error);
  if (decision.flags != 0) return decision.context;
  throw error.value_or(Error(MPI_ERR_OTHER, "another rank could not do its part"));
}

MPI_Comm spawn(MPI_Comm handle, int root, int* errcodes,
               std::function<port::WorldRequest()> request) {
  const CommPtr parents = intracomm_of(handle).shared_from_this();
  check_rank(root, parents->size(), MPI_ERR_ROOT, "root");
  Newborn callers(*parents);
  const WorldAttempt world{.comm = *callers.comm,
                           .call = 0,
                           .context = agree_to_spawn(callers),
                           .asker = static_cast<Member>(root),
                           .takes_over = false,
                           .no_room = MPI_ERR_SPAWN,
                           .request = std::move(request),
                           .members = [&](Rank /*first_new*/) { return parents->group; }};
  const WorldAttempt::Outcome outcome = world.run({});
  if (errcodes != MPI_ERRCODES_IGNORE) {
    std::fill_n(errcodes, outcome.size, outcome.first ? MPI_SUCCESS : MPI_ERR_SPAWN);
  }
  if (outcome.error) throw Error(*outcome.error);
  if (!outcome.first) throw absence(outcome.decision, *parents->group).value();
  const CommPtr both = child_of(*parents, world.context, parents->group,
                                Group::strided(*outcome.first, static_cast<int>(outcome.size)));
  message::connections::connect(*both);
  return new_handle(both);
}

}  // namespace
}  // namespace tidelock::mpi

namespace tidelock::api {

using namespace mpi;

void Comm_spawn(const char* command, char* argv[], int maxprocs, MPI_Info info, int root,
                MPI_Comm comm, MPI_Comm* intercomm, int* array_of_errcodes) {
  *intercomm = MPI_COMM_NULL;
  *intercomm = spawn(comm, root, array_of_errcodes,
                     [&] { return request_for(1, &command, &argv, &maxprocs, &info); });
}

void Comm_spawn_multiple(int count, char* array_of_commands[], char** array_of_argv[],
                         const int* array_of_maxprocs, const MPI_Info* array_of_info, int root,
                         MPI_Comm comm, MPI_Comm* intercomm, int* array_of_errcodes) {
  *intercomm = MPI_COMM_NULL;
  *intercomm = spawn(comm, root, array_of_errcodes, [&] {
    return request_for(count, array_of_commands, array_of_argv, array_of_maxprocs, array_of_info);
  });
}

void Comm_get_parent(MPI_Comm* parent) { *parent = parent_comm(); }

}  // namespace tidelock::api
