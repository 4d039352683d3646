// Finds out how far the last saves of one world have come, on all of its machines. Each tells the
// first of them, which tells all the sum. Every note is repeated at each look, and lapses if it is
// not, so any may be lost, and a move can be called off. See journal/standing-still.md.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "protocol/checkpoint/tally.hpp"

namespace tidelock::protocol::checkpoint {

struct MusterNote {
  static constexpr std::int64_t kMark = INT64_MIN + 120;  // no lease clock has this value

  std::int64_t mark = kMark;
  WorldId world{};
  std::uint16_t is_call = 0;  // from the first machine
  std::uint16_t summons = 0;  // some machine wants the whole world to leave
  Tally tally;                // of the sender's ranks, or in a call, of all
};

class Muster {
 public:
  static constexpr Time kLapsesAfter = 3s;

  enum class Wish : std::uint8_t {
    kNone,
    kJoin,    // the ranks here are to end, and the other machines hear so in their own way
    kSummon,  // the world is to move
  };
  using Mail = std::vector<std::pair<MachineId, MusterNote>>;

  void receive(MachineId from, const MusterNote& note, Time now);
  // Begins each look. Returns whether the ranks here are to make their last saves.
  bool attends(Wish wish, Time now);
  // Follows that, with the tally of the ranks here. `machines` has the world's that are not lost,
  // in order.
  Mail look(MachineId self, std::span<const MachineId> machines, const Tally& own, Time now);
  // Of the whole world. It is empty for a moment at first, and unknown if some machine is unheard.
  const Tally& tally() const { return tally_; }

 private:
  struct Heard {
    MusterNote note;
    Time at{};
  };

  bool is_summoned(Time now);

  Wish wish_ = Wish::kNone;
  std::optional<Time> attends_since_;
  std::map<MachineId, Heard> reports_;
  std::optional<Heard> call_;
  Tally tally_ = Tally::pending();
};

}  // namespace tidelock::protocol::checkpoint
