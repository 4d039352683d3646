// The calls that a store's own rank is making. It speaks for them to each name's registrar.
#pragma once

#include "protocol/checkpoint/post.hpp"

namespace tidelock::protocol::checkpoint {

class Calls {
 public:
  explicit Calls(Post& post) : post_(post) {}

  void begin(const wire::CheckpointCall& call, Window window);
  void end(CallId id);
  void end_all();
  void receive(const Result& note);
  void machines_failed();

  // Null once the call has a result or has ended, because the program may then use the memory.
  // Null too unless the window has that size.
  Memory* memory(CallId id, std::int64_t size) const;
  // A restore has begun to fill that memory.
  void note_written(CallId id) { calls_.at(id).written = true; }

 private:
  struct Call {
    Name name;
    Join join;
    std::shared_ptr<Memory> memory;
    Rank registrar = 0;
    bool written = false;
  };

  void join(Call& call);

  Post& post_;
  std::map<CallId, Call> calls_;
};

}  // namespace tidelock::protocol::checkpoint
