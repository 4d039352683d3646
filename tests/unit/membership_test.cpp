// Stories of a job's outcome and news, on a perfect network that a test can cut.
#include "protocol/cluster/membership.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <deque>
#include <set>

#include "protocol/cluster/datagram.hpp"
#include "protocol/cluster/stalls.hpp"

namespace tidelock::protocol {
namespace {

const LocalProgress kRunning{.initialized = true, .communicates = true};
const LocalProgress kTolerant{.initialized = true, .tolerant = true};

LocalProgress finished(LocalProgress progress) {
  progress.any_survivor = progress.initialized;
  progress.all_finalized = progress.all_ended = true;
  return progress;
}

class MembershipTest : public testing::Test {
 protected:
  struct Machine final : Membership::Host {
    Machine(MembershipTest& owner, MachineId self)
        : test(owner),
          id(self),
          job(owner.job_),
          directory(job),
          membership(directory, self, *this, owner.now_) {}

    void send_datagram(MachineId to, Bytes payload) override {
      ++sent;
      test.packets_.push_back({id, to, {payload.begin(), payload.end()}});
    }
    void machine_changed(MachineId /*machine*/, MachineState /*state*/) override { ++changes; }
    void rank_news(const wire::RankNews&) override {}
    void rank_failed(const RankEnd& end) override { failed.push_back(end.rank); }
    void context_revoked(WorldId /*family*/, const wire::Revocation& revocation) override {
      revoked.push_back(revocation.head.context);
    }
    void all_finalized(WorldId /*world*/) override { finalized = true; }
    void job_failed(const Verdict& /*flaw*/) override { has_flaw = true; }
    void rank_evicted(Rank /*rank*/) override { ++evictions; }
    void dismiss_ranks() override { ++dismissals; }
    void views_lost() override {
      has_lost_views = true;
      story += "lost ";
    }
    void placed(const mirror::Placement& placement, std::uint32_t /*view*/) override {
      ++placements;
      story += fmt::format("{}{} ", placement.name, placement.version);
    }
    void job_ended(const Verdict& result) override { verdict = result; }
    bool has_folder() override { return true; }

    MembershipTest& test;
    MachineId id;
    Job job;
    Directory directory;
    Membership membership;
    Time slept{};
    int sent = 0;
    int changes = 0;
    int dismissals = 0;
    int evictions = 0;
    int placements = 0;
    std::vector<Rank> failed;
    std::vector<ContextId> revoked;
    bool finalized = false;
    bool has_flaw = false;
    bool has_lost_views = false;
    std::string story;  // of placements
    std::optional<Verdict> verdict;
  };

  void start(MachineId machines, Rank ranks_each, const LocalProgress& progress,
             Time expel_after = 5s) {
    job_.expel_after = expel_after;
    for (MachineId id = 0; id < machines; ++id) {
      job_.machines.push_back({fmt::format("m{}", id)});
      job_.machine_of.insert(job_.machine_of.end(), ranks_each, id);
    }
    for (MachineId id = 0; id < machines; ++id) machines_.emplace_back(*this, id);
    announce_everywhere(progress);
    run(500ms);
  }

  Membership& at(MachineId id) { return machines_[id].membership; }

  void announce_everywhere(const LocalProgress& progress) {
    for (Machine& machine : machines_) machine.membership.announce_progress(progress, now_);
    deliver();
  }

  // Takes no time, so whatever it achieves needed no tick.
  void deliver() {
    for (; !packets_.empty(); packets_.pop_front()) {
      const auto& [from, to, bytes] = packets_.front();
      if (isolated_.contains(from) || isolated_.contains(to) || machines_[to].verdict) continue;
      if (deaf_.contains(to) && !deaf_.contains(from)) continue;
      if (unheard_.contains(from) && !unheard_.contains(to)) continue;
      if (without_news_.contains(to) &&
          cluster::decode(bytes, machines_[to].directory).value().news)
        continue;
      if (without_views_.contains(to) &&
          cluster::decode(bytes, machines_[to].directory).value().view)
        continue;
      at(to).receive(from, bytes, now_ - machines_[to].slept);
    }
  }

  void run(Time duration) {
    for (const Time end = now_ + duration; now_ < end; deliver()) {
      now_ += 20ms;
      for (const MachineId id : asleep_) machines_[id].slept += 20ms;
      for (Machine& machine : machines_) {
        if (!asleep_.contains(machine.id)) machine.membership.tick(now_ - machine.slept);
      }
    }
  }

  void expect_verdict(int status, const std::string& reason) {
    for (const Machine& machine : machines_) {
      if (isolated_.contains(machine.id)) continue;
      ASSERT_TRUE(machine.verdict) << "m" << machine.id;
      EXPECT_EQ(machine.verdict->status, status);
      EXPECT_EQ(machine.verdict->reason, reason);
    }
  }

  // The rest expel m4 for lost, and finish. Only m3, which is not yet expelled, hears both sides.
  void end_while_two_are_unheard(const LocalProgress& rest, const LocalProgress& last) {
    start(5, 1, rest);
    for (MachineId id = 0; id < 4; ++id) at(id).announce_progress(finished(rest), now_);
    unheard_ = {4};
    run(1s);
    unheard_ = {3, 4};
    at(4).announce_progress(finished(last), now_);
    run(20s);
  }

  // m4 sleeps for `length`, and wakes just after it and m3 have been cut off from the rest.
  void wake_behind_a_cut(Time length) {
    start(5, 1, kTolerant, 10s);
    isolated_ = asleep_ = {4};
    run(length - 2s);
    deaf_ = unheard_ = {3, 4};
    run(2s);
    isolated_ = asleep_ = {};
    run(500ms);
  }

  void complain(MachineId complainant, MachineId partner) {
    run(8s);
    at(complainant).stream_stalled(partner, now_ - 8s, now_);
    run(100ms);
  }

  void heal_cut() {
    run(200ms);
    deaf_ = unheard_ = {};
    run(4s);
  }

  // Stops within a tick of m1, whose ranks have ended, giving up hope of m0.
  void cut_off_an_idle_machine() {
    start(2, 1, kTolerant);
    at(1).announce_progress(finished(kTolerant), now_);
    isolated_ = {1};
    while (at(1).state(0) != MachineState::kCutOff && now_ < 10s) run(20ms);
    ASSERT_EQ(at(1).state(0), MachineState::kCutOff);
  }

  Job job_;
  Time now_{};
  std::set<MachineId> asleep_;
  std::deque<Machine> machines_;
  std::deque<std::tuple<MachineId, MachineId, std::vector<std::byte>>> packets_;
  std::set<MachineId> isolated_;
  std::set<MachineId> deaf_;          // everybody hears them, but they hear only each other
  std::set<MachineId> unheard_;       // they hear everybody, but only they hear each other
  std::set<MachineId> without_news_;  // they hear everything else
  std::set<MachineId> without_views_;
};

TEST_F(MembershipTest, AHealthyJobEndsWithoutWaitingForATick) {
  start(40, 1, kRunning);
  announce_everywhere(finished(kRunning));
  expect_verdict(0, "");
}

TEST_F(MembershipTest, AProgramWithoutMpiGivesItsExitCodeAndLosesNoRank) {
  start(3, 1, {});
  at(1).announce_rank_failed({1, W_EXITCODE(3, 0)}, now_);
  at(1).announce_progress(finished({.exit_code = 3}), now_);
  run(5s);
  EXPECT_FALSE(machines_[0].verdict);
  announce_everywhere(finished({}));
  expect_verdict(3, "a rank on m1 exited with status 3");
  for (const Machine& machine : machines_) EXPECT_TRUE(machine.failed.empty());
}

TEST_F(MembershipTest, AnEarlyExitBecomesAFailureOnceAnotherRankCallsInit) {
  start(2, 1, {});
  at(1).announce_rank_failed({1, 0}, now_);
  at(0).announce_progress(kRunning, now_);
  run(2s);
  expect_verdict(1,
                 "rank 1 on m1 exited with status 0 without calling MPI_Finalize, and the program "
                 "has set no error handler (--initial-errhandler sets one from the start)");
}

TEST_F(MembershipTest, ACrashAfterFinalizingStillFailsAProgramWithoutHandlers) {
  start(2, 1, kRunning);
  at(1).announce_late_end({1, SIGSEGV});
  announce_everywhere(finished(kRunning));
  expect_verdict(139,
                 "rank 1 on m1 was killed by signal 11 (Segmentation fault), and the program has "
                 "set no error handler");
}

TEST_F(MembershipTest, SoDoesTheCrashOfAMachine) {
  start(3, 1, kRunning);
  announce_everywhere({.initialized = true, .all_finalized = true, .any_survivor = true});
  isolated_ = {1};
  at(0).crash_confirmed(1, now_);
  for (const MachineId id : {0, 2}) at(id).announce_progress(finished(kRunning), now_);
  run(2s);
  expect_verdict(
      1,
      "rank 1 on m1 was lost when that machine crashed, and the program has set no error handler");
}

TEST_F(MembershipTest, AHandlerSetBehindAShortCutSavesTheJob) {
  start(3, 2, kRunning);
  isolated_ = {2};
  at(0).announce_rank_failed({1, SIGKILL}, now_);
  run(500ms);
  at(2).announce_progress(kTolerant, now_);
  run(1500ms);
  isolated_.clear();
  run(5s);
  EXPECT_EQ(machines_[2].failed, std::vector<Rank>{1});
  announce_everywhere(finished(kRunning));
  expect_verdict(137,
                 "rank 1 on m0 was killed by signal 9 (Killed), and no survivor noticed: the "
                 "results may be incomplete");
}

TEST_F(MembershipTest, ALossBeforeAnyCommunicationIsFatalOnlyAfterExpelAfter) {
  start(2, 2, {.initialized = true});
  at(0).announce_rank_failed({1, SIGKILL}, now_);
  run(4900ms);
  EXPECT_FALSE(machines_[0].verdict);
  run(600ms);
  for (const Machine& machine : machines_) EXPECT_EQ(machine.verdict.value().status, 137);
}

TEST_F(MembershipTest, OrAsSoonAsARankCommunicates) {
  start(2, 2, {.initialized = true});
  at(0).announce_rank_failed({1, SIGKILL}, now_);
  run(2s);
  at(1).announce_progress(kRunning, now_);
  run(400ms);
  for (const Machine& machine : machines_) EXPECT_EQ(machine.verdict.value().status, 137);
}

TEST_F(MembershipTest, TheEndOfAJobWaitsForAMachineBehindACut) {
  start(3, 1, kRunning);
  at(0).announce_progress({.initialized = true, .all_finalized = true}, now_);
  for (const MachineId id : {1, 2}) at(id).announce_progress(finished(kRunning), now_);
  run(500ms);
  isolated_ = {0};
  at(0).announce_progress(finished(kRunning), now_);
  run(4500ms);
  isolated_.clear();
  run(500ms);
  expect_verdict(0, "");
}

TEST_F(MembershipTest, AMachineWhoseEndStaysBehindACutFailsAsTheRestDo) {
  start(3, 1, kRunning);
  at(0).announce_progress({.initialized = true, .all_finalized = true}, now_);
  for (const MachineId id : {1, 2}) at(id).announce_progress(finished(kRunning), now_);
  run(500ms);
  isolated_ = {0};
  at(0).announce_progress(finished(kRunning), now_);
  run(10s);
  for (const Machine& machine : machines_) EXPECT_EQ(machine.verdict.value().status, 1);
}

TEST_F(MembershipTest, OneWhoseEndWasHeardBeforeTheCutSucceedsAsTheRestDo) {
  start(3, 1, kRunning);
  announce_everywhere({.initialized = true, .all_finalized = true});
  at(0).announce_progress(finished(kRunning), now_);
  run(500ms);
  unheard_ = {0};
  announce_everywhere(finished(kRunning));
  run(15s);
  expect_verdict(0, "");
}

TEST_F(MembershipTest, RanksThatAreKilledJustAfterAnAbortAreKnownEverywhere) {
  start(3, 2, kTolerant);
  at(0).announce_abort({3, "three"}, now_);
  run(40ms);
  at(0).announce_rank_failed({0, W_EXITCODE(3, 0)}, now_);
  at(2).announce_rank_failed({5, SIGKILL}, now_);
  run(500ms);
  for (const Machine& machine : machines_) EXPECT_EQ(machine.failed, std::vector<Rank>{5});
}

TEST_F(MembershipTest, TheSurvivorOfTwoCarriesOnAfterAConfirmedCrash) {
  start(2, 1, kTolerant);
  isolated_ = {0};
  at(1).crash_confirmed(0, now_);
  EXPECT_EQ(at(1).state(0), MachineState::kCrashed);
  run(20s);
  at(1).announce_progress(finished({.initialized = true, .noticed = true}), now_);
  expect_verdict(0, "");
}

TEST_F(MembershipTest, TheSurvivorOfTwoLosesNoPlacementWithTheOther) {
  start(2, 1, kTolerant);
  without_views_ = {1};
  at(1).wish_placements({{.name = "a", .version = 1, .holders = {0, 1}}}, now_);
  deliver();
  ASSERT_EQ(machines_[0].placements, 1);
  ASSERT_EQ(machines_[1].placements, 0);
  isolated_ = {0};
  at(1).note_fence(0, 1, now_);
  at(1).crash_confirmed(0, now_);
  run(1s);
  EXPECT_EQ(at(1).state(0), MachineState::kCrashed);
  EXPECT_EQ(machines_[1].placements, 1);
  EXPECT_FALSE(machines_[1].has_lost_views);
}

// m4 misses a placement. m3 does not, and is the only one to see the crashes of the first three.
class MissedPlacementTest : public MembershipTest {
 protected:
  void SetUp() override {
    start(5, 1, kTolerant);
    isolated_ = {4};
    at(0).wish_placements({{.name = "a", .version = 1, .holders = {0, 1, 2}}}, now_);
    deliver();
    isolated_ = {0, 1, 2};
  }

  void place(MachineId wisher, const mirror::Placement& placement) {
    at(wisher).wish_placements({placement}, now_);
    run(100ms);
  }

  const Machine& join(MachineId sponsor) {
    const auto id = static_cast<MachineId>(machines_.size());
    isolated_.insert(id);
    at(sponsor).admit(id, {.name = fmt::format("m{}", id), .slots = 1}, false, now_);
    deliver();
    isolated_.erase(id);
    job_.added.push_back(machines_[sponsor].directory.machine(id));
    machines_.emplace_back(*this, id);
    at(id).catch_up(at(sponsor).welcome(id).value(), now_);
    at(id).ask_to_join(now_);
    run(500ms);
    EXPECT_TRUE(machines_[sponsor].directory.has_joined(id));
    return machines_[id];
  }
};

TEST_F(MissedPlacementTest, AFencedCrashCountsOnlyOnceThePlacementHasCome) {
  at(4).note_fence(0, 1, now_);
  at(4).crash_confirmed(0, now_);
  EXPECT_EQ(at(4).state(0), MachineState::kLive);
  run(1s);
  for (const MachineId id : {3, 4}) EXPECT_EQ(at(id).state(0), MachineState::kCrashed);
  EXPECT_FALSE(machines_[4].has_lost_views);
}

TEST_F(MissedPlacementTest, NewsOfACrashCountsOnlyBehindTheTellersPlacements) {
  at(3).crash_confirmed(0, now_);
  deliver();
  isolated_.insert(3);
  for (const MachineId dead : {2, 3}) at(4).crash_confirmed(dead, now_);
  run(1s);
  EXPECT_EQ(at(4).state(0), MachineState::kLive);
  EXPECT_FALSE(machines_[4].has_lost_views);

  at(4).crash_confirmed(1, now_);
  run(20ms);
  EXPECT_EQ(at(4).state(0), MachineState::kCrashed);
  EXPECT_TRUE(machines_[4].has_lost_views);
}

// The order tells which names have been found lost since, and so can be trusted again.
TEST_F(MissedPlacementTest, JoinersLearnOfTheLossAtItsPointAmongThePlacements) {
  isolated_.clear();
  run(1s);
  isolated_ = {4};
  place(0, {.name = "b", .version = 1, .holders = {0, 1, 2}});
  isolated_ = {0, 1, 2, 3};
  for (const MachineId dead : isolated_) {
    at(4).note_fence(dead, 2, now_);
    at(4).crash_confirmed(dead, now_);
  }
  run(1s);
  place(4, {.name = "a", .version = 2, .fate = mirror::Placement::Fate::kLost});
  ASSERT_EQ(machines_[4].story, "a1 lost a2 ");
  EXPECT_EQ(join(4).story, "a1 lost a2 ");
  EXPECT_EQ(join(5).story, "a1 lost a2 ");
}

TEST_F(MissedPlacementTest, AJoinerHearsOfNoLossIfThePlacementHasCome) {
  for (const MachineId dead : isolated_) at(3).crash_confirmed(dead, now_);
  run(1s);
  EXPECT_EQ(join(4).story, "a1 ");
}

TEST_F(MembershipTest, CrashesShrinkTheMajorityThatCanExpel) {
  start(7, 1, kTolerant);
  isolated_ = {0, 1, 2, 3};
  for (const MachineId dead : isolated_) at(4).crash_confirmed(dead, now_);
  run(1s);
  isolated_.insert(4);
  run(4900ms);
  EXPECT_EQ(at(5).state(4), MachineState::kUnreachable);
  run(2s);
  EXPECT_EQ(at(5).state(4), MachineState::kExpelled);
  EXPECT_EQ(at(4).state(5), MachineState::kCutOff);

  isolated_.erase(4);
  run(500ms);
  EXPECT_EQ(at(4).state(4), MachineState::kExpelled);
  run(9s);
  EXPECT_FALSE(machines_[4].verdict);
  run(1s);
  EXPECT_EQ(machines_[4].verdict.value().status, 1);
  EXPECT_FALSE(machines_[5].verdict);
}

TEST_F(MembershipTest, ACutOffMachineWithoutRanksLeaves) {
  cut_off_an_idle_machine();
  run(300ms);
  EXPECT_EQ(machines_[1].verdict.value().status, 1);
  EXPECT_FALSE(machines_[0].verdict);
}

TEST_F(MembershipTest, ACutOffOutlastsTheCut) {
  cut_off_an_idle_machine();
  isolated_.clear();
  at(1).round_trip_completed(0, now_);
  run(5s);
  EXPECT_EQ(at(1).state(0), MachineState::kCutOff);
  EXPECT_EQ(at(0).state(1), MachineState::kCutOff);
  at(0).announce_progress(finished(kTolerant), now_);
  run(1s);
  for (const Machine& machine : machines_) EXPECT_EQ(machine.verdict.value().status, 1);
}

// Half of the job falls silent, and m0 sleeps until m1 has cut that half off.
class SleeperTest : public MembershipTest {
 protected:
  SleeperTest() {
    start(4, 1, kTolerant, 20s);
    isolated_ = asleep_ = {2, 3};
    run(5s);
    isolated_ = asleep_ = {0, 2, 3};
    run(17s);
    isolated_ = asleep_ = {2, 3};
    at(0).woke(17s, now_ - 17s);
    EXPECT_EQ(at(1).state(2), MachineState::kCutOff);
  }
};

TEST_F(SleeperTest, TakesTheWordOfAMachineThatSawTheWholeSilence) {
  run(5s);
  EXPECT_EQ(at(0).state(1), MachineState::kLive);
  EXPECT_EQ(at(0).state(2), MachineState::kCutOff);
}

TEST_F(SleeperTest, FormsAMajorityWithThoseThatHaveReturned) {
  run(1s);
  isolated_ = asleep_ = {};
  for (const MachineId id : {2, 3}) at(id).woke(23s, now_ - 23s);
  run(10s);
  EXPECT_EQ(at(0).state(1), MachineState::kExpelled);
  EXPECT_EQ(at(0).state(2), MachineState::kLive);
}

TEST_F(MembershipTest, ABriefLossOfTheMajorityCutsNobodyOff) {
  start(5, 1, kTolerant);
  isolated_ = {4};
  run(1s);
  isolated_ = {2, 3, 4};
  run(4500ms);
  ASSERT_EQ(at(0).state(2), MachineState::kUnreachable);
  isolated_.clear();
  run(5s);
  for (MachineId id = 0; id < 4; ++id) EXPECT_EQ(at(0).state(id), MachineState::kLive);
}

// m0 has given up on the rest when the cut heals, and m1, through which all hear of it, has not.
TEST_F(MembershipTest, AMachineThatHasResignedIsExpelledAndItsAbortIsItsOwn) {
  start(5, 1, kTolerant);
  deaf_ = {0, 1};
  while (at(0).state(2) != MachineState::kCutOff && now_ < 10s) {
    for (const MachineId id : {2, 3, 4}) {
      at(1).round_trip_completed(id, now_);
      at(id).round_trip_completed(1, now_);
    }
    run(20ms);
  }
  ASSERT_NE(at(1).state(2), MachineState::kCutOff);
  deaf_.clear();
  at(0).announce_abort({3, "three"}, now_);
  run(15s);
  EXPECT_EQ(machines_[0].verdict.value().status, 3);
  EXPECT_FALSE(machines_[0].has_flaw);
  for (MachineId id = 1; id < 5; ++id) {
    EXPECT_FALSE(machines_[id].verdict);
    EXPECT_EQ(at(id).state(0), MachineState::kExpelled);
    EXPECT_EQ(at(id).state(1), MachineState::kLive);
  }
}

// As after a pause of the majority, which has seen none of the silence.
TEST_F(MembershipTest, AMajorityExpelsAtOnceAMachineThatSaysItHasResigned) {
  start(5, 1, kTolerant);
  isolated_ = {4};
  cluster::MachineSet resigned(5);
  resigned.set(4);
  at(2).receive(4, cluster::encode({.parting = cluster::Parting{resigned}}), now_);
  run(1s);
  for (MachineId id = 0; id < 4; ++id) EXPECT_EQ(at(id).state(4), MachineState::kExpelled);
}

TEST_F(MembershipTest, MachinesThatStayAfterAnAbortDoNotTakeEachOtherForSilent) {
  start(7, 1, kTolerant);
  isolated_ = {2, 3, 4, 5, 6};
  at(0).announce_abort({3, "three"}, now_);
  run(4500ms);
  ASSERT_FALSE(machines_[0].verdict);
  EXPECT_EQ(at(0).state(2), MachineState::kUnreachable);
  EXPECT_EQ(at(0).state(1), MachineState::kLive);
  run(1s);
  expect_verdict(3, "three");
}

TEST_F(MembershipTest, TheAbortOfADeafSideDoesNotEndTheMajority) {
  start(5, 1, kTolerant);
  deaf_ = {0, 1};
  while (at(0).state(2) != MachineState::kCutOff && now_ < 10s) run(20ms);
  at(0).announce_abort({3, "three"}, now_);
  run(10s);
  for (const Machine& machine : machines_) EXPECT_EQ(machine.verdict.has_value(), machine.id < 2);
}

constexpr auto kBestRuns = cluster::Stalls::kTrialsForGrade.back();

TEST_F(MembershipTest, OfAStuckPairTheEndThatFailsItsTrialsIsExpelled) {
  start(5, 1, kTolerant);
  const Time stalled = now_;
  run(8s);
  EXPECT_TRUE(at(4).witnesses().empty());
  at(1).stream_stalled(4, stalled, now_);
  run(100ms);
  EXPECT_EQ(at(4).witnesses(), (std::vector<MachineId>{0, 2, 3}));
  at(4).trial_passed(kBestRuns, now_);
  EXPECT_TRUE(at(4).witnesses().empty());
  run(4s);
  EXPECT_EQ(at(0).state(1), MachineState::kExpelled);
  EXPECT_EQ(at(0).state(4), MachineState::kLive);
}

TEST_F(MembershipTest, OfAStuckPairTheEndThatPassesOnlyAFewTrialsInARowIsExpelled) {
  start(5, 1, kTolerant);
  const Time stalled = now_;
  run(8s);
  at(1).stream_stalled(4, stalled, now_);
  run(100ms);
  at(1).trial_passed(9, now_);
  at(4).trial_passed(kBestRuns, now_);
  run(4s);
  EXPECT_EQ(at(0).state(1), MachineState::kExpelled);
  EXPECT_EQ(at(0).state(4), MachineState::kLive);
}

TEST_F(MembershipTest, AnEndThatHealsAtTheLastMomentHasNoOtherExpelledInItsPlace) {
  start(5, 1, kTolerant, 15s);
  at(1).stream_connected(4, now_);
  const Time stalled = now_;
  run(8s);
  at(1).stream_stalled(4, stalled, now_);
  run(100ms);
  at(4).trial_passed(kBestRuns, now_);
  run(6500ms);
  at(1).trial_passed(kBestRuns, now_);
  run(1500ms);
  at(1).stream_recovered(4, now_);
  run(5s);
  for (const MachineId id : {1, 4}) EXPECT_EQ(at(0).state(id), MachineState::kLive);
}

TEST_F(MembershipTest, VotersSpareAnEndWhoseTrialsTheProposerHasNotHeardOf) {
  start(5, 1, kTolerant);
  const Time stalled = now_;
  run(8s);
  at(0).stream_stalled(4, stalled, now_);
  run(100ms);
  without_news_ = {0};
  at(4).trial_passed(kBestRuns, now_);
  run(4s);
  without_news_.clear();
  run(4s);
  EXPECT_EQ(at(1).state(0), MachineState::kExpelled);
  EXPECT_EQ(at(1).state(4), MachineState::kLive);
}

TEST_F(MembershipTest, AStuckMachineThatKeepsFallingSilentAndReturningIsExpelled) {
  start(5, 1, kTolerant);
  const Time stalled = now_;
  while (now_ < 60s && at(0).state(4) != MachineState::kExpelled) {
    isolated_ = {4};
    run(4s);
    isolated_.clear();
    for (const Time end = now_ + 3s; now_ < end; run(20ms)) at(1).stream_stalled(4, stalled, now_);
  }
  EXPECT_EQ(at(0).state(4), MachineState::kExpelled);
}

TEST_F(MembershipTest, ASickMachineThatPassesItsTrialsCostsOneHealthyOneAtMost) {
  start(5, 1, kTolerant);
  for (const MachineId partner : {4, 3}) {
    complain(1, partner);
    for (const MachineId id : {MachineId{1}, partner}) at(id).trial_passed(kBestRuns, now_);
    run(4s);
  }
  EXPECT_EQ(at(0).state(1), MachineState::kExpelled);
  EXPECT_EQ(at(0).state(3), MachineState::kLive);
}

TEST_F(MembershipTest, AMachineIsNotBlamedForAPairInWhichItWasTheBetterEnd) {
  start(5, 1, kTolerant);
  for (const MachineId partner : {4, 3}) {
    complain(1, partner);
    at(1).trial_passed(kBestRuns, now_);
    at(partner).trial_passed(partner == 4 ? 8 : kBestRuns, now_);
    run(4s);
    EXPECT_EQ(at(0).state(partner), MachineState::kExpelled);
  }
}

TEST_F(MembershipTest, AnExpelledMachineHarmsNobodyThroughOneThatHasNotHeard) {
  wake_behind_a_cut(11s);
  ASSERT_EQ(at(0).state(4), MachineState::kExpelled);
  ASSERT_EQ(at(3).state(4), MachineState::kLive);
  for (const Rank rank : {0, 3}) at(4).announce_eviction(rank, now_);
  at(4).announce_abort({7, "late"}, now_);
  heal_cut();
  for (MachineId id = 0; id < 4; ++id) {
    EXPECT_EQ(machines_[id].evictions, 0);
    EXPECT_TRUE(at(id).is_running());
  }
}

TEST_F(MembershipTest, AMachineThatWasNearlyExpelledStillEvicts) {
  wake_behind_a_cut(8500ms);
  for (const Rank rank : {0, 3}) at(4).announce_eviction(rank, now_);
  heal_cut();
  for (const MachineId id : {0, 3}) EXPECT_EQ(machines_[id].evictions, 1);
}

TEST_F(MembershipTest, AMachineThatWasNearlyExpelledStillAborts) {
  wake_behind_a_cut(8500ms);
  at(4).announce_abort({7, "late"}, now_);
  heal_cut();
  expect_verdict(7, "late");
}

TEST_F(MembershipTest, MachinesThatAreNotHeardFailAJobThatTheRestFail) {
  end_while_two_are_unheard(kRunning, kRunning);
  for (const Machine& machine : machines_) EXPECT_EQ(machine.verdict.value().status, 1);
}

TEST_F(MembershipTest, AfterALossOnlyAMajorityCanCallTheJobASuccess) {
  end_while_two_are_unheard(kTolerant, {.initialized = true, .tolerant = true, .noticed = true});
  for (const Machine& machine : machines_) EXPECT_EQ(machine.verdict.value().status, 1);
}

TEST_F(MembershipTest, HeartbeatsAloneKeepAMachineLiveOnShortGapsBetweenCuts) {
  start(4, 1, kTolerant);
  for (int cut = 0; cut < 60; ++cut) {
    isolated_ = {1};
    run(1800ms + cut % 7 * 20ms);
    isolated_.clear();
    run(160ms);
  }
  for (const Machine& machine : machines_) EXPECT_EQ(machine.changes, 0);
}

TEST_F(MembershipTest, NewsIsBatchedAndOutlivesItsAnnouncer) {
  start(20, 128, kTolerant);
  isolated_ = {7};
  const int before = machines_[0].sent;
  for (Rank rank = 1; rank < 128; ++rank) at(0).announce_rank_failed({rank, SIGKILL}, now_);
  at(0).announce_revoked(kFirstWorld, {{99}}, now_);
  run(100ms);
  EXPECT_LE(machines_[0].sent - before, 50);
  isolated_ = {0};
  run(1s);
  for (const Machine& machine : machines_) {
    EXPECT_EQ(machine.failed.size(), 127U);
    EXPECT_EQ(machine.revoked, std::vector<ContextId>{99});
  }
}

// More ranks than one flush of news can carry, on a machine that is not linked to its parent.
class LastMomentLosses : public MembershipTest {
 protected:
  static constexpr Rank kRanksEach = 400;
  static constexpr MachineId kLoser = 99;

  void SetUp() override {
    start(kLoser + 1, kRanksEach, kTolerant);
    for (Rank place = 0; place < kRanksEach; ++place) {
      at(kLoser).announce_rank_failed({kLoser * kRanksEach + place, SIGKILL}, now_);
    }
  }

  void expect_all_losses_known() {
    for (const Machine& machine : machines_) {
      EXPECT_EQ(machine.failed.size(), kRanksEach) << "m" << machine.id;
    }
  }
};

TEST_F(LastMomentLosses, AreKnownEverywhereWhenTheJobEnds) {
  announce_everywhere(finished({.initialized = true, .tolerant = true, .noticed = true}));
  expect_verdict(0, "");
  expect_all_losses_known();
}

TEST_F(LastMomentLosses, AreKnownEverywhereAfterTheirMachineAborts) {
  at(kLoser).announce_abort({3, "three"}, now_);
  run(500ms);
  expect_verdict(3, "three");
  expect_all_losses_known();
}

TEST_F(MembershipTest, AStuckPairIsStillNoticedWhileAnAbortIsPassedOn) {
  start(3, 1, kRunning);
  const Time stalled = now_;
  run(7900ms);
  isolated_ = {1};
  at(0).announce_abort({1, "one"}, now_);
  run(200ms);
  ASSERT_FALSE(machines_[0].verdict);
  at(0).stream_stalled(1, stalled, now_);
  EXPECT_EQ(at(0).state(1), MachineState::kUnreachable);
}

TEST_F(MembershipTest, AnAbortDoesNotWaitForTheOtherEndOfAStuckPair) {
  start(3, 1, kRunning);
  const Time stalled = now_;
  run(8s);
  at(0).stream_stalled(1, stalled, now_);
  ASSERT_EQ(at(0).state(1), MachineState::kUnreachable);
  isolated_ = {1};
  at(0).announce_abort({1, "one"}, now_);
  run(200ms);
  EXPECT_TRUE(machines_[0].verdict);
}

TEST_F(MembershipTest, RoundTripsKeepAMachineLiveWhileAnAbortIsPassedOn) {
  start(4, 1, kRunning);
  isolated_ = {1};
  run(2s);
  isolated_ = {1, 2};
  at(0).announce_abort({1, "one"}, now_);
  for (int probe = 0; probe < 4; ++probe) {
    at(0).round_trip_completed(1, now_);
    run(500ms);
  }
  ASSERT_FALSE(machines_[0].verdict);
  EXPECT_EQ(at(0).state(1), MachineState::kLive);
}

TEST_F(MembershipTest, RanksDoNotWaitWhileAnAbortAwaitsASilentLink) {
  start(3, 1, kRunning);
  isolated_ = {2};
  at(0).announce_abort({1, "one"}, now_);
  run(200ms);
  EXPECT_EQ(machines_[0].dismissals, 0);
  run(100ms);
  EXPECT_EQ(machines_[0].dismissals, 1);
  run(1s);
  EXPECT_EQ(machines_[0].dismissals, 1);
  EXPECT_FALSE(machines_[0].verdict);
}

TEST_F(MembershipTest, ConnectionsToAMachineThatMissedAnAbortAreReset) {
  start(3, 1, kTolerant);
  isolated_ = {2};
  at(0).announce_abort({1, "one"}, now_);
  while (!machines_[0].verdict && now_ < 10s) run(20ms);
  ASSERT_EQ(at(0).state(2), MachineState::kLive);
  EXPECT_TRUE(at(0).must_reset_on_leaving(2));
  EXPECT_FALSE(at(0).must_reset_on_leaving(1));
}

TEST_F(MembershipTest, ConnectionsToAMachineThatMissedAnExitCodeAreReset) {
  start(3, 1, kTolerant);
  at(0).announce_progress({.initialized = true, .all_finalized = true}, now_);
  for (const MachineId id : {1, 2}) at(id).announce_progress(finished(kTolerant), now_);
  run(500ms);
  isolated_ = {2};
  at(0).announce_progress(finished({.initialized = true, .exit_code = 3}), now_);
  while (!machines_[0].verdict && now_ < 10s) run(20ms);
  ASSERT_EQ(machines_[0].verdict.value_or(Verdict{}).status, 3);
  ASSERT_EQ(at(0).state(2), MachineState::kLive);
  EXPECT_TRUE(at(0).must_reset_on_leaving(2));
}

TEST_F(MembershipTest, AnAbortReachesAMajorityThatReturnsBeforeItWouldExpel) {
  start(20, 1, kTolerant);
  isolated_ = {7};
  at(7).announce_abort({3, "three"}, now_);
  run(4500ms);
  EXPECT_EQ(machines_[7].dismissals, 1);
  isolated_.clear();
  run(1s);
  expect_verdict(3, "three");
}

TEST_F(MembershipTest, AnAbortAwaitsAMajorityOnlyUntilItIsCutOff) {
  start(3, 1, kTolerant);
  isolated_ = {0};
  run(2s);
  at(0).announce_abort({3, "three"}, now_);
  run(2900ms);
  EXPECT_FALSE(machines_[0].verdict);
  run(1s);
  EXPECT_EQ(machines_[0].verdict.value().status, 3);
}

TEST_F(MembershipTest, RivalAbortsThatAwaitAMajorityFindEachOtherAndAgree) {
  start(3, 1, kTolerant);
  isolated_ = {0, 1};
  at(0).announce_abort({3, "three"}, now_);
  run(200ms);
  at(2).announce_abort({4, "four"}, now_);
  run(3s);
  isolated_ = {1};
  run(300ms);
  expect_verdict(3, "three");
}

TEST_F(MembershipTest, AnAbortDoesNotAwaitHalfOfTheJob) {
  start(2, 1, kTolerant);
  isolated_ = {0};
  at(0).announce_abort({3, "three"}, now_);
  run(2700ms);
  EXPECT_TRUE(machines_[0].verdict);
}

TEST_F(MembershipTest, RivalAbortsEndInOneVerdictAndNoCrash) {
  start(20, 1, kRunning);
  at(3).announce_abort({3, "three"}, now_);
  at(17).announce_abort({17, "seventeen"}, now_);
  deliver();
  at(5).crash_confirmed(3, now_);
  run(200ms);
  expect_verdict(3, "three");
  EXPECT_EQ(machines_[5].changes, 0);
}

class StopTest : public MembershipTest {
 protected:
  using enum StopStage;

  void start_saving(MachineId machines) {
    start(machines, 1, kTolerant);
    at(machines - 1)
        .announce_progress({.initialized = true, .tolerant = true, .has_savers = true}, now_);
    run(100ms);
  }
  void expect_stage(StopStage stage) {
    run(500ms);
    for (Machine& machine : machines_) {
      if (isolated_.contains(machine.id)) continue;
      EXPECT_EQ(machine.membership.stop_state().stage, stage) << "m" << machine.id;
    }
  }
};

TEST_F(StopTest, NoMachineEntersAStageBeforeAllHaveFinishedTheLast) {
  start_saving(40);
  at(7).order_stop(StopCause::kLauncher, now_);
  for (const StopStage stage : {kSaving, kSealing, kWriting}) {
    for (MachineId id = 1; id < 40; ++id) at(id).finish_stop_stage(stage, now_);
    expect_stage(stage);
    at(0).finish_stop_stage(stage, now_);
  }
  expect_stage(kOver);
  EXPECT_EQ(at(39).stop_state().cause, StopCause::kLauncher);
}

TEST_F(StopTest, SignalsToAllHostsStopTheJobAndNoneLeavesMeanwhile) {
  start_saving(4);
  for (MachineId id = 0; id < 4; ++id) {
    EXPECT_EQ(at(0).stop_state().stage, id == 0 ? kNone : kWarned);
    at(id).note_sigterm(now_);
    at(id).set_retiring(true);
    run(1400ms);
  }
  expect_stage(kSaving);
  for (MachineId id = 0; id < 4; ++id) EXPECT_EQ(at(3).state(id), MachineState::kLive);
}

TEST_F(StopTest, ASignalToSomeHostsIsForThoseAlone) {
  start_saving(4);
  for (MachineId id = 1; id < 4; ++id) at(id).note_sigterm(now_);
  run(6s);
  EXPECT_EQ(at(0).stop_state().stage, kNone);
  EXPECT_EQ(at(1).stop_state().stage, kLeaving);
}

TEST_F(StopTest, AHostThatIsCutOffDoesNotTakeItsSignalForTheJobs) {
  start_saving(3);
  isolated_ = {2};
  run(4s);
  ASSERT_NE(at(2).state(0), MachineState::kLive);
  at(2).note_sigterm(now_);
  run(100ms);
  EXPECT_EQ(at(2).stop_state().stage, kWarned);
}

TEST_F(StopTest, ASilentMachineIsAwaitedUntilItIsExpelled) {
  start_saving(3);
  isolated_ = {0};
  at(1).order_stop(StopCause::kTimeLimit, now_);
  for (const MachineId id : {1, 2}) at(id).finish_stop_stage(kSaving, now_);
  expect_stage(kSaving);
  run(10s);
  expect_stage(kSealing);
}

TEST_F(StopTest, AJobWithoutSaversIsLeftToItsSignals) {
  start(3, 1, kTolerant);
  for (MachineId id = 0; id < 3; ++id) at(id).note_sigterm(now_);
  at(0).order_stop(StopCause::kLauncher, now_);
  run(6s);
  expect_stage(kWarned);
}

TEST_F(MembershipTest, MachinesThatCannotHearOfTheFirstAbortFailWithTheirOwn) {
  start(5, 1, kRunning);
  unheard_ = {0, 1, 2};
  at(0).announce_abort({3, "first"}, now_);
  run(20ms);
  at(4).announce_abort({4, "second"}, now_);
  run(3s);
  EXPECT_TRUE(machines_[0].verdict);
  run(2100ms);  // the other two cannot know that the majority has an abort
  for (const Machine& machine : machines_) {
    EXPECT_EQ(machine.verdict.value().reason, machine.id < 3 ? "first" : "second");
    EXPECT_EQ(machine.verdict.value().status, machine.id < 3 ? 3 : 4);
  }
}

}  // namespace
}  // namespace tidelock::protocol
