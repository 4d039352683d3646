// The rules of one member in a series of agreements.
#include "protocol/agreement/consensus.hpp"

#include <algorithm>
#include <utility>

#include "protocol/agreement/parts.hpp"

namespace tidelock::protocol {
namespace {

using Kind = ConsensusMessage::Kind;

// A member's parent is its number with the lowest digit that is not zero cleared, in this base.
// So a subtree is a run of consecutive members, and few edges lead from one machine to another.
constexpr Member kRadix = 8;

// The size of a member's subtree, if the members did not end at `size`.
Member span_of(Member member, Member size) {
  Member span = 1;
  while (span < size && member / span % kRadix == 0) span *= kRadix;
  return span;
}

bool contains(const std::vector<Member>& members, Member member) {
  return std::ranges::find(members, member) != members.end();
}

bool have_all_left(const Ballot& ballot, Member size) {
  const auto is_live = [&](Member member) {
    return !std::ranges::binary_search(ballot.failed, member);
  };
  return ballot.failed.size() + std::ranges::count_if(ballot.closed, is_live) == size;
}

}  // namespace

void Consensus::vote(Member me, Member size, const Ballot& ballot) {
  me_ = me;
  size_ = size;
  voting_ = true;
  votes_[round_].merged.merge(ballot);
  place_in_tree();
  advance();
}

void Consensus::receive(Member from, const ConsensusMessage& message) {
  if (message.round < round_) {
    if (message.round + 1 == round_ && message.kind != Kind::kDecision) {
      send_decision(from, message.round);
    }
    return;
  }
  Votes& votes = votes_[message.round];
  switch (message.kind) {
    case Kind::kVote:
      votes.merged.merge(message.ballot);
      votes.voters.push_back(from);
      if (voting_) advance();
      break;
    case Kind::kAsk:
      votes.askers.push_back(from);
      break;
    case Kind::kDecision:
      decide(message.ballot);
      break;
  }
}

void Consensus::on_failures() {
  if (!voting_) return;
  place_in_tree();
  advance();
}

std::vector<Member> Consensus::awaited() const {
  if (!voting_) return {};
  std::vector<Member> missing = children_;
  std::erase_if(missing, [&](Member child) { return contains(votes_.at(round_).voters, child); });
  if (missing.empty() && parent_) missing.push_back(*parent_);
  return missing;
}

void Consensus::advance() {
  Votes& votes = votes_[round_];
  bool heard_all = true;
  for (const Member child : children_) {
    if (contains(votes.voters, child)) continue;
    heard_all = false;
    // Until this member has voted nothing can be decided, so every child will vote unasked.
    if (voted_to_ && !contains(asked_, child)) {
      asked_.push_back(child);
      host_.send(child, {Kind::kAsk, round_, Ballot{}});
      host_.ask_keeper(child, round_);
    }
  }
  if (!heard_all || (parent_ && parent_ == voted_to_)) return;
  votes.merged.add_failed(skipped_);
  if (parent_) {
    host_.send(*parent_, {Kind::kVote, round_, votes.merged});
    if (std::exchange(voted_to_, parent_)) host_.ask_keeper(*parent_, round_);
  } else {
    if (votes.merged.divides) votes.merged.parts = divide(std::exchange(votes.merged.entries, {}));
    if (have_all_left(votes.merged, size_)) votes.merged.closed.clear();
    host_.seal(votes.merged);
    decide(std::move(votes.merged));
  }
}

void Consensus::decide(Ballot decision) {
  decision_ = std::move(decision);
  host_.leave_with_keeper(round_, decision_);
  const Votes votes = std::move(votes_.extract(round_).mapped());
  for (const auto* waiting : {&votes.voters, &votes.askers}) {
    for (const Member member : *waiting) send_decision(member, round_);
  }
  ++round_;
  voting_ = false;
  voted_to_.reset();
  asked_.clear();
}

void Consensus::send_decision(Member to, std::uint64_t round) {
  if (decision_.parts.empty()) return host_.send(to, {Kind::kDecision, round, decision_});
  Ballot share = decision_;
  share.parts = parts_touching(decision_.parts, to, to + span_of(to, size_));
  host_.send(to, {Kind::kDecision, round, share});
}

void Consensus::place_in_tree() {
  parent_.reset();
  children_.clear();
  skipped_.clear();
  for (Member ancestor = me_; ancestor != 0 && !parent_;) {
    ancestor -= ancestor % (span_of(ancestor, size_) * kRadix);
    if (!host_.failed(ancestor)) parent_ = ancestor;
  }
  for (Member lower = 0; lower < me_ && !parent_; ++lower) {
    if (!host_.failed(lower)) parent_ = lower;
  }
  if (parent_ || me_ == 0) {
    adopt_below(me_);
  } else {
    skipped_.push_back(0);
    adopt_below(0);
  }
  std::ranges::sort(skipped_);
}

void Consensus::adopt_below(Member member) {
  const Member end = std::min(member + span_of(member, size_), size_);
  for (Member child = member + 1; child < end; child += span_of(child, size_)) {
    if (child == me_) {
      adopt_below(child);
    } else if (host_.failed(child)) {
      skipped_.push_back(child);
      adopt_below(child);
    } else {
      children_.push_back(child);
    }
  }
}

}  // namespace tidelock::protocol
