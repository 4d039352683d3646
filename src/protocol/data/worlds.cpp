// Follows the directory as worlds start and end.
#include "protocol/data/local_rank.hpp"
#include "wire/unique_ids.hpp"

namespace tidelock::protocol {

using wire::End;

void DataPath::pass_on(Bytes amendment) {
  const std::lock_guard lock(ends_mutex_);
  log_[logged_].amendment.assign(amendment.begin(), amendment.end());
  ++logged_;
}

void DataPath::add_ranks(std::size_t total) {
  const std::lock_guard lock(ends_mutex_);
  const std::size_t slots = directory_.machine(self_).slots;
  local_index_.grow_to(total);
  link_index_of_.grow_to(total);
  fenced_.grow_to(total, [&](Rank rank, std::atomic<bool>& fenced) {
    fenced = peers_[directory_.machine_of(rank)].fenced;
    if (!is_local(rank)) return;
    // In blocks, as slots are bound to cores.
    const auto link_index =
        static_cast<std::uint8_t>(number_of(directory_.slot_of(rank)) * links_per_peer_ / slots);
    link_index_of_[rank] = link_index;
    local_index_[rank] = static_cast<std::uint32_t>(locals_.size());
    locals_.push_back(std::make_unique<LocalRank>(*this, rank, link_index));
  });
}

WorldId DataPath::family_of(const End& end) const {
  const std::uint64_t rank = end.of == End::Of::kRank     ? end.subject
                             : end.of == End::Of::kWindow ? wire::maker_of(end.subject).value_or(0)
                                                          : 0;
  return rank < fenced_.size() ? directory_.family_of(static_cast<Rank>(rank)) : kFirstWorld;
}

// Only the family's own windows needed these fences, and all have gone with their ranks.
void DataPath::forget_ends() {
  const auto is_obsolete = [this](const End& end) {
    return directory_.is_forgotten(family_of(end));
  };
  const std::lock_guard lock(ends_mutex_);
  std::erase_if(known_ends_, is_obsolete);
  std::erase_if(log_, [&](const auto& entry) {
    return entry.second.amendment.empty() && is_obsolete(entry.second.end);
  });
}

std::size_t DataPath::ends_kept() {
  const std::lock_guard lock(ends_mutex_);
  return known_ends_.size();
}

}  // namespace tidelock::protocol
