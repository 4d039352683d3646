// The engine's side of one rank's mailbox. Nothing in it is trusted, and nothing here waits.
#pragma once

#include <deque>

#include "base/buffer.hpp"
#include "base/mapping.hpp"
#include "protocol/machine.hpp"
#include "wire/arena.hpp"

namespace tidelock::engine {

class RankPort {
 public:
  enum class Reach : std::uint8_t {
    kUntilCongested,
    kEverything,
  };

  RankPort(Rank rank, Mapping mailbox);

  Rank rank() const { return rank_; }
  bool corrupted() const { return corrupted_; }

  bool urgent() const { return !closed_ && mailbox_->urgent.load() != urgent_seen_; }
  bool congested() const { return !closed_ && !outbox_.empty(); }
  // Passes the rank's published records to `machine`. Returns whether it passed any.
  bool drain(protocol::Machine& machine, Reach reach);
  // As Machine::Host::cut.
  std::uint64_t cut(protocol::Machine& machine);

  // The turn word, if the rank is in the middle of an epoch that it runs by itself.
  std::optional<std::uint64_t> interrupted_turn() const;
  // Passes on what is left of that epoch. The rank must have stopped touching it.
  void finish_epoch(protocol::Machine& machine, std::uint64_t turn);
  std::int64_t thread() const { return mailbox_->journal.thread.load(); }

  // Space for a record to the rank, valid until the next call.
  std::byte* deliver(std::size_t bytes);
  // Shows the rank what was delivered. Returns whether some of it is still waiting for room.
  bool publish();
  bool can_publish();

  void close();

  pid_t pid = 0;
  bool has_mail = false;
  bool denounced = false;

 private:
  void claim();
  bool pass_staged(protocol::Machine& machine, const wire::Record& operation);
  void condemn();
  void move_backlog();
  void show_inbox();

  Rank rank_;
  Mapping mapping_;
  wire::Mailbox* mailbox_;
  wire::QueueReader<> outbox_;
  wire::QueueWriter<> inbox_;
  std::uint64_t urgent_seen_ = 0;
  std::uint64_t published_ = 0;
  std::deque<Buffer> backlog_;     // records, in pieces
  std::size_t backlog_moved_ = 0;  // of the first piece
  bool closed_ = false;
  bool corrupted_ = false;
};

}  // namespace tidelock::engine
