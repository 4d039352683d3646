// Stories about later worlds that chance seldom tells in the simulator.
#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "protocol/cluster/membership.hpp"
#include "protocol/cluster/rounds.hpp"

namespace tidelock::protocol {
namespace {

using Blob = std::vector<std::byte>;

class WorldsTest : public testing::Test {
 protected:
  struct Machine final : Membership::Host {
    Machine(WorldsTest& owner, MachineId self)
        : test(owner), id(self), directory(owner.job_), membership(directory, self, *this, 0s) {}

    void send_datagram(MachineId to, Bytes payload) override {
      test.packets_.push_back({id, to, {payload.begin(), payload.end()}});
    }
    void machine_changed(MachineId /*machine*/, MachineState /*state*/) override {}
    void rank_failed(const RankEnd& /*end*/) override {}
    void context_revoked(WorldId /*family*/, const wire::Revocation& /*revocation*/) override {}
    void rank_news(const wire::RankNews& /*news*/) override {}
    void all_finalized(WorldId /*world*/) override {}
    void job_failed(const Verdict& /*flaw*/) override {}
    void dismiss_ranks() override {}
    void job_ended(const Verdict& result) override { verdict = result; }
    void amendment_made(Bytes bytes, std::size_t /*machines*/) override {
      amendments.emplace_back(bytes.begin(), bytes.end());
    }
    void world_added(WorldId world, const EarlierNews& /*missed*/) override {
      added.push_back(directory.world(world).token);
    }
    void world_refused(std::uint64_t token) override { refused.push_back(token); }
    void round_due() override {
      is_round_due = true;
      ++rounds;
    }

    WorldsTest& test;
    MachineId id;
    Directory directory;
    Membership membership;
    std::vector<Blob> amendments;
    std::vector<std::uint64_t> added;
    std::vector<std::uint64_t> refused;
    std::optional<Verdict> verdict;
    bool is_round_due = false;
    int rounds = 0;
  };
  using Tokens = std::vector<std::uint64_t>;

  // Three machines, each with one rank and a free slot.
  WorldsTest() {
    for (MachineId id = 0; id < 3; ++id) machines_.emplace_back(*this, id);
    run(500ms);
  }

  Membership& at(MachineId id) { return machines_[id].membership; }

  void ask(MachineId asker, std::uint64_t token, std::initializer_list<MachineId> hosts) {
    WorldStart start{token};
    for (const MachineId host : hosts) start.slots.push_back({host, SlotId{1}, 1});
    at(asker).start_world(start, now_);
  }

  void finish(MachineId id, WorldId world) {
    at(id).announce_progress({.initialized = true,
                              .all_finalized = true,
                              .all_ended = true,
                              .any_survivor = true,
                              .world = world},
                             now_);
  }

  void deliver() {
    for (; !packets_.empty(); packets_.pop_front()) {
      const auto& [from, to, bytes] = packets_.front();
      if (from != isolated_ && to != isolated_) at(to).receive(from, bytes, now_);
    }
  }

  void run(Time duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += 20ms) {
      for (Machine& machine : machines_) {
        machine.membership.tick(now_);
        if (std::exchange(machine.is_round_due, false)) machine.membership.join_round(now_);
      }
      deliver();
    }
  }

  const Job job_{.machines = {{"m0", {}, 2}, {"m1", {}, 2}, {"m2", {}, 2}},
                 .machine_of = {0, 1, 2},
                 .expel_after = 5s};
  Time now_{};
  std::deque<Machine> machines_;
  std::deque<std::tuple<MachineId, MachineId, Blob>> packets_;
  std::optional<MachineId> isolated_;
};

TEST_F(WorldsTest, OfRivalsForASlotOneWinsAndTheOtherTakesNone) {
  ask(0, 10, {0, 1});
  ask(2, 20, {1, 2});
  run(100ms);
  ASSERT_EQ(machines_[1].added.size(), 1);
  const bool first_won = machines_[1].added[0] == 10;
  for (const Machine& machine : machines_) EXPECT_EQ(machine.added, machines_[1].added);
  EXPECT_EQ(machines_[first_won ? 2 : 0].refused, Tokens{first_won ? 20U : 10U});
  EXPECT_TRUE(at(1).is_free({first_won ? 2U : 0U, SlotId{1}}));
  EXPECT_EQ(machines_[1].directory.world_rank_of(4), WorldRank{1});
}

// The rival's ballot would collect both wishes, and their machine would not enter the view.
TEST_F(WorldsTest, NoWorldStartsThatARetiringMachineHasRefused) {
  isolated_ = 0;
  at(1).set_retiring(true);
  at(1).tick(now_);
  ask(1, 10, {0});
  ask(2, 20, {2});
  deliver();
  ASSERT_EQ(at(2).state(1), MachineState::kRetired);
  EXPECT_EQ(machines_[1].refused, Tokens{10});
  EXPECT_EQ(machines_[2].added, Tokens{20});
}

TEST_F(WorldsTest, ARetiredMachineDoesNotStayForOneThatHasAVerdict) {
  isolated_ = 2;
  at(1).set_retiring(true);
  run(100ms);
  ASSERT_EQ(at(1).state(1), MachineState::kRetired);
  ASSERT_FALSE(machines_[1].verdict);
  at(2).announce_abort({3, "three"}, now_);
  isolated_.reset();
  run(500ms);
  EXPECT_TRUE(machines_[1].verdict);
}

// The others hear only the last of these versions, and so want no rounds themselves.
TEST_F(WorldsTest, AMachineGetsAllTheRoundsThatItAloneWants) {
  for (std::uint32_t version = 1; version <= 16; ++version)
    at(0).announce_rank_news({.topic = 7, .version = version}, now_);
  run(30s);
  for (const Machine& machine : machines_) EXPECT_EQ(machine.rounds, cluster::kRoundsToForget);
}

// News that comes in the midst of one of the last rounds is dropped by some machines only.
TEST_F(WorldsTest, AMachineRetiresWheneverTheRoundsHaveStopped) {
  for (int trial = 0; trial < 3 * 100; ++trial) {
    now_ = {};
    machines_.clear();
    for (MachineId id = 0; id < 3; ++id) machines_.emplace_back(*this, id);
    run(trial / 3 % 10 * 100ms);
    for (std::uint64_t topic = 10; topic < 26; ++topic)
      at(0).announce_rank_news({.topic = topic, .version = 1}, now_);
    run(trial / 3 * 40ms + 1s);
    at(0).announce_rank_news({.topic = 7, .version = wire::RankNews::kLastVersion}, now_);
    run(12s);
    const MachineId drained = trial % 3;
    at(drained).set_retiring(true);
    run(15s);
    ASSERT_EQ(at(drained).state(drained), MachineState::kRetired) << "in trial " << trial;
  }
}

TEST_F(WorldsTest, ALinkBringsAWorldThatTheGossipHasNot) {
  isolated_ = 2;
  ask(0, 10, {2});
  run(100ms);
  ASSERT_EQ(machines_[2].added, Tokens{});
  EXPECT_TRUE(at(2).receive_amendment(0, machines_[0].amendments.at(0), now_));
  EXPECT_TRUE(at(2).receive_amendment(1, machines_[1].amendments.at(0), now_));
  EXPECT_EQ(machines_[2].added, Tokens{10});
}

TEST_F(WorldsTest, AMachineThatMissedManyWorldsSoonHasThemAll) {
  isolated_ = 2;
  for (std::uint32_t world = 1; world <= 1000; ++world) {
    ask(0, world, {0});
    deliver();
    finish(0, WorldId{world});
    deliver();
  }
  ASSERT_EQ(machines_[0].added.size(), 1000);
  isolated_.reset();
  run(2s);
  EXPECT_EQ(machines_[2].added, machines_[0].added);
}

// By then the survivor may have voted for another version of that view.
TEST_F(WorldsTest, NoWorldIsLearnedFromAMachineThatIsKnownToHaveCrashed) {
  isolated_ = 2;
  ask(0, 10, {2});
  run(100ms);
  at(2).crash_confirmed(0, now_);
  EXPECT_FALSE(at(2).receive_amendment(0, machines_[0].amendments.at(0), now_));
  EXPECT_EQ(machines_[2].added, Tokens{});
}

TEST_F(WorldsTest, TheJobWaitsForAWorldThatItsLastRankAskedFor) {
  finish(0, kFirstWorld);
  finish(1, kFirstWorld);
  run(100ms);
  ask(2, 10, {1});
  finish(2, kFirstWorld);
  run(3s);
  for (const Machine& machine : machines_) ASSERT_FALSE(machine.verdict);
  finish(1, WorldId{1});
  run(3s);
  for (const Machine& machine : machines_) EXPECT_EQ(machine.verdict.value().status, 0);
}

// The others have not heard of its end, so they count it as lost.
TEST_F(WorldsTest, AMachineThatIsCutOffWhileItAsksDoesNotSucceedAlone) {
  at(2).announce_progress({.initialized = true, .all_finalized = true, .any_survivor = true}, now_);
  finish(0, kFirstWorld);
  finish(1, kFirstWorld);
  run(100ms);
  isolated_ = 2;
  ask(2, 10, {2});
  finish(2, kFirstWorld);
  run(15s);
  EXPECT_EQ(machines_[2].refused, Tokens{10});
  for (const Machine& machine : machines_) EXPECT_EQ(machine.verdict.value().status, 1);
}

}  // namespace
}  // namespace tidelock::protocol
