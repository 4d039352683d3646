#include "protocol/spares/replacement.hpp"

#include <algorithm>
#include <random>

namespace tidelock::protocol::spares {

using Kind = Letter::Kind;

void Replacement::start(const Pool& pool, std::vector<Rank> members, std::string name) {
  wanted_ = true;
  if (running()) return;
  pool_ = &pool;
  members_ = std::move(members);
  me_ = std::ranges::find(members_, host_.self()) - members_.begin();
  name_ = std::move(name);
  plan_.reset();
  all_joined_ = false;
  note_series(true);
  vote(Stage::kPlanning);
  advance();
}

void Replacement::note_series(bool are_open) {
  for (const auto series : {planning_of(comm_), commits_of(comm_)})
    host_.note_series(series, are_open);
}

void Replacement::note_all_joined(ContextId made) {
  forget_plan(plans_, made);
  all_joined_ |= plan_ && plan_->context == made;
}

void Replacement::receive(Rank from, const Letter& letter, const Ballot& ballot) {
  if (letter.kind == Kind::kPlanning) {
    const auto step = static_cast<ConsensusMessage::Kind>(letter.step);
    consensus_.receive(letter.number, {step, letter.attempt.round, ballot});
  } else if (letter.kind == Kind::kGrant) {
    last_granted_ |= letter.number == reservations_;
  } else if (letter.kind == Kind::kHeld) {
    held_.insert(from);
  } else {
    questions_.emplace_back(from, letter);
  }
  advance();
}

void Replacement::on_news() {
  consensus_.on_failures();
  advance();
}

void Replacement::advance() {
  while (running() && !consensus_.voting()) {
    if (stage_ != Stage::kReserving) follow_decision();
    if (stage_ == Stage::kReserving) reserve();
    if (stage_ == Stage::kReserving) break;
  }
  answer_questions();
}

void Replacement::vote(Stage stage, Ballot ballot) {
  stage_ = stage;
  for (Member member = 0; member < members_.size(); ++member) {
    if (failed(member)) ballot.failed.push_back(member);
  }
  consensus_.vote(me_, members_.size(), ballot);
}

void Replacement::follow_decision() {
  const Ballot& decision = consensus_.decision();
  if (stage_ == Stage::kConfirming) return finish();
  if (decision.flags == kTooFew) {
    stage_ = Stage::kIdle;
  } else if (decision.flags == kPlanned) {
    plan_ = decision;
    vote(Stage::kConfirming);
  } else {
    for (planner_ = 0; std::ranges::binary_search(decision.failed, planner_);) ++planner_;
    if (planner_ != me_) return vote(Stage::kPlanning);
    vacancies_ = decision.failed;
    held_.clear();
    choose_from_ = 0;
    host_.follow(pool_->id());
    stage_ = Stage::kReserving;
  }
}

void Replacement::finish() {
  stage_ = Stage::kIdle;
  Letter commit = letter(Kind::kCommit);
  commit.attempt = {comm_, consensus_.rounds_decided() - 2, members_[planner_]};
  if (std::ranges::any_of(plan_->entries, &Ballot::Entry::second)) {
    plans_[commit.attempt] = *plan_;
    host_.leave_with_keeper(commits_of(comm_), commit, *plan_);
  }
  if (planner_ == me_) commit_next(host_, commit, *plan_, 0);
  asked_.clear();
  if (!wanted_) host_.revoke(*plan_);
}

// Whenever the choice changes, gives back what lies past the change, to keep to the pool's order.
void Replacement::reserve() {
  if (host_.versions(pool_->id()) == nullptr) return;
  scatter_if_beaten();
  const std::vector<Spare> chosen = choose();
  const auto kept = std::ranges::mismatch(asked_, chosen).in1;
  last_granted_ |= kept != asked_.end() || asked_.empty();
  for (auto spare = kept; spare != asked_.end(); ++spare) {
    Letter release = letter(Kind::kRelease);
    release.number = spare->reservation;
    host_.send(spare->rank, release, {});
  }
  asked_.erase(kept, asked_.end());
  if (!last_granted_) return;

  if (chosen.size() < vacancies_.size()) return propose({.flags = kTooFew});
  if (asked_.size() < chosen.size()) {
    Ballot informants = listing();
    informants.entries.erase(informants.entries.begin(), informants.entries.begin() + me_);
    for (const Spare& earlier : asked_)
      informants.entries.insert(informants.entries.begin(),
                                {0, static_cast<std::int32_t>(earlier.rank), 1});
    Spare& next = asked_.emplace_back(chosen[asked_.size()]);
    Letter request = letter(Kind::kReserve);
    request.number = next.reservation = ++reservations_;
    request.version = next.version;
    last_granted_ = false;
    return host_.send(next.rank, request, informants);
  }
  Plan plan = listing();
  plan.flags = kPlanned;
  plan.name = name_;
  for (std::size_t i = 0; i < asked_.size(); ++i) {
    plan.entries[vacancies_[i]].first = static_cast<std::int32_t>(asked_[i].rank);
    plan.entries[vacancies_[i]].second = static_cast<std::int32_t>(asked_[i].version);
  }
  propose(std::move(plan));
}

void Replacement::propose(Ballot ballot) {
  host_.stop_following(pool_->id());
  vote(Stage::kPlanning, std::move(ballot));
}

// In the pool's order.
std::vector<Replacement::Spare> Replacement::waiting(Presence worst, bool held_too) const {
  std::vector<Spare> found;
  for (const auto& [rank, version] : *host_.versions(pool_->id())) {
    // A member's own wait has ended, though the news of that may not have come.
    if (pool_->is_current_wait(version) && host_.presence(rank) <= worst &&
        (held_too || !held_.contains(rank)) && std::ranges::count(members_, rank) == 0) {
      found.push_back({rank, version, 0});
    }
  }
  std::ranges::sort(found, {}, [this](const Spare& spare) { return pool_->member_of(spare.rank); });
  return found;
}

void Replacement::scatter_if_beaten() {
  if (asked_.size() != 1 || last_granted_) return;
  const Spare& first = asked_.front();
  if (!held_.contains(first.rank) && host_.versions(pool_->id())->at(first.rank) == first.version)
    return;
  const std::vector<Spare> free = waiting(Presence::kLive, false);
  std::mt19937_64 random(std::uint64_t{host_.self()} << 32 | reservations_);
  if (!free.empty()) choose_from_ = pool_->member_of(free[random() % free.size()].rank);
}

// One spare for each vacancy, or none. One that is held, or else away, is waited for only if it is
// needed: the silence may be this machine's own.
std::vector<Replacement::Spare> Replacement::choose() const {
  if (vacancies_.empty() || host_.revoked(pool_->id())) return {};
  using enum Presence;
  for (const auto& [worst, held_too] : {std::pair{kLive, false}, {kLive, true}, {kAway, true}}) {
    const std::vector<Spare> found = waiting(worst, held_too);
    if (found.size() < vacancies_.size()) continue;
    const auto first = std::find_if(
        found.begin(), found.end() - std::ssize(vacancies_),
        [this](const Spare& spare) { return pool_->member_of(spare.rank) >= choose_from_; });
    return {first, first + std::ssize(vacancies_)};
  }
  return {};
}

Ballot Replacement::listing() const {
  Ballot ballot;
  for (Member member = 0; member < members_.size(); ++member)
    ballot.entries.push_back({member, static_cast<std::int32_t>(members_[member]), 0});
  return ballot;
}

void Replacement::answer_questions() {
  const std::uint64_t round = consensus_.rounds_decided() - (stage_ == Stage::kConfirming ? 1 : 0);
  std::erase_if(questions_, [&](const auto& question) {
    const Attempt& attempt = question.second.attempt;
    // No earlier leader's plan can win this round, and its spares must not keep this one waiting.
    const bool is_overtaken = stage_ == Stage::kReserving && attempt.leader != host_.self();
    if (attempt.round >= round && !is_overtaken) return false;
    tell_outcome(host_, question.first, question.second, plans_);
    return true;
  });
}

Letter Replacement::letter(Letter::Kind kind) const {
  return {.kind = kind,
          .pool = pool_->id(),
          .attempt = {comm_, consensus_.rounds_decided(), host_.self()}};
}

Letter Replacement::letter_for(const ConsensusMessage& message) const {
  return {.kind = Kind::kPlanning,
          .step = static_cast<std::uint16_t>(message.kind),
          .number = me_,
          .attempt = {comm_, message.round}};
}

void Replacement::send(Member to, const ConsensusMessage& message) {
  host_.send(members_[to], letter_for(message), message.ballot);
}

// After any other decision this member stays in its call, and answers by itself.
void Replacement::leave_with_keeper(std::uint64_t round, const Ballot& decision) {
  if (stage_ != Stage::kConfirming && decision.flags != kTooFew) return;
  host_.leave_with_keeper(planning_of(comm_),
                          letter_for({ConsensusMessage::Kind::kDecision, round, decision}),
                          decision);
}

void Replacement::ask_keeper(Member of, std::uint64_t round) {
  host_.ask_keeper(members_[of], planning_of(comm_), round);
}

void Replacement::seal(Ballot& decision) {
  if (decision.flags == kPlanned) decision.context = host_.fresh_context();
}

}  // namespace tidelock::protocol::spares
