// The calls that the rank in a store's slot is making. It speaks for them to each name's registrar.
#pragma once

#include "protocol/checkpoint/image.hpp"

namespace tidelock::protocol::checkpoint {

class Calls {
 public:
  explicit Calls(Post& post) : post_(post) {}

  // Returns whether its window is to be captured. It is joined only after that.
  bool begin(Rank rank, const wire::CheckpointCall& call, Window window);
  void end(CallId id);
  void end_all();
  void receive(const Result& note);
  void machines_changed();

  // Null once the call has a result or has ended, because the program may then use the memory.
  // Null too unless the window has that size.
  Memory* memory(CallId id, std::int64_t size) const;
  // The same, for a window that has room for that stretch of a segment.
  Memory* memory_for(CallId id, const Stretch& stretch) const;
  // See Window.
  bool is_scattered(CallId id) const { return calls_.contains(id) && calls_.at(id).is_scattered; }
  // Gives the window back to the program.
  void note_captured(CallId id, Image copy, std::shared_ptr<Claim> claim);
  // For want of memory, the rank waits until the save is over.
  void go_on_uncaptured(CallId id);
  // Null unless it has been captured and has no result yet.
  const Image* captured(CallId id, std::int64_t size) const;
  // Ends a call that has not been joined yet, for every member.
  void veto(CallId id, Outcome outcome);
  // A restore has begun to fill that memory.
  void note_written(CallId id) { calls_.at(id).written = true; }

 private:
  struct Call {
    Name name;
    Join join;
    std::shared_ptr<Memory> memory;
    std::optional<Image> captured;
    std::shared_ptr<Claim> claim;     // for that
    std::shared_ptr<void> restoring;  // see Room
    std::optional<Term> joined_in;
    Time began{};
    bool written = false;
    bool is_scattered = false;
    bool is_offered = false;
  };

  void join(Call& call);

  Post& post_;
  std::map<CallId, Call> calls_;
};

}  // namespace tidelock::protocol::checkpoint
