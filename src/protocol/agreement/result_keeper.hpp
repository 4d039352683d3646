// What an engine keeps of one rank's agreements, and answers in that rank's place. It does no I/O.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "wire/kept_result.hpp"

namespace tidelock::protocol {

class ResultKeeper {
 public:
  using Send = std::function<void(Rank asker, const wire::ResultPiece& head, Bytes piece)>;

  void note(const wire::NoteSeries& note, const Send& send);
  void keep(const wire::ResultPiece& head, Bytes piece, const Send& send);
  // The rank's earlier records must have been taken.
  void ask(Rank asker, const wire::AskResult& question, const Send& send);
  // Before anybody hears that the rank has ended, since the others may then decide otherwise.
  void fall_silent();

 private:
  struct Series {
    wire::ResultPiece latest{};
    std::vector<std::vector<std::byte>> pieces;
    std::vector<std::pair<Rank, std::uint64_t>> askers;  // each with its round
  };

  static void answer(Series& series, const Send& send);

  std::map<wire::SeriesName, Series> open_;
  bool is_silent_ = false;
};

}  // namespace tidelock::protocol
