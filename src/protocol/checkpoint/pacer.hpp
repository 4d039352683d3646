// Tells a machine's ranks which of their offers to save. Any thread may call it.
// See journal/state.md for the reasoning.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "wire/checkpoint.hpp"

namespace tidelock::protocol::checkpoint {

class Pacer {
 public:
  // Whether the machine could take that many more bytes for copies.
  using HasRoom = std::function<bool(std::size_t bytes)>;

  // `fixed` is the user's interval, or negative.
  Pacer(Time fixed, Time now, HasRoom has_room)
      : fixed_(fixed), began_(now), has_room_(std::move(has_room)) {}

  // Of the job: those that it has now, and those that have crashed or been expelled.
  void count_machines(std::size_t live, std::size_t lost);

  // The time from one save to the next, or none if the rank is to save now.
  std::optional<Time> advise(Rank rank, const wire::CheckpointOffer& offer, Time now);
  // Whether it is the turn of that group's save. The rank then has it until release() or its
  // result.
  bool reserve(Rank rank, ContextId group, const wire::CheckpointOffer& offer);
  void release(Rank rank);
  void save_began(Rank rank);
  // The engine has spent this on the rank's store, while the rank was not waiting for it.
  void note_work(Rank rank, Time spent);
  void save_ended(Rank rank, bool is_done);
  void rank_ended(Rank rank);

  bool offers(Rank rank);
  // Its group saves at its next meeting, and again until a save is done.
  void ask_to_save(Rank rank);
  // False once a save that began after ask_to_save() is done, or the rank has ended.
  bool owes_save(Rank rank);

 private:
  struct Saver {
    bool offers = false;
    bool is_asked = false;
    bool is_answering = false;  // its save began after it was asked
    ContextId group = 0;
    std::size_t reserved = 0;
    Time work{};       // for the save that is under way
    Time last_work{};  // for the last that was done
  };

  const Time fixed_;
  const Time began_;
  const HasRoom has_room_;
  std::mutex mutex_;
  std::size_t live_ = 1;
  std::size_t lost_ = 0;
  std::map<Rank, Saver> savers_;
};

}  // namespace tidelock::protocol::checkpoint
