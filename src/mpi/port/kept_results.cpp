#include "mpi/port/kept_results.hpp"

#include <algorithm>

#include "mpi/port/channel.hpp"
#include "mpi/port/early_copies.hpp"

namespace tidelock::mpi::port {
namespace {

using wire::ResultPiece;

template <wire::Plain Body>
void leave(const Body& body, Bytes tail = {}) {
  const auto header = wire::header_for<Body>(my_rank(), my_rank(), tail.size());
  std::ranges::copy(tail, wire::put(begin_record(header), body));
  channel.outbox.publish();
  early_copies::overlook(wire::record_bytes(header.body_bytes));
}

}  // namespace

void note_series(wire::SeriesName name, bool is_open) {
  leave(wire::NoteSeries{name, is_open ? 1U : 0U});
}

void leave_result(wire::SeriesName name, std::uint64_t round, Bytes result) {
  static_assert(sizeof(ResultPiece) + kMaxMessageBytes <= wire::kMaxBodyBytes);
  while (!result.empty()) {
    const Bytes piece = result.first(std::min(result.size(), kMaxMessageBytes));
    result = result.subspan(piece.size());
    const auto place = result.empty() ? ResultPiece::kLast : ResultPiece::kMoreFollow;
    leave(ResultPiece{name, round, place}, piece);
  }
}

void ask_for_result(Rank member, wire::SeriesName name, std::uint64_t round) {
  post(member, wire::AskResult{name, round});
  hurry();
}

}  // namespace tidelock::mpi::port
