// The agent's ends of its ranks' standard streams. Output leaves here in whole lines.
#pragma once

#include <list>

#include "engine/poller.hpp"
#include "launch/agent/pipe_tap.hpp"
#include "launch/machine/rank_output.hpp"

namespace tidelock::launch {

class RankStreams {
 public:
  struct Sink {
    std::function<void(Rank rank, int stream, std::string text)> output;
    std::function<bool()> has_room;
    std::function<void(std::uint64_t piece)> input_wanted;
    std::function<void(int error)> input_closed;  // see PipeTap
  };

  // Gives each of `ranks` its descriptors. Throws UserError.
  RankStreams(const Plan& plan, std::vector<RankSpec>& ranks, engine::Poller& poller, Sink sink);

  // Returns the socket for send_pipe().
  Fd listen_for_later_ranks();

  // Asks for the next piece of rank 0's input, if it is due. Asking again does no harm.
  void ask_for_input() const;
  // Empty text ends the input.
  void give_input(std::uint64_t piece, std::string text);
  void end_input();
  void confirm_end_of_input();
  bool has_had_input() const { return tap_ ? tap_->has_had_input() : pieces_ > 0; }
  // Rank 0 has read all that it has been given, and there was to be more.
  bool input_is_used_up() const;

  void tick(Time now);
  bool holds_output();
  // Passes on all that these ranks have printed so far, even if the sink has no room.
  void flush(Rank first, Rank end);
  // Passes on all that is left, once the ranks have ended.
  void drain();

 private:
  struct Source {
    Rank rank;
    int stream;
    Fd pipe;
    std::string unfinished_line;
    Time last_read{};
  };

  Fd open_input();
  void add_source(RankPipe given);
  void take_later_pipes();
  void watch(Source& source);
  bool read_some(Source& source);
  void pass_on(Source& source, std::size_t length);
  void write_input();

  const Plan& plan_;
  engine::Poller& poller_;
  Sink sink_;
  std::list<Source> sources_;
  std::vector<Source*> parked_;  // unread until the sink has room, which holds up their ranks
  Fd later_pipes_;
  std::optional<PipeTap> tap_;
  Fd input_;  // for what the launcher passes on
  std::string unwritten_input_;
  std::uint64_t pieces_ = 0;
};

}  // namespace tidelock::launch
