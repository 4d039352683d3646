// A queue's logic, with a fault between every two of its steps.
#include "unit/task_queue_job.hpp"

namespace tidelock::protocol::queue::test {
namespace {

constexpr int kKindsOfFault = static_cast<int>(Fault::kJobRestarts) + 1;

// Whether there are teams, and whether the takers are fickle.
class TaskQueue : public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  static Plan plan_for(std::uint32_t seed) {
    return {
        .has_teams = std::get<0>(GetParam()), .is_fickle = std::get<1>(GetParam()), .seed = seed};
  }
  static int steps_of(const Plan& plan) {
    Job job(plan);
    job.run();
    return job.steps();
  }
};

INSTANTIATE_TEST_SUITE_P(, TaskQueue, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(TaskQueue, EachFaultBeforeEachStep) {
  Plan plan = plan_for(1);
  const int steps = steps_of(plan);
  ASSERT_GT(steps, 100);
  for (int step = 0; step < steps; ++step) {
    for (int fault = 0; fault < kKindsOfFault; ++fault) {
      plan.faults = {{step, static_cast<Fault>(fault)}};
      steps_of(plan);
      ASSERT_FALSE(HasFailure()) << "fault " << fault << " before step " << step;
    }
  }
}

TEST_P(TaskQueue, FaultsDuringRecoveries) {
  const char* wanted = std::getenv("TIDELOCK_QUEUE_SEEDS");
  const std::uint32_t seeds = wanted != nullptr ? std::stoi(wanted) : 1000;
  for (std::uint32_t seed = 0; seed < seeds; ++seed) {
    Plan plan = plan_for(seed);
    std::mt19937 random(seed);
    plan.tasks = seed % 50 == 0 ? 63 + seed / 50 % 3 : seed % 7;
    for (int step = 0; plan.faults.size() < seed % 9;) {
      step += 1 + static_cast<int>(random() % 60);
      plan.faults[step] = static_cast<Fault>(random() % kKindsOfFault);
    }
    steps_of(plan);
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
  }
}

// The job adds one epoch to each task, in which it checks the result.
TEST(TaskQueueCost, EachTaskTakesFourEpochs) {
  for (const Task tasks : {200, 1000}) {
    Job job({.has_teams = true, .tasks = tasks});
    job.run();
    EXPECT_NEAR(job.epochs(), (4 + 1) * tasks, 50);
  }
}

TEST(TaskQueueCost, TheCheckpointsThatDeadTeamsLeaveDoNotPileUp) {
  Plan plan{.has_teams = true, .tasks = 400};
  for (int death = 1; death <= 80; ++death) plan.faults[97 * death] = Fault::kDeath;
  Job job(plan);
  job.run();
  EXPECT_LT(job.most_checkpoints(), 20);
}

}  // namespace
}  // namespace tidelock::protocol::queue::test
