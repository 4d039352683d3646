#include "mpi/port/kept_results.hpp"

#include <algorithm>

#include "mpi/port/channel.hpp"

namespace tidelock::mpi::port {

using wire::ResultPiece;

void note_series(wire::SeriesName name, bool is_open) {
  post(my_rank(), wire::NoteSeries{name, is_open ? 1U : 0U});
}

void leave_result(wire::SeriesName name, std::uint64_t round, Bytes result) {
  static_assert(sizeof(ResultPiece) + kMaxMessageBytes <= wire::kMaxBodyBytes);
  while (!result.empty()) {
    const Bytes piece = result.first(std::min(result.size(), kMaxMessageBytes));
    result = result.subspan(piece.size());
    const auto place = result.empty() ? ResultPiece::kLast : ResultPiece::kMoreFollow;
    const auto header = wire::header_for<ResultPiece>(my_rank(), my_rank(), piece.size());
    std::ranges::copy(piece, wire::put(begin_record(header), ResultPiece{name, round, place}));
    end_record();
  }
}

void ask_for_result(Rank member, wire::SeriesName name, std::uint64_t round) {
  post(member, wire::AskResult{name, round});
  hurry();
}

}  // namespace tidelock::mpi::port
