// Where a member goes after its attempts have failed, in one run and in the next.
#include <gtest/gtest.h>

#include "protocol/ensemble/scheduler.hpp"

namespace tidelock::protocol::ensemble {
namespace {

using Machines = Suspicion::Machines;
using enum AttemptCause;

// One member, on machines that have one slot each.
class Moves : Scheduler::Host {
 public:
  Moves(std::uint32_t ranks, MachineId machines, Budgets budgets = {}) : budgets_(budgets) {
    for (MachineId id = 0; id < machines; ++id)
      offers_.push_back({.slots = 1, .free = {{id, SlotId{0}, 1}}});
    begin_run({.model = {.ranks = ranks}});
  }

  void stop_and_go_on() { begin_run(scheduler_->history()); }

  Machines start() {
    running_ = scheduler_->next(offers_).at(0);
    scheduler_->started(running_);
    Machines machines;
    for (const SlotRun& run : running_.slots) machines.insert(run.machine);
    return machines;
  }

  void fail(AttemptCause cause, MachineId suspect) {
    scheduler_->ended(running_.id, {.cause = cause, .suspect = suspect});
  }

 private:
  void begin_run(History history) {
    history.close_attempts();
    history.begin_run({.number = ++runs_, .budgets = budgets_}, {"member"}, false);
    scheduler_.emplace(std::move(history), false, static_cast<Scheduler::Host&>(*this));
  }

  Date date() const override { return 1; }
  std::string machine_name(MachineId machine) const override { return std::to_string(machine); }
  void record_all(const History& /*history*/) override {}
  void record(const Member& /*member*/) override {}
  bool has_recorded_all() const override { return true; }
  std::string folder_trouble() const override { return ""; }

  Budgets budgets_;
  std::uint32_t runs_ = 0;
  std::vector<MachineOffer> offers_;
  std::optional<Scheduler> scheduler_;
  AttemptStart running_;
};

TEST(EnsembleMoves, AMemberThatWaitedForAnotherMachineGetsOneInTheNextRun) {
  Moves member(1, 3);
  ASSERT_EQ(member.start(), Machines{0});
  member.fail(kProgram, 0);
  for (int run = 0; run < 2; ++run) {
    member.stop_and_go_on();
    EXPECT_EQ(member.start(), Machines{1});
  }
}

TEST(EnsembleMoves, ALargeMemberKeepsOffTheMachineThatItLeftInLaterRuns) {
  Moves member(3, 4);
  ASSERT_EQ(member.start(), Machines({0, 1, 2}));
  member.fail(kProgram, 1);
  for (int run = 0; run < 3; ++run) {
    EXPECT_EQ(member.start(), Machines({0, 2, 3}));
    member.stop_and_go_on();
  }
}

TEST(EnsembleMoves, ASecondKillOrTheLastRestartTakesAMemberBackToWhereItWasExcused) {
  for (const std::uint32_t restarts : {1U, 5U}) {
    Moves member(3, 4, {.restarts = restarts});
    member.start();
    member.fail(kProgram, 1);
    for (std::uint32_t kills = 0; kills < std::min(restarts, 2U); ++kills) {
      EXPECT_EQ(member.start(), Machines({0, 2, 3}));
      member.fail(kKilled, 3);
    }
    for (int run = 0; run < 3; ++run) {
      EXPECT_EQ(member.start(), Machines({0, 1, 2}));
      member.stop_and_go_on();
    }
  }
}

TEST(EnsembleMoves, AMemberLeavesTwoMachinesIfItCan) {
  Moves member(3, 5);
  member.start();
  member.fail(kProgram, 1);
  ASSERT_EQ(member.start(), Machines({0, 2, 3}));
  member.fail(kKilled, 3);
  EXPECT_EQ(member.start(), Machines({0, 2, 4}));
}

TEST(EnsembleMoves, AfterStallsOrFailedChecksEachMachineIsLeftInTurn) {
  for (const AttemptCause cause : {kStalled, kCheck}) {
    for (MachineId bad = 0; bad < 4; ++bad) {
      SCOPED_TRACE(bad);
      Moves member(4, 5, {.restarts = 5, .retries = 5});
      for (Machines on = member.start(); on.contains(bad); on = member.start())
        member.fail(cause, *on.begin());  // and start() throws once the member has failed
    }
  }
}

// One team of one rank, which has just been killed on machine 0. Each machine has two slots.
class LostRank : public testing::Test, Scheduler::Host {
 protected:
  LostRank() {
    for (MachineId id = 0; id < 4; ++id)
      offers.push_back({.slots = 2, .free = {{id, SlotId{0}, 2}}});
    scheduler.started({{0, 1}, {{0, SlotId{1}, 1}}});
    scheduler.ended({0, 1}, {.cause = kKilled});
  }

  MachineId destination() { return scheduler.next(offers).at(0).slots.at(0).machine; }

  Scheduler scheduler{Teams{.count = 1, .size = 1, .max_restarts = 5}, *this};
  std::vector<MachineOffer> offers;

 private:
  Date date() const override { return 1; }
  std::string machine_name(MachineId machine) const override { return std::to_string(machine); }
};

TEST_F(LostRank, KeepsOffAMachineThatIsSlowAndIfItCanOneThatWas) {
  EXPECT_EQ(destination(), 0);
  offers[0].state = MachineOffer::State::kSlow;
  offers[1].was_slow = offers[2].was_slow = true;
  EXPECT_EQ(destination(), 3);
  offers[3] = {.state = MachineOffer::State::kGone};
  EXPECT_EQ(destination(), 1);
}

TEST_F(LostRank, FillsARelievedMachineOnlyInPlaceOfASlowOne) {
  scheduler.rehome(0, 1, 2);
  offers[0].state = MachineOffer::State::kSlow;
  offers[1].free[0].count = offers[2].free[0].count = 1;
  EXPECT_EQ(destination(), 3);
  offers[3] = {.state = MachineOffer::State::kGone};
  EXPECT_EQ(destination(), 1);
}

}  // namespace
}  // namespace tidelock::protocol::ensemble
