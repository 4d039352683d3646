// Stories of a window's arbiter and links that fail between single machines. Each rank has a
// machine of its own, which finds a stuck link as an engine does: some time after its first use.
#include <gtest/gtest.h>

#include <deque>
#include <numeric>

#include "protocol/intent/keeper.hpp"
#include "protocol/origin/intent_user.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol::intent {
namespace {

class IntentTest : public testing::Test {
 protected:
  static constexpr Rank kRanks = 5;

  struct Letter {
    Rank from = 0;
    Rank to = 0;
    wire::IntentRecord record;
  };

  struct Engine final : Host {
    Engine(IntentTest& owner, Rank self)
        : test(owner), rank(self), keeper({*this, owner.now_, 600s, self, 1}, slot) {
      std::array<Rank, kRanks> members{};
      std::iota(members.begin(), members.end(), 0);
      keeper.add_members(std::as_bytes(std::span(members)));
    }

    std::byte* send(const wire::Header& header) override {
      if (header.kind != wire::Kind::kIntent) return news.data();
      depend_on(header.destination);
      test.post_.push_back({rank, header.destination});
      return reinterpret_cast<std::byte*>(&test.post_.back().record);
    }
    void depend_on(Rank other) override {
      if (test.is_cut(rank, other)) used_at.try_emplace(other, test.now_);
    }
    void lock_event(const LockEvent& /*event*/) override {}
    wire::Reach reach_of(Rank other) override {
      const bool is_given_up =
          test.is_cut(rank, other) && stuck_for(other) >= test.limits_.at(std::minmax(rank, other));
      return is_given_up ? wire::Reach::kUnreachable : wire::Reach::kLive;
    }
    bool is_local(Rank other) override { return other == rank; }
    MachineId machine_of(Rank other) override { return other; }
    Time stuck_for(Rank other) override {
      return used_at.contains(other) ? test.now_ - used_at[other] : 0s;
    }
    bool is_outnumbered() override {
      Rank silent = 0;
      for (Rank other = 0; other < kRanks; ++other) silent += reach_of(other) != wire::Reach::kLive;
      return 2 * silent > kRanks;
    }

    IntentTest& test;
    Rank rank;
    wire::IntentSlot slot{};
    IntentUser user{slot};
    Keeper keeper;
    std::map<Rank, Time> used_at;  // of links that are cut
    std::array<std::byte, sizeof(wire::IntentNews)> news{};
  };

  IntentTest() {
    for (Rank rank = 0; rank < kRanks; ++rank) engines_.emplace_back(*this, rank);
  }

  void cut(Rank one, Rank other, Time given_up_after) {
    limits_[std::minmax(one, other)] = given_up_after;
  }
  void cut_from_all(Rank rank, Time given_up_after) {
    for (Rank other = 0; other < kRanks; ++other) {
      if (other != rank) cut(rank, other, given_up_after);
    }
  }
  bool is_cut(Rank one, Rank other) const { return limits_.contains(std::minmax(one, other)); }

  void step() {
    for (; !post_.empty(); post_.pop_front()) {
      const auto [from, to, record] = post_.front();
      latest_term_ = std::max(latest_term_, record.term);
      if (!is_cut(from, to)) engines_[to].keeper.hear(from, record);
    }
    now_ += timing::kTick;
    for (Engine& engine : engines_) engine.keeper.tick();
  }

  // Returns the time until its grant, or the limit.
  Time lock_all(Rank rank, Time limit = 60s) {
    const Time began = now_;
    Engine& engine = engines_[rank];
    EXPECT_FALSE(engine.user.enter(wire::Intent::kAll));
    engine.keeper.hear(rank, {.step = wire::IntentRecord::Step::kLook});
    while (!engine.user.is_granted() && now_ - began < limit) step();
    EXPECT_FALSE(engine.user.is_overtaken());
    return now_ - began;
  }

  Time now_{};
  std::uint64_t latest_term_ = 0;
  std::deque<Letter> post_;
  std::map<std::pair<Rank, Rank>, Time> limits_;
  std::deque<Engine> engines_;
};

TEST_F(IntentTest, ASickArbiterIsWaitedForOnlyOnce) {
  cut_from_all(0, timing::kStallLimit);
  EXPECT_LT(lock_all(2), timing::kStallLimit + timing::kHarmless + 1s);
}

TEST_F(IntentTest, AWaiterThatCannotConnectToTheArbiterFindsAnother) {
  cut(0, 1, 28s);
  EXPECT_LT(lock_all(1), timing::kPairBound);
}

TEST_F(IntentTest, AnArbiterThatCannotConnectToAMemberMakesWay) {
  cut(0, 1, 28s);
  EXPECT_LT(lock_all(3), timing::kPairBound);
}

TEST_F(IntentTest, ADetourOvertakesNobody) {
  cut(0, 1, 28s);
  ASSERT_TRUE(engines_[1].user.enter(wire::Intent::kExclusive));
  EXPECT_EQ(lock_all(3, 40s), 40s);
  EXPECT_FALSE(engines_[1].user.is_overtaken());
}

TEST_F(IntentTest, DetoursLeaveEverMoreTimeForSlowFirstConnections) {
  for (Rank rank = 0; rank < kRanks; ++rank) cut_from_all(rank, 1000s);
  lock_all(4, 8 * timing::kDetourAfter);
  EXPECT_EQ(latest_term_, 3);
}

// Rank 0 reaches two of five machines, and rank 2 reaches three.
TEST_F(IntentTest, AnOutnumberedArbiterSendsAwayAWaiterThatIsNot) {
  for (const Rank lost : {3, 4}) cut_from_all(lost, 0s);
  cut(0, 1, 0s);
  EXPECT_LT(lock_all(2), timing::kHarmless);
}

}  // namespace
}  // namespace tidelock::protocol::intent
