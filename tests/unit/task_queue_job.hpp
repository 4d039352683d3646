// A job whose takers run a queue's logic over a window in this process's memory. They take turns,
// an epoch at a time, in an order that a seed gives. One chosen step of one epoch meets a fault.
//
// The job checks each answer against what the takers have been told so far.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <memory>
#include <random>
#include <set>

#include "protocol/queue/client.hpp"

namespace tidelock::protocol::queue::test {

enum class Fault : std::uint8_t {
  kLostLock,    // also an unlock whose answer is lost, if it comes after the last step
  kDeath,       // a team's next attempt starts at once
  kLongDeath,   // it waits for slots until the other teams have ended
  kOthersDie,   // all the other takers do
  kJobEnds,     // and a later job goes on from the window as it is
  kJobRestarts  // from an image of half as many steps ago, and with more tasks
};

struct Plan {
  bool has_teams = false;
  bool is_fickle = false;  // takers also take again, split up, and record the tasks of others
  Task tasks = 4;
  std::uint32_t seed = 0;
  std::map<int, Fault> faults;  // by the step that they come before
};

class Job {
 public:
  explicit Job(Plan plan) : plan_(std::move(plan)), random_(plan_.seed), tasks_(plan_.tasks) {}

  void run();
  int steps() const { return steps_; }
  int epochs() const { return epochs_; }
  std::size_t most_checkpoints() const { return most_checkpoints_; }

 private:
  class Process;
  struct Team {
    int attempt = 0;
    bool has_waited = false;
    bool is_done = false;
  };
  struct Life {  // of a rank
    int team = 0;
    int attempt = 0;
    Standing standing = Standing::kLive;
    std::optional<Task> task;  // until it takes again
  };
  struct Image {
    std::vector<std::byte> window;
    std::map<Task, Word> results;
    std::set<Task> checkpoints;
  };

  void start_job();
  void start_attempt(int team);
  void start(int team, Taker taker, Client::Past past);
  void kill(int team, bool must_wait);
  bool strike(Process& process);
  void apply(const Operation& operation);
  bool is_held(Task task) const;

  Plan plan_;
  std::mt19937 random_;
  Task tasks_;
  std::uint32_t number_ = 0;
  Image now_;
  std::vector<Image> images_;  // one for each step of this job
  std::vector<Team> teams_;
  std::vector<Life> ranks_;
  std::deque<std::shared_ptr<Process>> processes_;
  std::vector<int> waiting_;  // teams
  Word losses_ = 0;
  Word last_result_ = 0;
  int lasts_counted_ = 0;
  int steps_ = 0;
  int epochs_ = 0;
  std::size_t most_checkpoints_ = 0;
  bool is_over_ = false;
  bool has_had_race_ = false;
  const Process* lock_holder_ = nullptr;
};

}  // namespace tidelock::protocol::queue::test
