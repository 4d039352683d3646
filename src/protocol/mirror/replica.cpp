#include "protocol/mirror/replica.hpp"

namespace tidelock::protocol::mirror {
namespace {

constexpr std::size_t kFullBatch = wire::kMaxBodyBytes - sizeof(Append);
constexpr std::size_t kPieceBytes = 64 * 1024;
// For each follower, so that little lies on a link ahead of other windows' epochs.
constexpr std::size_t kNotesUnderWay = 32;

}  // namespace

void Replica::follow(const Placement& placement, Reign reign) {
  if (reign != reign_) {
    close_batch();
    reign_ = reign;
    host_ = placement.holders.front();
    followers_.clear();
    arriving_ = {};
    answer_.reset();
    first_of_reign_ = last() + 1;
    if (is_host()) apply_through(last());
  }
  if (!is_host()) return;
  std::erase_if(followers_, [&](const auto& each) {
    return each.second.is_holder && std::ranges::count(placement.holders, each.first) == 0;
  });
  for (auto& [machine, follower] : followers_) follower.is_named = false;
  for (const MachineId machine : std::span(placement.holders).subspan(1)) {
    const Follower fresh{.stint = ++stints_, .sent = base_};
    followers_.try_emplace(machine, fresh).first->second.is_holder = true;
  }
}

void Replica::apply_through(Index index) {
  while (applied_ < index) {
    Bytes rest = batch(++applied_).entries.view();
    while (const wire::Record entry = wire::take_record(rest)) {
      entry.body.empty() ? state_.renew() : state_.apply(entry.body);
    }
  }
}

void Replica::forget_through(Index index) {
  for (; base_ < index; ++base_, log_.pop_front()) base_made_in_ = log_.front().made_in;
}

void Replica::close_batch() {
  if (open_.empty()) return;
  log_.push_back({reign_, std::exchange(open_, {})});
  applied_ = last();
}

Index Replica::append(Bytes head, Bytes tail) {
  const wire::Header header{static_cast<std::uint32_t>(head.size() + tail.size()),
                            wire::Kind::kMirrorNote};
  const std::size_t bytes = wire::record_bytes(header.body_bytes);
  if (open_.size() + bytes > kFullBatch) close_batch();
  std::byte* body = wire::start_record(open_.extend(bytes), header);
  std::ranges::copy(tail, std::ranges::copy(head, body).out);
  head.empty() ? state_.renew() : state_.apply({body, header.body_bytes});
  return last() + 1;
}

void Replica::receive(MachineId from, Note note, Bytes body) {
  if (note == Note::kHeld) {
    const auto held = wire::take<Held>(body);
    const auto found = followers_.find(from);
    if (held && found != followers_.end()) take(found->second, *held);
  } else if (from != host_) {
    return;
  } else if (note == Note::kAppend) {
    if (const auto append = wire::take<Append>(body)) take(*append, body);
  } else if (note == Note::kCommit) {
    const auto commit = wire::take<Commit>(body);
    if (commit && reign_of(last()) == reign_) learn_of_commit(std::min(commit->through, last()));
  } else if (const auto piece = wire::take<Piece>(body)) {
    take(*piece, body);
  }
}

// Two batches with one index and reign are the same, and so are all before them. One that differs
// from the host's was never committed, but it can be taken back only if it was never applied.
bool Replica::fits(const Append& append) {
  const Index index = append.index;
  if (index < base_) return append.made_in <= base_made_in_;
  if (index > last() + 1 || (index > base_ && reign_of(index - 1) != append.last_made_in))
    return false;
  return index > applied_ || reign_of(index) == append.made_in;
}

void Replica::take(const Append& append, Bytes entries) {
  if (!answer_ || answer_->stint != append.stint) answer_ = Held{reign_, append.stint};
  if (answer_->needs_snapshot != 0 || !fits(append)) {
    answer_->needs_snapshot = 1;
    return;
  }
  const Index index = append.index;
  if (index > base_ && (index > last() || reign_of(index) != append.made_in)) {
    log_.resize(index - base_ - 1);
    std::ranges::copy(entries,
                      log_.emplace_back(Batch{append.made_in}).entries.extend(entries.size()));
  }
  answer_->through = index;
  if (index == last()) is_log_unwritten_ = append.is_unwritten != 0;
  if (append.made_in == reign_) learn_of_commit(std::min(append.committed, index));
}

// Only once a batch of this reign has shown that the two logs agree.
void Replica::learn_of_commit(Index through) {
  committed_ = std::max(committed_, through);
  apply_through(committed_);
  forget_through(committed_);
}

void Replica::take(const Piece& piece, Bytes bytes) {
  if (piece.offset == 0) arriving_.clear(), arriving_.reserve(piece.total);
  std::ranges::copy(bytes, arriving_.extend(bytes.size()));
  answer_ = Held{.reign = reign_, .stint = piece.stint, .of_snapshot = arriving_.size()};
  if (arriving_.size() < piece.total) return;
  state_.read_snapshot(std::exchange(arriving_, {}).view());
  log_.clear();
  answer_->through = base_ = applied_ = piece.index;
  base_made_in_ = reign_;
}

void Replica::take(Follower& follower, const Held& held) {
  if (held.stint != follower.stint) return;
  follower.needs_snapshot |= held.needs_snapshot != 0;
  if (follower.needs_snapshot) return;
  follower.held = std::min(held.through, follower.sent);
  follower.snapshot_held = held.of_snapshot;
  if (follower.held > 0) follower.snapshot.reset();
}

void Replica::start_snapshot(Follower& follower) {
  append({});
  close_batch();
  Buffer snapshot;
  state_.write_snapshot(snapshot);
  follower = {.is_holder = follower.is_holder,
              .is_named = follower.is_named,
              .stint = ++stints_,
              .sent = last(),
              .snapshot = snapshots_.hold(std::move(snapshot))};
}

void Replica::recruit(const std::vector<MachineId>& wanted) {
  for (const MachineId machine : recruits()) {
    if (followers_.at(machine).is_named || std::ranges::count(wanted, machine) > 0) continue;
    followers_.erase(machine);
    post_.send(machine, id_, Dismissal{reign_});
  }
  for (const MachineId machine : wanted) {
    if (machine != self_) followers_.try_emplace(machine, Follower{.needs_snapshot = true});
  }
}

std::vector<MachineId> Replica::recruits() const {
  std::vector<MachineId> found;
  for (const auto& [machine, follower] : followers_) {
    if (!follower.is_holder) found.push_back(machine);
  }
  return found;
}

bool Replica::has_caught_up(MachineId recruit) const {
  const Follower& follower = followers_.at(recruit);
  return !follower.lacks_state() && follower.held >= committed_;
}

bool Replica::has_named_any() const {
  return std::ranges::any_of(followers_, [](const auto& each) { return each.second.is_named; });
}

// While one batch is on its way, the next gathers all the entries that come.
void Replica::flush(bool is_awaited) {
  if (answer_) post_.send(*host_, id_, *std::exchange(answer_, std::nullopt));
  if (!is_host()) return;
  for (auto& [machine, follower] : followers_) {
    if (follower.needs_snapshot && snapshots_.is_open()) start_snapshot(follower);
  }
  commit();
  if (is_awaited && (committed_ == last() || last() < first_of_reign_)) {
    close_batch();
    commit();
  }
  for (auto& [machine, follower] : followers_) send(machine, follower);
}

void Replica::tell_commits() {
  for (auto& [machine, follower] : followers_) {
    if (follower.told >= committed_ || follower.held < committed_) continue;
    post_.send(machine, id_, Commit{reign_, follower.told = committed_});
  }
}

bool Replica::is_at_rest() const {
  return open_.empty() && committed_ >= last() &&
         std::ranges::all_of(followers_, [this](const auto& each) {
           return each.second.is_holder && !each.second.lacks_state() &&
                  each.second.told >= committed_;
         });
}

void Replica::commit() {
  Index held = last();
  Index sent = last();
  for (const auto& [machine, follower] : followers_) {
    if (follower.is_holder || follower.is_named || !follower.lacks_state())
      held = std::min(held, follower.held);
    if (!follower.needs_snapshot) sent = std::min(sent, follower.sent);
  }
  if (may_commit_ && held >= first_of_reign_) committed_ = std::max(committed_, held);
  forget_through(std::min(committed_, sent));
}

void Replica::send(MachineId to, Follower& follower) {
  if (follower.needs_snapshot) return;
  if (follower.snapshot) {
    const Bytes all = follower.snapshot->view();
    std::uint64_t& sent = follower.snapshot_sent;
    while (sent < std::min(all.size(), follower.snapshot_held + kNotesUnderWay * kPieceBytes)) {
      const Bytes bytes = all.subspan(sent, std::min(kPieceBytes, all.size() - sent));
      post_.send(to, id_, Piece{reign_, follower.stint, follower.sent, sent, all.size()}, bytes);
      sent += bytes.size();
    }
    return;
  }
  while (follower.sent < std::min(last(), std::max(follower.held, base_) + kNotesUnderWay)) {
    const Index index = ++follower.sent;
    follower.told = std::min(committed_, index);
    const Append append{
        reign_,     follower.stint,       index, reign_of(index), reign_of(index - 1),
        committed_, state_.is_unwritten()};
    post_.send(to, id_, append, batch(index).entries.view());
  }
}

}  // namespace tidelock::protocol::mirror
