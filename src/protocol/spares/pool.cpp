#include "protocol/spares/pool.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "wire/control.hpp"

namespace tidelock::protocol::spares {

using Kind = Letter::Kind;

void Pool::wait() {
  wanted_ = true;
  if (version_ == 0) host_.note_series(closing_of(id_), true);
  if (std::exchange(state_, State::kWaiting) != State::kWaiting) {
    version_ = std::max(version_, closed_up_to_) + 1;
    host_.announce_version(id_, version_);
  }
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
  if (++version_ > closed_up_to_) host_.announce_version(id_, version_);
}

void Pool::note_freed() {
  if (version_ != 0 && state_ != State::kWaiting)
    host_.announce_version(id_, wire::RankNews::kLastVersion);
}

void Pool::receive(Rank from, const Letter& letter, const Ballot& ballot) {
  if (letter.kind == Kind::kClosing) {
    const auto step = static_cast<ConsensusMessage::Kind>(letter.step);
    if (host_.presence(from) < Presence::kFinalized)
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
    const auto own = std::ranges::find(plan.entries, host_.self(), &Ballot::Entry::first);
    if (own == plan.entries.end()) return;  // a keeper gives every spare the same answer
    plan_ = plans_[letter.attempt] = plan;
    leave(State::kTaken);
    host_.leave_with_keeper(commits_of(letter.attempt.comm), letter, plan);
    commit_next(host_, letter, plan, own->member + 1);
    if (!wanted_) host_.revoke(plan);
  }
}

void Pool::grant(Letter request) {
  const ContextId comm = request.attempt.comm;
  if (const auto before = std::exchange(granted_to_, comm))
    host_.note_series(commits_of(*before), false);
  host_.note_series(commits_of(comm), true);
  request.kind = Kind::kGrant;
  host_.send(static_cast<Rank>(request.attempt.leader), request, {});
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
    if (!awaited_) grant(letter);
    awaited_ = informant->first;
    letter.kind = informant->second != 0 ? Kind::kAskSpare : Kind::kAskMember;
    host_.send(*awaited_, letter, {});
    // The first informant tells this rank unasked.
    if (informant != informants.begin())
      host_.ask_keeper(*awaited_, commits_of(letter.attempt.comm), letter.attempt.round);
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
  for (vote_if_waiting(); has_voted_ && !closing_.voting(); vote_if_waiting()) {
    has_voted_ = false;
    const Ballot& decision = closing_.decision();
    const bool more_failed = std::exchange(failed_before_, decision.failed) != decision.failed;
    if (decision.flags == 0 || more_failed) continue;
    closed_up_to_ = static_cast<std::uint32_t>(std::stoul(decision.name)) + 1;
    if (state_ == State::kWaiting) leave(State::kClosed);
  }
}

// The decision's name is the highest of the versions.
void Pool::vote_if_waiting() {
  if (state_ != State::kWaiting || awaited_ || std::exchange(has_voted_, true)) return;
  const bool has_stayed = std::exchange(version_voted_, version_) == version_;
  closing_.vote(member_of(host_.self()), members_.size,
                {.flags = has_stayed ? 1U : 0U, .name = fmt::format("{:010}", version_)});
}

bool Pool::failed(Member member) const {
  return members_.rank_of(member) != host_.self() &&
         host_.presence(members_.rank_of(member)) >= Presence::kFinalized;
}

Letter Pool::letter_for(const ConsensusMessage& message) const {
  return {.kind = Kind::kClosing,
          .step = static_cast<std::uint16_t>(message.kind),
          .number = member_of(host_.self()),
          .pool = id_,
          .attempt = {.round = message.round}};
}

void Pool::send(Member to, const ConsensusMessage& message) {
  host_.send(members_.rank_of(to), letter_for(message), message.ballot);
}

void Pool::leave_with_keeper(std::uint64_t round, const Ballot& decision) {
  host_.leave_with_keeper(
      closing_of(id_), letter_for({ConsensusMessage::Kind::kDecision, round, decision}), decision);
}

void Pool::ask_keeper(Member of, std::uint64_t round) {
  host_.ask_keeper(members_.rank_of(of), closing_of(id_), round);
}

}  // namespace tidelock::protocol::spares
