// The rank's side of its mailbox: records to and from the engine.
#pragma once

#include "base/mapping.hpp"
#include "mpi/port/port.hpp"
#include "wire/arena.hpp"
#include "wire/control.hpp"

namespace tidelock::mpi::port {

struct Channel {
  Rank rank = 0;
  bool launched = false;     // by mpiexec, which then speaks for the job
  bool shares_pids = false;  // with its engine
  int arena = -1;
  int bell = -1;
  wire::MachinePage* page = nullptr;
  SlotId slot{};
  wire::Mailbox* mailbox = nullptr;
  wire::WorkerState* worker = nullptr;
  wire::QueueWriter<> outbox;
  wire::QueueReader<> inbox;
  std::uint64_t hurried = 0;           // the engine need not be called for what lies before this
  std::uint64_t last_message_end = 0;  // in the outbox
  std::uint64_t calls = 0;
};

inline Channel channel;

void find_own_world();
SlotId slot_of(Rank rank);
bool is_in_family(Rank rank);
// Fates are written only into the newest table of ranks. This finds it.
void follow_rank_table();
// Its number there, which may be ahead of what this rank has heard, or else zero.
std::uint32_t written_fate(Rank rank, wire::Fate fate);
// Its offset in the arena, or 0.
std::uint64_t mailbox_start(Rank rank);

// Neither handles input. The engine ends these waits with Mailbox::kForSpace.
void wait_for_engine(const std::function<bool()>& is_done);
void wait_for_space(std::size_t bytes);
// Makes the engine read all that is published now, and not at its next tick.
void hurry();
void call_engine();

// Returns the space for the record's body. It never handles input.
[[gnu::always_inline]] inline std::byte* begin_record(const wire::Header& header) {
  const std::size_t bytes = wire::record_bytes(header.body_bytes);
  if (!channel.outbox.has_room(bytes)) [[unlikely]] {
    wait_for_space(bytes);
  }
  return wire::start_record(channel.outbox.reserve(bytes), header);
}

inline void end_record() {
  constexpr std::uint64_t kWorthSending = 64 * 1024;
  channel.outbox.publish();
  if (channel.outbox.position() - channel.hurried >= kWorthSending) hurry();
}

template <wire::Plain Body>
[[gnu::always_inline]] inline void post(Rank destination, const Body& body) {
  wire::put(begin_record(wire::header_for<Body>(channel.rank, destination)), body);
  channel.outbox.publish();
}

template <wire::Plain Body>
void tell_engine(const Body& body) {
  post(channel.rank, body);
  hurry();
}

// Waits for the Done that answers the last record. Returns its errno value.
int await_done();
// Waits until the engine has taken every record. It needs no input, and so no memory.
void wait_until_read();

// Receives what concerns windows. Neither method may wait.
class WindowListener {
 public:
  virtual void on_reply(const wire::Record& record) = 0;
  virtual void on_news() = 0;

 protected:
  ~WindowListener() = default;
};
void set_window_listener(WindowListener& listener);

}  // namespace tidelock::mpi::port
