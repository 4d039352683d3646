#include "protocol/spares/pool.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

namespace tidelock::protocol::spares {

using Kind = Letter::Kind;

Pool::Pool(spares::Host& host, ContextId id, std::vector<Rank> members)
    : host_(host),
      id_(id),
      members_(std::move(members)),
      me_(std::ranges::find(members_, host.self()) - members_.begin()) {}

void Pool::wait() {
  wanted_ = true;
  if (std::exchange(state_, State::kWaiting) != State::kWaiting)
    host_.announce_version(id_, ++version_);
  on_news();
}

void Pool::give_up() {
  wanted_ = false;
  on_news();
}

// Leaders that still wait for a grant see the new version, and go on to another spare.
void Pool::leave(State state) {
  state_ = state;
  claims_.clear();
  awaited_.reset();
  ++version_;
  if (state != State::kClosed) host_.announce_version(id_, version_);
}

void Pool::receive(Rank from, const Letter& letter, const Ballot& ballot) {
  if (letter.kind == Kind::kClosing) {
    const auto step = static_cast<ConsensusMessage::Kind>(letter.step);
    if (!failed(letter.number))
      closing_.receive(letter.number, {step, letter.attempt.round, ballot});
  } else if (letter.kind == Kind::kReserve) {
    if (letter.version == version_) queue_claim({letter, ballot.entries});
  } else if (letter.kind == Kind::kAskSpare) {
    questions_.emplace_back(from, letter);
  } else {
    follow_outcome(from, letter, ballot);
  }
  serve_claims();
  answer_questions();
  follow_closing();
}

void Pool::on_news() {
  serve_claims();
  answer_questions();
  closing_.on_failures();
  follow_closing();
}

void Pool::queue_claim(Claim claim) {
  Letter held = claim.request;
  held.kind = Kind::kHeld;
  if (!claims_.empty()) host_.send(static_cast<Rank>(held.attempt.leader), held, {});
  claims_.push_back(std::move(claim));
}

void Pool::follow_outcome(Rank from, const Letter& letter, const Plan& plan) {
  const auto claim = std::ranges::find(claims_, letter.attempt,
                                       [](const Claim& each) { return each.request.attempt; });
  if (claim == claims_.end()) return;
  if (letter.kind == Kind::kRelease && letter.number == claim->request.number) {
    if (claim == claims_.begin()) awaited_.reset();
    claims_.erase(claim);
  } else if (letter.kind == Kind::kCommit && claim == claims_.begin() && from == awaited_) {
    plan_ = &(plans_[letter.attempt] = plan);
    leave(State::kTaken);
    note_taken(host_, id_, plan);
    const auto own = std::ranges::find(plan.entries, host_.self(), &Ballot::Entry::first);
    commit_next(host_, letter, plan, own->member + 1);
    if (!wanted_) host_.revoke(plan.context);
  }
}

void Pool::serve_claims() {
  while (state_ == State::kWaiting && (!awaited_ || host_.failed(*awaited_))) {
    if (!awaited_ && !wanted_) return leave(State::kWorking);
    if (!awaited_ && host_.revoked(id_)) return leave(State::kRevoked);
    if (claims_.empty()) return;
    Letter letter = claims_.front().request;
    const auto leader = static_cast<Rank>(letter.attempt.leader);
    const auto& informants = claims_.front().informants;
    const auto informant = std::ranges::find_if(
        informants, [&](const Ballot::Entry& each) { return !host_.failed(each.first); });
    if (informant == informants.end() || (!awaited_ && host_.failed(leader))) {
      claims_.pop_front();
      awaited_.reset();
      continue;
    }
    letter.kind = Kind::kGrant;
    if (!awaited_) host_.send(leader, letter, {});
    awaited_ = informant->first;
    letter.kind = informant->second != 0 ? Kind::kAskSpare : Kind::kAskMember;
    host_.send(*awaited_, letter, {});
  }
}

void Pool::answer_questions() {
  std::erase_if(questions_, [&](const auto& question) {
    if (awaited_ && claims_.front().request.attempt == question.second.attempt) return false;
    tell_outcome(host_, question.first, question.second, plans_);
    return true;
  });
}

void Pool::follow_closing() {
  for (vote_if_all_wait(); !voted_on_.empty() && !closing_.voting(); vote_if_all_wait()) {
    const std::vector<std::uint32_t> versions = std::exchange(voted_on_, {});
    const Ballot& decision = closing_.decision();
    const bool digests_agree =
        static_cast<std::uint32_t>(decision.flags >> 32 | decision.flags) == ~0U;
    if (!digests_agree || decision.failed != decision.acknowledged) continue;
    // Every member works this out for itself, so nothing needs announcing.
    for (Member member = 0; member < members_.size(); ++member) {
      if (is_waiting(versions[member]))
        host_.note_version(id_, members_[member], versions[member] + 1);
    }
    if (state_ == State::kWaiting && versions[me_] == version_) leave(State::kClosed);
  }
}

void Pool::vote_if_all_wait() {
  if (state_ != State::kWaiting || awaited_ || !voted_on_.empty()) return;
  std::vector<std::uint32_t> versions;
  Ballot ballot;
  for (Member member = 0; member < members_.size(); ++member) {
    if (failed(member)) ballot.failed.push_back(member);
    versions.push_back(failed(member) ? 0 : host_.version(id_, members_[member]));
    if (!failed(member) && !is_waiting(versions.back())) return;
  }
  // The AND of two of these has a bit of the digest clear in both halves, unless they are equal.
  const auto digest = static_cast<std::uint32_t>(boost::hash_value(versions));
  ballot.flags = std::uint64_t{digest} << 32 | ~digest;
  ballot.acknowledged = ballot.failed;
  voted_on_ = std::move(versions);
  closing_.vote(me_, members_.size(), ballot);
}

bool Pool::failed(Member member) const {
  return member != me_ && host_.presence(members_[member]) >= Presence::kFinalized;
}

void Pool::send(Member to, const ConsensusMessage& message) {
  host_.send(members_[to],
             {.kind = Kind::kClosing,
              .step = static_cast<std::uint16_t>(message.kind),
              .number = me_,
              .pool = id_,
              .attempt = {.round = message.round}},
             message.ballot);
}

}  // namespace tidelock::protocol::spares
