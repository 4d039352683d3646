// Pairs messages with receives in the order that MPI requires, in constant time.
#include "mpi/message/matcher.hpp"

namespace tidelock::mpi::message {
namespace {

unsigned pattern_of(const Envelope& wanted) {
  return (wanted.source == MPI_ANY_SOURCE ? 1U : 0U) | (wanted.tag == kAnyTag ? 2U : 0U);
}

Envelope seen_through(unsigned pattern, Envelope envelope) {
  if ((pattern & 1U) != 0) envelope.source = MPI_ANY_SOURCE;
  if ((pattern & 2U) != 0) envelope.tag = kAnyTag;
  return envelope;
}

}  // namespace

void Matcher::post(Receive& receive) {
  const Envelope& wanted = receive.route_.envelope;
  receive.order_ = ++posts_;
  posted_[pattern_of(wanted)].push(receive.link_, wanted, receive);
}

void Matcher::unpost(Receive& receive) {
  posted_[pattern_of(receive.link_.key)].erase(receive.link_);
}

Receive* Matcher::find_posted(const Envelope& envelope) {
  Receive* oldest = nullptr;
  for (unsigned pattern = 0; pattern < kPatterns; ++pattern) {
    if (posted_[pattern].empty()) continue;
    Receive* receive = posted_[pattern].front(seen_through(pattern, envelope));
    if (receive != nullptr && (oldest == nullptr || receive->order_ < oldest->order_)) {
      oldest = receive;
    }
  }
  return oldest;
}

std::vector<Receive*> Matcher::all_posted() {
  std::vector<Receive*> all;
  for (auto& queue : posted_) {
    const std::vector<Receive*> some = queue.items();
    all.insert(all.end(), some.begin(), some.end());
  }
  return all;
}

void Matcher::keep(std::unique_ptr<Arrival> arrival) {
  for (unsigned pattern = 0; pattern < kPatterns; ++pattern) {
    if (indexed_[pattern]) index(*arrival, pattern);
  }
  arrivals_.push_back(*arrival.release());
}

Arrival* Matcher::find_arrival(const Envelope& wanted) {
  if (arrivals_.empty()) return nullptr;
  const unsigned pattern = pattern_of(wanted);
  if (!indexed_[pattern]) {
    indexed_[pattern] = true;
    for (Arrival& arrival : arrivals_) index(arrival, pattern);
  }
  return indexes_[pattern].front(wanted);
}

std::unique_ptr<Arrival> Matcher::take(Arrival& arrival) {
  for (unsigned pattern = 0; pattern < kPatterns; ++pattern) {
    if (indexed_[pattern]) indexes_[pattern].erase(arrival.links[pattern]);
  }
  arrivals_.erase(arrivals_.iterator_to(arrival));
  return std::unique_ptr<Arrival>(&arrival);
}

void Matcher::index(Arrival& arrival, unsigned pattern) {
  indexes_[pattern].push(arrival.links[pattern], seen_through(pattern, arrival.route.envelope),
                         arrival);
}

}  // namespace tidelock::mpi::message
