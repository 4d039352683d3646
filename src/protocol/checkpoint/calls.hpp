// The calls that the rank in a store's slot is making. It speaks for them to each name's registrar.
#pragma once

#include "protocol/checkpoint/post.hpp"

namespace tidelock::protocol::checkpoint {

class Calls {
 public:
  explicit Calls(Post& post) : post_(post) {}

  void begin(Rank rank, const wire::CheckpointCall& call, Window window);
  void end(CallId id);
  void end_all();
  void receive(const Result& note);
  void machines_changed();

  // Null once the call has a result or has ended, because the program may then use the memory.
  // Null too unless the window has that size.
  Memory* memory(CallId id, std::int64_t size) const;
  bool is_in_background(CallId id) const { return calls_.at(id).in_background; }
  // Gives the window back to the program. A successor that starts the call again reads `copy`.
  void note_captured(CallId id, std::shared_ptr<Memory> copy);
  // A restore has begun to fill that memory.
  void note_written(CallId id) { calls_.at(id).written = true; }

 private:
  struct Call {
    Name name;
    Join join;
    std::shared_ptr<Memory> memory;
    bool in_background = false;
    StoreId registrar;
    bool written = false;
  };

  void join(Call& call);

  Post& post_;
  std::map<CallId, Call> calls_;
};

}  // namespace tidelock::protocol::checkpoint
