// Puts questions to several engines at once, over their ports, with the job's key.
#pragma once

#include <list>

#include "launch/link/channel.hpp"

namespace tidelock::launch {

class Survey {
 public:
  struct Respondent {
    Address address;
    std::vector<Json> answers;
    std::string failure;   // why the connection ended, if it has
    bool refused = false;  // nothing listens there
    std::optional<Channel> channel;

    std::string trouble() const { return failure.empty() ? "it does not answer" : failure; }
  };

  Survey(engine::Poller& poller, const Key& key, const std::vector<Address>& addresses);

  void ask(std::string_view type, const Json& question = Json::object());
  // Runs the poller until all have answered or failed, `enough` have answered, or time is up.
  void wait(Time limit, std::size_t enough = SIZE_MAX);

  // Runs the poller until those that answered have closed their connections, or time is up.
  void wait_for_hangups(Time limit);

  std::size_t answered() const;  // every question so far
  // Nobody has answered, and most ports are closed. A stopped engine's port still accepts
  // connections, so a suspended job is not taken for an ended one.
  bool job_is_gone() const;
  // In the order of the addresses.
  const std::list<Respondent>& respondents() const { return respondents_; }

 private:
  void run_until(Time limit, const std::function<bool()>& done);

  engine::Poller& poller_;
  std::list<Respondent> respondents_;
  std::size_t questions_ = 0;
};

}  // namespace tidelock::launch
