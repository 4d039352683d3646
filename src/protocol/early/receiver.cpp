#include "protocol/early/receiver.hpp"

#include <utility>

namespace tidelock::protocol::early {
namespace {

constexpr std::size_t kMostSources = 256;
constexpr std::size_t kMostCopies = 256;
// A lost copy holds its message up for part of a tick, which is what some hundreds of others save.
constexpr std::uint64_t kLossWeight = 512;
constexpr std::uint64_t kMostLoss = 2 * kLossWeight;

}  // namespace

std::optional<bool> Receiver::asked(Rank source, const Filter& has_failed) {
  if (!sources_.contains(source) && sources_.size() == kMostSources) {
    if (std::erase_if(sources_, [&](const auto& each) { return has_failed(each.first); }) == 0) {
      return std::nullopt;
    }
    drop_useless();
  }
  return std::exchange(sources_[source].has_tried, false);
}

void Receiver::begin_series(Rank source, std::uint64_t series) {
  const auto found = sources_.find(source);
  if (found == sources_.end()) return;
  found->second.series = series;
  found->second.taken = 0;
  drop_useless();
}

// Only a sender that has failed is forgotten.
bool Receiver::has_taken(Rank source, std::uint64_t index) const {
  const auto found = sources_.find(source);
  return found == sources_.end() || index < found->second.taken;
}

bool Receiver::has_copy_of_next(Rank source) const {
  return std::ranges::any_of(
      copies_, [&](const Copy& copy) { return copy.head.source == source && is_next(copy.head); });
}

bool Receiver::pass_next(Rank source) {
  Source& from = sources_.at(source);
  if (!has_copy_of_next(source)) from.loss += kLossWeight;
  ++from.taken;
  drop_useless();
  const bool is_lossy = from.loss > kMostLoss;
  from.loss = is_lossy || from.loss == 0 ? 0 : from.loss - 1;
  return is_lossy;
}

void Receiver::part_from(const Filter& is_meant, Time lease_clock, const Take& take) {
  take_due(lease_clock, take, is_meant);
  for (auto& [rank, source] : sources_) source.has_parted |= is_meant(rank);
  drop_useless();
}

bool Receiver::arrived(const wire::EarlyHead& head, Bytes message) {
  if (head.series == 0) {
    const auto found = sources_.find(head.source);
    if (found != sources_.end()) found->second.has_tried = true;
    return false;
  }
  if (is_useless(head) || copies_.size() == kMostCopies) return false;
  copies_.push_back({head, {message.begin(), message.end()}});
  return is_next(head);
}

wire::EarlyReceipt Receiver::receipt_for(Rank source) const {
  const auto found = sources_.find(source);
  if (found == sources_.end()) return {};
  return {found->second.series, found->second.taken};
}

bool Receiver::any_due(Time lease_clock) const {
  return std::ranges::any_of(copies_,
                             [&](const Copy& copy) { return is_due(copy.head, lease_clock); });
}

void Receiver::take_due(Time lease_clock, const Take& take, const Filter& is_meant) {
  const auto may_go = [&](const Copy& copy) {
    return is_due(copy.head, lease_clock) && (!is_meant || is_meant(copy.head.source));
  };
  while (true) {
    const auto next = std::ranges::find_if(copies_, may_go);
    if (next == copies_.end()) return;
    const Copy copy = std::move(*next);
    copies_.erase(next);
    if (!take(copy.head.source, copy.message)) return;
    Source& from = sources_.at(copy.head.source);
    ++from.taken;
    if (from.loss > 0) --from.loss;
    drop_useless();
  }
}

bool Receiver::is_next(const wire::EarlyHead& head) const {
  const Source& from = sources_.at(head.source);
  return head.series == from.series && head.index == from.taken;
}

bool Receiver::is_due(const wire::EarlyHead& head, Time lease_clock) const {
  return is_next(head) && Time(head.stamp) <= lease_clock + kClockSlack;
}

bool Receiver::is_useless(const wire::EarlyHead& head) const {
  const auto found = sources_.find(head.source);
  return found == sources_.end() || found->second.has_parted ||
         std::pair(head.series, head.index) < std::pair(found->second.series, found->second.taken);
}

void Receiver::drop_useless() {
  std::erase_if(copies_, [this](const Copy& copy) { return is_useless(copy.head); });
}

}  // namespace tidelock::protocol::early
