// Joins the job, and writes to the outbox.
#include "mpi/port/channel.hpp"

#include <fcntl.h>

#include <cstdlib>

#include "base/descriptor_passing.hpp"
#include "base/file_identity.hpp"
#include "base/format.hpp"
#include "base/local_socket.hpp"
#include "base/pid_namespace.hpp"
#include "mpi/port/account.hpp"
#include "mpi/port/deputy.hpp"
#include "mpi/port/early_copies.hpp"
#include "mpi/port/local_rings.hpp"
#include "mpi/port/new_ranks.hpp"
#include "mpi/port/singleton.hpp"
#include "mpi/port/srun_task.hpp"

namespace tidelock::mpi::port {
namespace {

int number_in(const char* variable) {
  const char* text = std::getenv(variable);
  if (text == nullptr) throw std::runtime_error(formatted("{} is not set", variable));
  return std::stoi(text);
}

// Whether `fd` is the file that the launcher gave under `number`.
bool is_as_given(int fd, int number) {
  const char* given = channel.launched ? std::getenv(identity_variable(number).c_str()) : nullptr;
  return given == nullptr || given == file_identity(fd);
}

// A rank's own script may set another job's id too.
bool is_in_submitted_job() {
  if (!was_submitted_by_rank() || variable("SLURMD_NODENAME").empty()) return false;
  const int arena = number_in(wire::kArenaVariable);
  return variable(identity_variable(arena).c_str()) != file_identity(arena);
}

std::vector<Fd> ask_for_descriptors() {
  const Fd server = connect_locally(variable(kDescriptorServerVariable));
  char filler = 0;
  std::array<iovec, 1> parts{{{&filler, 1}}};
  return receive_descriptors(server.get(), parts, 2);
}

// Nobody may be left to see this program's status, so its host's agent is told.
[[noreturn]] void miss_the_job(const std::string& why) {
  connect_locally(variable(kLateProgramsVariable));
  throw std::runtime_error(why);
}

// A wrapper may have closed them, or opened files of its own under their numbers.
void take_descriptors() {
  channel.arena = number_in(wire::kArenaVariable);
  channel.bell = number_in(wire::kBellVariable);
  if (!is_as_given(channel.arena, channel.arena) || !is_as_given(channel.bell, channel.bell)) {
    std::vector<Fd> again = ask_for_descriptors();
    if (again.size() != 2 || !is_as_given(again[0].get(), channel.arena)) {
      miss_the_job(
          "a program between mpiexec and this one closed the descriptors of the job, and they "
          "cannot be had again by another user, in another network namespace or after the job");
    }
    channel.arena = again[0].release();
    channel.bell = again[1].release();
  }
  // Keeps them from programs that the rank starts.
  for (const int fd : {channel.arena, channel.bell}) {
    checked(fcntl(fd, F_SETFD, FD_CLOEXEC), "the descriptors of the job");
  }
}

// The mapping lasts as long as the process.
template <class T>
T* map_for_good(std::uint64_t offset, std::size_t bytes) {
  static auto& kept = *new std::vector<Mapping>;
  return kept.emplace_back(channel.arena, offset, bytes, Mapping::Use::kNeeded).as<T>();
}

wire::Attach identify() {
  channel.shares_pids = pid_namespace() != 0 && pid_namespace() == channel.page->pid_namespace;
  if (channel.shares_pids) return {getpid()};
  struct flock lock {};
  lock.l_type = F_WRLCK;
  lock.l_start = static_cast<off_t>(mailbox_start(channel.rank));
  lock.l_len = 1;
  checked(fcntl(channel.arena, F_SETLK, &lock), "locking the mailbox");
  return {};
}

// A program that has yet to call MPI_Init may be about to set an error handler. So its job must not
// end at a death as promptly as that of a program without MPI.
[[gnu::constructor]] void show_mpi_program() try {
  if (std::getenv(wire::kRankVariable) == nullptr) return;
  const int arena = number_in(wire::kArenaVariable);
  if (variable(identity_variable(arena).c_str()) != file_identity(arena)) return;
  const Mapping mapping(arena, 0, sizeof(wire::MachinePage), Mapping::Use::kNeeded);
  auto& page = *mapping.as<wire::MachinePage>();
  if (page.version == wire::kArenaVersion) page.has_mpi_program = true;
} catch (const std::exception&) {
  return;  // MPI_Init will say what is wrong
}

bool has_noticed = false;
bool holds_back_noticed = false;

void note_once(bool& noted, wire::Milestone milestone) {
  if (channel.mailbox != nullptr && !std::exchange(noted, true)) tell_engine(wire::Note{milestone});
}

}  // namespace

void attach() {
  const bool is_rank = std::getenv(wire::kRankVariable) != nullptr && !is_in_submitted_job();
  channel.launched = is_rank || start_without_mpiexec();
  channel.rank = number_in(wire::kRankVariable);
  take_descriptors();
  unsetenv(wire::kRankVariable);

  channel.page = map_for_good<wire::MachinePage>(0, sizeof(wire::MachinePage));
  if (channel.page->version != wire::kArenaVersion) {
    throw std::runtime_error("this MPI library and mpiexec come from different Tidelock versions");
  }
  find_own_world();
  channel.slot = slot_of(channel.rank);
  auto* mailbox = map_for_good<wire::Mailbox>(mailbox_start(channel.rank), sizeof(wire::Mailbox));
  if (mailbox->is_open.load() == 0)
    miss_the_job(formatted("rank {} has already ended", channel.rank));
  if (mailbox->outbox.published.load() != 0) {
    throw std::runtime_error(formatted("rank {} has already run an MPI program", channel.rank));
  }
  mailbox->life_sign.show();
  channel.mailbox = mailbox;
  open_account(mailbox->account, channel.page->pacing.crowded);
  channel.worker = &channel.page->workers[mailbox->worker];
  channel.outbox = wire::QueueWriter(&mailbox->outbox);
  channel.inbox = wire::QueueReader(&mailbox->inbox);
  tell_engine(identify());
}

Rank my_rank() { return channel.rank; }
std::string machine_name() { return channel.page->name.data(); }

void call_engine() {
  if (!deputy::is_this_thread) channel.mailbox->life_sign.renew();
  channel.hurried = channel.outbox.position();
  channel.mailbox->urgent.store(++channel.calls, std::memory_order_release);
  channel.worker->call(channel.bell);
}

void hurry() {
  if (channel.hurried != channel.outbox.position()) call_engine();
}

MutableBytes begin_message(Rank destination, std::size_t bytes) {
  static_assert(kMaxMessageBytes <= wire::kMaxBodyBytes);
  if (!is_neighbour(destination)) return {early_copies::begin(destination, bytes), bytes};
  const wire::Header header{static_cast<std::uint32_t>(bytes), wire::Kind::kMessage, channel.rank,
                            destination};
  std::byte* body = local_rings::begin(destination, bytes);
  return {body != nullptr ? body : begin_record(header), bytes};
}

void end_message() {
  if (local_rings::end()) return;
  if (!early_copies::end()) return;
  channel.last_message_end = channel.outbox.position();
  hurry();
}

void note_error_handler_set() {
  static bool noted = false;
  note_once(noted, wire::Milestone::kTolerant);
}

void note_window_handler_set() {
  static bool noted = false;
  note_once(noted, wire::Milestone::kWindowHandler);
}

void note_communication() { tell_engine(wire::Note{wire::Milestone::kCommunicates}); }

void note_failure_noticed() {
  static bool noted = false;
  has_noticed = true;
  if (!holds_back_noticed) note_once(noted, wire::Milestone::kNoticed);
}

void note_lost_contact() {
  static bool noted = false;
  note_once(noted, wire::Milestone::kLostContact);
}

void hold_back_noticed() { holds_back_noticed = true; }

void pass_on_noticed() {
  holds_back_noticed = false;
  if (has_noticed) note_failure_noticed();
}

}  // namespace tidelock::mpi::port
