// Joins the job, and writes to the outbox.
#include "mpi/port/channel.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/eventfd.h>

#include <cstdlib>

#include "mpi/port/lanes.hpp"
#include "mpi/port/singleton.hpp"

namespace tidelock::mpi::port {
namespace {

int number_in(const char* variable) {
  const char* text = std::getenv(variable);
  if (text == nullptr) throw std::runtime_error(fmt::format("{} is not set", variable));
  return std::stoi(text);
}

// Keeps the descriptor from programs that the rank starts.
int descriptor_in(const char* variable) {
  const int fd = number_in(variable);
  checked(fcntl(fd, F_SETFD, FD_CLOEXEC),
          "a program between mpiexec and this one closed the descriptors of the job");
  return fd;
}

// The mapping lasts as long as the process.
template <class T>
T* map_for_good(std::uint64_t offset, std::size_t bytes) {
  static auto& kept = *new std::vector<Mapping>;
  return kept.emplace_back(channel.arena, offset, bytes).as<T>();
}

void note_once(bool& noted, wire::Milestone milestone) {
  if (channel.mailbox != nullptr && !std::exchange(noted, true)) tell_engine(wire::Note{milestone});
}

}  // namespace

void attach() {
  channel.launched = std::getenv(wire::kRankVariable) != nullptr;
  if (!channel.launched) start_own_engine();
  channel.rank = number_in(wire::kRankVariable);
  channel.arena = descriptor_in(wire::kArenaVariable);
  channel.bell = descriptor_in(wire::kBellVariable);
  unsetenv(wire::kRankVariable);

  const Mapping head(channel.arena, 0, sizeof(wire::MachinePage));
  if (head.as<wire::MachinePage>()->version != wire::kArenaVersion) {
    throw std::runtime_error("this MPI library and mpiexec come from different Tidelock versions");
  }
  channel.page = map_for_good<wire::MachinePage>(
      0, wire::MachinePage::bytes_for(head.as<wire::MachinePage>()->ranks));
  channel.index = index_of(channel.rank);
  channel.slice = wire::slice_start(channel.index);
  channel.gates = map_for_good<wire::Gate>(wire::kGatesStart, wire::kGates * sizeof(wire::Gate));
  auto* mailbox = map_for_good<wire::Mailbox>(channel.slice, sizeof(wire::Mailbox));
  if (mailbox->outbox.published.load() != 0) {
    throw std::runtime_error(fmt::format("rank {} has already run an MPI program", channel.rank));
  }
  channel.mailbox = mailbox;
  channel.outbox = wire::QueueWriter(&mailbox->outbox);
  channel.inbox = wire::QueueReader(&mailbox->inbox);
  tell_engine(wire::Attach{getpid()});
}

Rank my_rank() { return channel.rank; }
Rank world_size() { return channel.page->ranks; }
MachineId machine_of(Rank rank) { return channel.page->machine_of()[rank]; }
std::string machine_name() { return channel.page->name.data(); }

std::size_t index_of(Rank rank) {
  const MachineId* machines = channel.page->machine_of();
  return std::count(machines, machines + rank, machines[rank]);
}

void ring() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  std::atomic<std::uint32_t>& asleep = channel.page->engine_asleep;
  if (asleep.load(std::memory_order_relaxed) != 0 && asleep.exchange(0) != 0) {
    eventfd_write(channel.bell, 1);
  }
}

void call_engine() {
  channel.hurried = channel.outbox.position();
  channel.mailbox->urgent.store(++channel.calls, std::memory_order_release);
  ring();
}

void hurry() {
  if (channel.hurried != channel.outbox.position()) call_engine();
}

MutableBytes begin_message(Rank destination, std::size_t bytes) {
  static_assert(kMaxMessageBytes <= wire::kMaxBodyBytes);
  const wire::Header header{static_cast<std::uint32_t>(bytes), wire::Kind::kMessage, channel.rank,
                            destination};
  std::byte* body = lanes::begin(header);
  return {body != nullptr ? body : begin_record(header), bytes};
}

void end_message() {
  if (lanes::end()) return;
  channel.outbox.publish();
  hurry();
}

void note_error_handler_set() {
  static bool noted = false;
  note_once(noted, wire::Milestone::kTolerant);
}

void note_failure_noticed() {
  static bool noted = false;
  note_once(noted, wire::Milestone::kNoticed);
}

}  // namespace tidelock::mpi::port
