// What a store needs from its engine.
#pragma once

#include <functional>
#include <memory>

#include "protocol/observation.hpp"
#include "protocol/rma/memory.hpp"
#include "wire/checkpoint.hpp"

namespace tidelock::protocol::checkpoint {

// Is given the machines that each have all of one segment or list.
using VisitHolding = std::function<void(std::span<const MachineId>)>;

// Memory for copies. Its bytes start out unset.
using Block = std::shared_ptr<std::byte>;

// One rank's segment of a window.
struct Window {
  std::shared_ptr<Memory> memory;
  std::int64_t size = 0;
  bool is_scattered = false;  // in short blocks, so that a piece may take long to write
};

// A save of the store's own rank.
struct EndedSave {
  Rank rank = 0;
  wire::CheckpointName name;
  wire::CheckpointResult result;
  Time duration{};
  bool is_first_member = false;
  bool was_offered = false;  // so the program gets no error
};

class BlockPool;
class Disk;
class MemberSaves;
class Pacer;
class Room;
class SendQueue;

class Host {
 public:
  // Space for the body of a record to a store, which may be this one. It is valid until the next
  // call. Records from one store to another arrive once and in order, until either's machine fails.
  virtual std::byte* send(Place store, std::size_t bytes) = 0;
  virtual void tell(Rank rank, const wire::CheckpointResult& result) = 0;
  // Null if memory is short.
  virtual Block allocate(std::size_t bytes) = 0;
  // See BlockPool for these two.
  virtual std::size_t free_spare() { return 0; }
  virtual void note_background_save() {}
  // Null if it keeps no spare blocks.
  virtual std::shared_ptr<BlockPool> pool() { return nullptr; }
  virtual Room& room() = 0;
  virtual SendQueue& send_queue() = 0;
  // The question is settled once this machine is known not to have been expelled when it was asked.
  // A tick follows.
  virtual std::uint64_t question_membership() = 0;
  virtual bool is_settled(std::uint64_t question) = 0;
  // True of any failure that the sender of a record had heard of, before that record is received.
  virtual bool has_failed(Rank rank) = 0;
  virtual void checkpoint_event(const CheckpointEvent& event) = 0;
  virtual void save_ended(const EndedSave& /*save*/) {}
  // Nobody will use that name again.
  virtual bool is_retired(const wire::CheckpointName& /*name*/) { return false; }
  // About the same on every machine.
  virtual Time shared_time() = 0;
  // Null if the job has no checkpoint folder.
  virtual Disk* disk() = 0;
  // Any thread may call this. `action` is run soon, as one more call of the store.
  virtual void run_in_store(std::function<void()> action) = 0;

 protected:
  ~Host() = default;
};

}  // namespace tidelock::protocol::checkpoint
