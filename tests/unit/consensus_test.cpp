// The agreement protocol under seeded schedules of delays, deaths and late failure reports.
#include "protocol/agreement/consensus.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>
#include <random>

#include "protocol/agreement/parts.hpp"
#include "protocol/agreement/result_keeper.hpp"

namespace tidelock::protocol {
namespace {

constexpr std::uint64_t kRounds = 3;

class Simulation {
 public:
  Simulation(Member size, unsigned seed) : size_(size), random_(seed) {
    for (Member member = 0; member < size; ++member) {
      nodes_.emplace_back(*this, member).keeper.note({.is_open = 1}, {});
      events_.push_back({Event::kVote, member, member});
    }
  }

  // Low members die most often, since they are the ones that decide.
  void run(Member deaths) {
    while (!events_.empty()) {
      if (deaths > 0 && random_() % (size_ + 4) == 0) {
        --deaths;
        kill(random_() % (1 + random_() % size_));
      }
      std::swap(events_[random_() % events_.size()], events_.back());
      const Event event = events_.back();
      events_.pop_back();
      handle(event);
    }
  }

  void expect_agreement() const {
    const auto first = std::ranges::find(nodes_, false, &Node::dead);
    for (const Node& node : nodes_) {
      if (node.dead) continue;
      ASSERT_EQ(node.decisions.size(), kRounds) << "member " << node.me << " is stuck";
      for (std::uint64_t round = 0; round < kRounds; ++round) {
        ASSERT_EQ(node.decisions[round].context, first->decisions[round].context);
      }
    }
    if (first == nodes_.end()) return;
    for (const Ballot& decision : first->decisions) expect_valid(decision);
  }

  // A split relies on this: whoever lacks its part, the next round names a failed member.
  void expect_parts() {
    for (const Node& node : nodes_) {
      if (node.dead) continue;
      ASSERT_EQ(node.decisions.size(), kRounds);
      std::vector<Member> expected;
      for (Member member = size_; member-- > 0;) {
        if (color_of(member) == color_of(node.me)) expected.push_back(member);
      }
      const std::vector<Member> part = part_with(node.decisions[0].parts, node.me);
      if (!node.decisions[0].failed.empty() || part.empty()) {
        ASSERT_FALSE(node.decisions[1].failed.empty());
        unserved += node.decisions[0].failed.empty() ? 1 : 0;
      } else {
        ASSERT_EQ(part, expected);
      }
    }
  }

  bool divides = false;
  bool rests = false;  // a member reads nothing after its last round, and only its keeper answers
  std::size_t unserved = 0;
  std::size_t bytes = 0;
  std::size_t messages = 0;
  std::size_t asks = 0;

 private:
  struct Letter {
    ConsensusMessage::Kind kind;
    std::uint64_t round;
    std::vector<std::byte> ballot;
  };
  struct Event {
    enum { kVote, kDeliver, kReport, kAskKeeper } kind;
    Member from;
    Member to;
    std::uint64_t round = 0;
  };

  struct Node final : Consensus::Host {
    Node(Simulation& in, Member member) : world(in), me(member), heard_failed(in.size_) {}
    bool failed(Member member) const override { return heard_failed[member]; }
    void seal(Ballot& decision) override { decision.context = ++world.decisions_made_; }
    void send(Member to, const ConsensusMessage& message) override {
      ++world.messages;
      world.asks += message.kind == ConsensusMessage::Kind::kAsk ? 1 : 0;
      Letter& letter = world.links_[{me, to}].emplace_back(Letter{message.kind, message.round});
      message.ballot.append_to(letter.ballot);
      world.bytes += letter.ballot.size();
      world.events_.push_back({Event::kDeliver, me, to});
    }
    void leave_with_keeper(std::uint64_t round, const Ballot& decision) override {
      if (!world.rests) return;
      std::vector<std::byte> whole;
      decision.append_to(whole);
      keeper.keep({{}, round, wire::ResultPiece::kMoreFollow}, Bytes(whole).first(9), answer);
      keeper.keep({{}, round, wire::ResultPiece::kLast}, Bytes(whole).subspan(9), answer);
    }
    void ask_keeper(Member of, std::uint64_t round) override {
      if (world.rests) world.events_.push_back({Event::kAskKeeper, me, of, round});
    }
    void pass_on(Rank asker, const wire::ResultPiece& head, Bytes piece) {
      pieces.insert(pieces.end(), piece.begin(), piece.end());
      if (head.place != wire::ResultPiece::kLast) return;
      const Ballot decision = Ballot::parse(std::exchange(pieces, {}));
      send(asker, {ConsensusMessage::Kind::kDecision, head.round, decision});
    }

    ResultKeeper keeper;
    ResultKeeper::Send answer = std::bind_front(&Node::pass_on, this);
    std::vector<std::byte> pieces;
    Simulation& world;
    Member me;
    std::vector<bool> heard_failed;
    bool dead = false;
    Consensus consensus{*this};
    std::vector<Ballot> decisions;
  };

  static std::int32_t color_of(Member member) {
    return static_cast<std::int32_t>(member / 48 * 3 + member % 3);
  }

  void kill(Member victim) {
    if (std::exchange(nodes_[victim].dead, true)) return;
    nodes_[victim].keeper.fall_silent();
    for (Member member = 0; member < size_; ++member) {
      events_.push_back({Event::kReport, victim, member});
    }
  }

  void handle(const Event& event) {
    Node& node = nodes_[event.to];
    if (event.kind == Event::kAskKeeper) {
      return node.keeper.ask(event.from, {{}, event.round}, node.answer);
    }
    if (node.dead || (rests && node.decisions.size() == kRounds)) return;
    if (event.kind == Event::kVote) {
      const Ballot::Entry entry{node.me, color_of(node.me), -static_cast<std::int32_t>(node.me)};
      node.consensus.vote(node.me, size_, {.entries = {entry}, .divides = divides});
    } else if (event.kind == Event::kReport) {
      node.heard_failed[event.from] = true;
      node.consensus.on_failures();
    } else {
      std::deque<Letter>& link = links_[{event.from, event.to}];
      const Letter letter = std::move(link.front());
      link.pop_front();
      if (node.heard_failed[event.from]) return;
      node.consensus.receive(event.from, {letter.kind, letter.round, Ballot::parse(letter.ballot)});
    }
    if (node.consensus.rounds_decided() == node.decisions.size()) return;
    node.decisions.push_back(node.consensus.decision());
    if (node.decisions.size() < kRounds) events_.push_back({Event::kVote, node.me, node.me});
  }

  // Each member either voted or is listed as failed, and only the dead are listed.
  void expect_valid(const Ballot& decision) const {
    for (const Node& node : nodes_) {
      const bool listed = std::ranges::binary_search(decision.failed, node.me);
      const bool voted =
          std::ranges::binary_search(decision.entries, node.me, {}, &Ballot::Entry::member);
      ASSERT_TRUE(listed ? node.dead : voted) << "member " << node.me;
    }
  }

  Member size_;
  std::mt19937 random_;
  std::deque<Node> nodes_;
  std::map<std::pair<Member, Member>, std::deque<Letter>> links_;
  std::vector<Event> events_;
  ContextId decisions_made_ = 0;
};

TEST(Consensus, TakesTwoMessagesForEachMemberWithoutFailures) {
  Simulation simulation(4096, 1);
  simulation.run(0);
  simulation.expect_agreement();
  EXPECT_EQ(simulation.messages, kRounds * 2 * 4095);
}

TEST(Consensus, SurvivorsDecideAlikeWhoeverDies) {
  std::size_t asks = 0;
  for (unsigned seed = 0; seed < 10'000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const Member size = seed % 20 == 0 ? 100 : 1 + seed % 23;
    Simulation simulation(size, seed);
    simulation.run(1 + seed / 23 % size);
    simulation.expect_agreement();
    asks += simulation.asks;
  }
  EXPECT_GT(asks, 1000U) << "the schedules no longer reach the search for an earlier decision";
}

TEST(Consensus, NobodyWaitsForAMemberThatHasReturned) {
  for (unsigned seed = 0; seed < 5000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Simulation simulation(3 + seed % 23, seed);
    simulation.rests = true;
    simulation.run(1 + seed / 23 % 12);
    simulation.expect_agreement();
  }
}

TEST(Consensus, AKeeperCallsASeriesForgottenOnlyIfItsLiveRankHasEndedIt) {
  ResultKeeper keeper;
  std::vector<Rank> told;
  const auto tell = [&](Rank asker, const wire::ResultPiece& head, Bytes) {
    EXPECT_EQ(head.place, wire::ResultPiece::kSeriesForgotten);
    told.push_back(asker);
  };
  keeper.ask(1, {.round = 0}, tell);
  keeper.note({.is_open = 1}, tell);
  keeper.ask(2, {.round = 1}, tell);
  EXPECT_TRUE(told.empty());
  keeper.note({.is_open = 0}, tell);
  keeper.ask(3, {.round = 1}, tell);
  keeper.fall_silent();
  keeper.ask(4, {.round = 1}, tell);
  EXPECT_EQ(told, (std::vector<Rank>{2, 3}));
}

TEST(Consensus, ASplitSendsEachMemberLittleAtAnySize) {
  for (const Member size : {4096, 16384}) {
    Simulation simulation(size, 1);
    simulation.divides = true;
    simulation.run(0);
    EXPECT_LT(simulation.bytes / kRounds / size, 200U);
  }
}

TEST(Consensus, AMemberLacksItsPartOnlyAfterADeath) {
  std::size_t unserved = 0;
  for (unsigned seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Simulation simulation(60 + seed % 90, seed);
    simulation.divides = true;
    simulation.run(seed % 4);
    simulation.expect_parts();
    unserved += simulation.unserved;
  }
  EXPECT_GT(unserved, 0U) << "the schedules no longer lose a part";
}

}  // namespace
}  // namespace tidelock::protocol
