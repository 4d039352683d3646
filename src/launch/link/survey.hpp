// Puts questions to several engines at once, over their ports, with the job's key.
#pragma once

#include <list>

#include "launch/link/channel.hpp"

namespace tidelock::launch {

// A port may since have gone to another job, and a name may lead to another host. So each question
// says whom it is for, and anybody else refuses it.
struct Callee {
  Address address;
  std::string job;                   // empty for any
  std::optional<MachineId> machine;  // likewise
};

std::vector<Callee> callees_of(const std::string& job, const std::vector<Host>& hosts);

class Survey {
 public:
  struct Respondent {
    Callee callee;
    std::vector<Json> answers;
    std::string failure;  // why the connection ended, if it has
    int error = 0;        // as a Channel gives it
    std::optional<Channel> channel;

    // Nothing listens there, or another job does.
    bool refused() const { return error == ECONNREFUSED || error == EKEYREJECTED; }
    // Its own host says that the engine is not there, or no longer.
    bool gone() const {
      return refused() || error == ECONNRESET || error == EPIPE || (error == 0 && !failure.empty());
    }
    std::string trouble() const { return failure.empty() ? "it does not answer" : failure; }
  };

  Survey(engine::Poller& poller, const Key& key, const std::vector<Callee>& callees);

  void ask(std::string_view type, const Json& question = Json::object());
  // Runs the poller until all have answered or failed, `enough` have answered, or time is up.
  void wait(Time limit, std::size_t enough = SIZE_MAX);
  // The same. But until one has answered, `limit` does not run while packets may be in a queue.
  void wait_through_queues(Time limit, std::size_t enough = SIZE_MAX);

  // Runs the poller until those that answered have closed their connections, or time is up.
  void wait_for_hangups(Time limit);

  bool complete() const;         // all have answered or failed
  std::size_t answered() const;  // every question so far
  // Nobody has answered, and most ports are closed. A stopped engine's port still accepts
  // connections, so a suspended job is not taken for an ended one.
  bool job_is_gone() const;
  // In the order of the callees.
  const std::list<Respondent>& respondents() const { return respondents_; }

 private:
  void run_until(Time limit, const std::function<bool()>& done);

  engine::Poller& poller_;
  std::list<Respondent> respondents_;
  std::size_t questions_ = 0;
};

}  // namespace tidelock::launch
