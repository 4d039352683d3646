// The copies that one store holds. It decides nothing: copies.cpp carries out registrars' orders,
// bookings.cpp makes room, captures.cpp copies windows, transfers.cpp moves the bytes, as fast as
// each receiver gives credit, and disk_copies.cpp writes and loads them.
#pragma once

#include <list>

#include "base/buffer.hpp"
#include "protocol/checkpoint/calls.hpp"
#include "protocol/checkpoint/disk.hpp"
#include "protocol/checkpoint/image.hpp"
#include "protocol/checkpoint/send_queue.hpp"

namespace tidelock::protocol::checkpoint {

class Copies {
 public:
  Copies(Post& post, Calls& calls);

  void receive(StoreId from, const Name& name, const Order& order, Bytes tail);
  void receive(StoreId from, const Name& name, const Pull& pull);
  void receive(StoreId from, const Name& name, const Credit& credit);
  void receive(StoreId from, const Name& name, const Piece& piece, Bytes packed);
  void receive(StoreId from, const Name& name, const Last& last);
  void receive(StoreId from, const Name& name, const Written& written);
  void receive(StoreId from, const Name& name, const Result& result);
  void receive(StoreId from, const Name& name, const Cleared& cleared);
  void receive(StoreId from, const Name& name, const Book& book);
  bool has_bookings() const { return !bookings_.empty(); }
  void drop_stale_bookings();
  bool make_room(const wire::CheckpointCall& turn, const Window& window);
  void end_turn() { turn_ = {}; }
  void rank_ended();
  void capture(const wire::CheckpointCall& call, std::int64_t size);
  void machines_changed();
  bool holds_any() const;
  bool awaits_registrars() const { return !unclaimed_.empty(); }

  bool busy() const;
  void work(Effort& allowance);

 private:
  using Key = std::pair<Name, std::uint32_t>;  // of a segment

  // What the store has of one segment.
  struct Slot {
    Term term;           // of the last registrar that knew of it
    Serial settled = 0;  // the copy in `image`, once `merging` is over
    Image image;
    std::weak_ptr<Disk::Loan> loan;  // of that
    std::optional<Draft> merging;
    Serial drafted = 0;
    std::optional<Draft> draft;
    bool complete = false;
    Shortage shortage{};  // if the draft stays empty, and its rank's window is passed on
    CallId call = 0;      // whose window fills the draft, if it is this store's own
    std::uint64_t reach = 0;
    Listing listing;
    Listing next;
    bool was_sure = false;  // before its draft. See Holding for these four
    bool is_doubted = false;
    bool is_first = false;
    bool is_saved = false;
    SaveId unwritten;             // counted in Disk::awaited
    std::shared_ptr<Claim> hold;  // shows rivals that the old copy is about to be freed
    std::int64_t to_free = 0;     // bytes of spare blocks that its saves will not use again
    std::shared_ptr<void> home;   // if it is a large first copy: see Room
    std::int64_t rank_bytes = 0;  // as in Piece

    bool passes_on() const { return shortage != Shortage::kNone; }
    bool has_whole_draft() const { return draft && complete; }
    bool is_sure() const { return was_sure && !has_whole_draft(); }
    std::int64_t settled_size() const { return merging ? merging->size() : image.size; }
  };

  // An order that is still to be answered.
  struct Duty {
    Name name;
    StoreId registrar;
    Order order;
    bool is_scattered = false;  // as in Pull
    std::uint32_t uncredited = 0;
    Shortage source_shortage{};
    std::shared_ptr<void> haste;  // see SendQueue
  };

  struct Outflow {
    Name name;
    StoreId to;
    Pull pull;
    std::int64_t next = 0;
    std::int64_t credit = 0;
    std::optional<Duty> duty;          // instead of a receiver, to complete a draft
    SendQueue::Entry* turn = nullptr;  // if it needs one
    bool has_begun = false;
    std::int64_t withheld = 0;  // of its credit, until the receiver has shown that it has room
    std::int64_t to_come = 0;   // for its first Piece
    Encoder encoder;            // of a window that it passes on

    bool is_paced() const {
      return turn != nullptr && turn->purpose != SendQueue::Purpose::kRestore;
    }
  };

  struct Capture {
    CallId call = 0;
    Name name;
    Image base;
    std::optional<Draft> draft;
    std::shared_ptr<void> home;
  };

  // The memory for a capture, until the whole group has its own.
  struct Turn {
    Name name;
    std::shared_ptr<Claim> claim;
    std::shared_ptr<void> home;
  };

  // What the store has asked for, since its rank's save became due.
  struct Plea {
    Need need;
    bool is_cramped = false;
    bool is_cleared = false;
  };

  struct Booking {
    std::shared_ptr<Claim> claim;
    Term term;
    Time until{};
  };

  // copies.cpp
  Slot* find(const Name& name, std::uint32_t segment);
  void for_each_slot(const Name& name, const std::function<void(const Key&, Slot&)>& action);
  void report(StoreId registrar, const Key& key, const Slot& slot);
  void report_all(const Duty& duty);
  void erase_if_empty(const Key& key);
  void keep_only(Slot& slot, Serial copy);
  void start_draft(Slot& slot, const Order& order);
  Shortage shortage_of(const Name& name);
  void empty_draft(const Name& name, Slot& slot);
  void answer(const Duty& duty, Outcome outcome, bool source_failed = false);

  // captures.cpp
  void prepare(Capture& capture, std::uint32_t segment, std::int64_t size);
  Outcome capture_piece(Capture& capture, Effort& allowance);
  void capture_pieces(Effort& allowance);

  // bookings.cpp
  std::shared_ptr<void> home_for(std::int64_t size);
  std::shared_ptr<Claim> take_booking(const Key& key);

  // transfers.cpp
  static std::int64_t estimate(Draft trial, Memory& window, Effort& allowance);
  using Inflow = std::list<Duty>::iterator;
  void start_inflow(const Duty& duty);
  Inflow find_inflow(StoreId from, const Name& name, Serial serial, std::uint64_t segment);
  Draft* draft_for(const Duty& inflow);
  Outcome take(const Duty& inflow, const Piece& piece, Bytes packed);
  Outcome take(const Duty& inflow, Bytes packed_changes);
  Outcome take(const Duty& inflow, std::int64_t offset, const Coded& piece, Effort& allowance);
  void end_inflow(Inflow inflow, Outcome outcome, bool source_failed = false);
  void end_unwanted_inflows();
  bool may_send(const Outflow& outflow) const;
  std::byte* send_note(Outflow& outflow, Piece note, std::size_t bytes);
  void give_up_turn(Outflow& outflow);
  bool claim_for(const Name& name, Draft& draft, Memory& window, Effort& allowance);
  void begin_outflow(Outflow& outflow, Slot& slot, Memory* window, Effort& allowance);
  Outcome pass_on(Outflow& outflow, const Slot& slot, Memory& window, const Run& piece,
                  Effort& allowance);
  Outcome read_piece(Memory& window, Draft& draft, Effort& allowance);
  Outcome send_piece(Outflow& outflow, Effort& allowance);
  void send(Outflow& outflow, Piece note, const Changes& changes, Effort& allowance);
  Outcome send(Outflow& outflow, Piece note, const Coded& piece, Effort& allowance);
  void send_pieces(Effort& allowance);

  // disk_copies.cpp
  void await_on_disk(Slot& slot, SaveId save);
  void recall_loan(Slot& slot);
  bool is_disk_in_the_way(const Name& name);
  void start_write(const Duty& duty, Bytes tail);
  void start_load(const Duty& duty, Bytes tail);

  Post& post_;
  Calls& calls_;
  const std::uint32_t credit_;  // of each transfer
  const Allocate allocate_ = [this](std::size_t bytes) { return post_.host.allocate(bytes); };

  std::map<Key, Slot> slots_;
  std::set<Key> unclaimed_;  // reported to a new registrar, which answers once it has a whole list
  std::list<Capture> captures_;
  Turn turn_;
  std::map<Name, Plea> pleas_;
  std::map<Key, Booking> bookings_;
  std::weak_ptr<void> home_;
  std::int64_t rank_bytes_ = 0;
  std::list<Duty> inflows_;
  std::list<Outflow> outflows_;
  std::list<Duty> settling_;  // answered once merged, and once what must be freed is
};

}  // namespace tidelock::protocol::checkpoint
