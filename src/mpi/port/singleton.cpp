#include "mpi/port/singleton.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <cstring>
#include <filesystem>

#include "base/descriptor_passing.hpp"
#include "base/format.hpp"
#include "mpi/port/srun_task.hpp"

namespace tidelock::mpi::port {
namespace {

namespace fs = std::filesystem;

// Of the tasks of `srun --pty bash`, only the first has a terminal, and the rest end at once.
bool is_in_srun_shell() {
  const char* task = std::getenv("SLURM_PROCID");
  return std::getenv("SLURM_PTY_PORT") != nullptr && task != nullptr && *task == '0';
}

// Going on would silently make several jobs of one rank each.
void refuse_other_launchers() {
  for (const char* name : {"SLURM_STEP_NUM_TASKS", "PMI_SIZE", "OMPI_COMM_WORLD_SIZE"}) {
    const char* value = std::getenv(name);
    if (value == nullptr || std::strtol(value, nullptr, 10) <= 1) continue;
    if (std::string_view(name).starts_with("SLURM") && was_started_by_rank()) continue;
    throw std::runtime_error(formatted(
        "srun or another MPI's launcher started this as one of {0} tasks ({1}), and they cannot "
        "find each other. Use Tidelock's own `mpiexec -n {0} PROGRAM`, which also works inside a "
        "Slurm allocation, or give srun --mpi=pmi2",
        value, name));
  }
}

// Going on would silently do without them, and so without the checkpoint folder.
void refuse_unusable_options() {
  if (variable(kSrunOptionsVariable).empty() || variable("SLURM_STEP_ID").empty() ||
      was_started_by_rank())
    return;
  throw std::runtime_error(
      formatted("{} is set, which needs srun --mpi=pmi2 even for one task", kSrunOptionsVariable));
}

// Leaves room below it for a socket's ends, and for the descriptors as they first arrive.
int first_number_to_use() {
  int highest = 0;
  for (const auto& entry : fs::directory_iterator("/proc/self/fd")) {
    highest = std::max(highest, std::stoi(entry.path().filename()));
  }
  return highest + 3 + static_cast<int>(Offer::kMostDescriptors);
}

void take_offer(const Fd& socket) {
  Offer offer;
  std::array<char, 4096> settings{};
  std::array<iovec, 2> parts{{{&offer, sizeof offer}, {settings.data(), settings.size() - 2}}};
  const std::vector<Fd> arrived = receive_descriptors(socket.get(), parts, Offer::kMostDescriptors);
  if (arrived.empty()) throw std::runtime_error("the engine for this process did not start");
  for (std::size_t i = 0; i < offer.descriptor_count; ++i) {
    checked(dup3(arrived.at(i).get(), offer.descriptors[i], O_CLOEXEC), "dup3");
  }
  take_engine(offer.engine_pid, settings.data());
}

}  // namespace

std::string find_mpiexec() {
  Dl_info library{};
  dladdr(reinterpret_cast<void*>(&find_mpiexec), &library);
  return fs::canonical(library.dli_fname).parent_path().parent_path() / "bin" / "mpiexec";
}

Fd run_mpiexec(std::vector<std::string> words) {
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  Fd own_end(ends[0]);
  const Fd its_end(ends[1]);
  words.insert(words.begin(), find_mpiexec());
  std::vector<char*> arguments(words.size() + 1);
  for (std::size_t i = 0; i < words.size(); ++i) arguments[i] = words[i].data();
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, its_end.get(), STDIN_FILENO);
  pid_t child = 0;
  const int error =
      posix_spawn(&child, words[0].c_str(), &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot run " + words[0]);
  // It exits at once and leaves the engine behind, so the program has no child it did not start.
  while (waitpid(child, nullptr, 0) < 0 && errno == EINTR) {
  }
  return own_end;
}

void take_engine(pid_t engine, const char* settings) {
  for (const char* setting = settings; *setting != '\0'; setting += std::strlen(setting) + 1) {
    const char* equals = std::strchr(setting, '=');
    setenv(std::string(setting, equals - setting).c_str(), equals + 1, 1);
  }
  prctl(PR_SET_PTRACER, engine);  // so that it may serve windows in this process's memory
}

// glibc goes on with the remaining handlers if one of them calls exit().
void fail_at_exit(const char* reason) {
  static const pid_t rank = getpid();
  static const char* const told = reason;
  const auto fail = [](int status, void* /*unused*/) {
    if (status != EXIT_SUCCESS || getpid() != rank) return;
    fmt::print(stderr, "tidelock: {}\n", told);
    std::exit(EXIT_FAILURE);
  };
  on_exit(fail, nullptr);
}

bool start_without_mpiexec() {
  if (!is_in_srun_shell()) {
    if (is_offered_pmi() && !was_started_by_rank()) {
      join_srun_step();
      return true;
    }
    refuse_other_launchers();
    refuse_unusable_options();
  }
  take_offer(run_mpiexec({std::string(kOwnEngineOption), std::to_string(getpid()),
                          std::to_string(first_number_to_use())}));
  return false;
}

}  // namespace tidelock::mpi::port
