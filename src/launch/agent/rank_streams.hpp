// The agent's ends of its ranks' standard streams. Output leaves here in whole lines.
#pragma once

#include <list>

#include "engine/poller.hpp"
#include "launch/machine/rank_spec.hpp"

namespace tidelock::launch {

class RankStreams {
 public:
  struct Sink {
    std::function<void(Rank rank, int stream, std::string text)> output;
    std::function<bool()> has_room;
    std::function<void()> input_wanted;
  };

  // Gives each of `ranks` its descriptors. Throws UserError.
  RankStreams(const Plan& plan, std::vector<RankSpec>& ranks, engine::Poller& poller, Sink sink);

  bool takes_input() const { return static_cast<bool>(input_); }
  // For rank 0, once for each input_wanted. Empty text ends its input.
  void give_input(std::string text);

  void tick(Time now);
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

  Fd open_stream(Rank rank, int stream);
  void watch(Source& source);
  bool read_some(Source& source);
  void pass_on(Source& source, std::size_t length);
  void write_input();

  const Plan& plan_;
  engine::Poller& poller_;
  Sink sink_;
  std::list<Source> sources_;
  std::vector<Source*> parked_;  // unread until the sink has room, which holds up their ranks
  Fd input_;
  std::string unwritten_input_;
};

}  // namespace tidelock::launch
