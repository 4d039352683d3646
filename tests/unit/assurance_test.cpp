// A machine is assured only while too few others could have found it silent.
#include "protocol/cluster/assurance.hpp"

#include <gtest/gtest.h>

namespace tidelock::protocol::cluster {
namespace {

// Machine 0 and its neighbours, which all exchange a heartbeat at each tick unless they are cut.
class Job {
 public:
  explicit Job(MachineId machines) : crashed(machines), electorate_(machines) {
    electorate_.set();
    for (MachineId each = 0; each < machines; ++each) detectors_.emplace_back(machines, each, 0s);
    run(1s);
  }

  void run(Time length) {
    for (const Time end = real_ + length; real_ < end; real_ += timing::kTick) {
      for (MachineId from = 0; from < detectors_.size(); ++from) {
        for (MachineId to = 0; to < detectors_.size(); ++to) {
          if (from == to || is_cut(from, to)) continue;
          Heartbeat heartbeat;
          detectors_[from].describe(heartbeat, to, running(from));
          detectors_[to].receive(from, heartbeat, running(to));
        }
      }
      until_ = assurance_.review(detectors_[0], electorate_, crashed, {real_, running(0)});
    }
  }
  // Machine 0 is stopped, and wakes behind a cut.
  void freeze(Time length) {
    real_ += length;
    slept_ += length;
    is_cut = [](MachineId from, MachineId to) { return from == 0 || to == 0; };
    run(timing::kTick);
  }
  bool is_assured() const { return real_ < until_; }

  std::function<bool(MachineId, MachineId)> is_cut = [](MachineId, MachineId) { return false; };
  MachineSet crashed;

 private:
  Time running(MachineId machine) const { return machine == 0 ? real_ - slept_ : real_; }

  MachineSet electorate_;
  std::deque<Detector> detectors_;
  Assurance assurance_{0};
  Time real_{};
  Time slept_{};
  Time until_{};
};

auto split_below(MachineId first) {
  return [first](MachineId from, MachineId to) { return (from < first) != (to < first); };
}

TEST(Assurance, OutlastsAHarmlessCutAndEndsBeforeAnyExpulsion) {
  Job job(5);
  job.is_cut = split_below(2);
  job.run(timing::kHarmless);
  EXPECT_TRUE(job.is_assured());
  job.run(timing::kEarlyExpelAfter - timing::kStampLag - timing::kHarmless);
  EXPECT_FALSE(job.is_assured());
  job.is_cut = split_below(0);
  job.run(100ms);
  EXPECT_TRUE(job.is_assured());
}

TEST(Assurance, LastsWhileTheOtherSideCannotDecide) {
  for (const auto& [machines, side] : {std::pair{5, 3}, {4, 2}, {2, 1}, {1, 1}}) {
    Job job(machines);
    job.is_cut = split_below(side);
    job.run(10s);
    EXPECT_TRUE(job.is_assured()) << side << " of " << machines;
  }
}

TEST(Assurance, HalfCanDecideAfterACrash) {
  Job job(4);
  job.is_cut = split_below(2);
  job.crashed.set(1);
  job.run(timing::kAssuredFor + timing::kTick);
  EXPECT_FALSE(job.is_assured());
}

TEST(Assurance, HearingTheOthersIsNotEnough) {
  Job job(5);
  job.is_cut = [](MachineId from, MachineId to) { return from < 2 && to >= 2; };
  job.run(timing::kAssuredFor + timing::kTick);
  EXPECT_FALSE(job.is_assured());
}

TEST(Assurance, RunsOutWhileTheMachineIsStopped) {
  Job job(3);
  job.freeze(10s);
  EXPECT_FALSE(job.is_assured());
}

}  // namespace
}  // namespace tidelock::protocol::cluster
