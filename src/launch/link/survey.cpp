#include "launch/link/survey.hpp"

#include <algorithm>

#include "base/clock.hpp"
#include "launch/system/files.hpp"
#include "launch/system/network.hpp"
#include "protocol/timing.hpp"

namespace tidelock::launch {

std::vector<Callee> callees_of(const std::string& job, const std::vector<Host>& hosts) {
  std::vector<Callee> callees;
  callees.reserve(hosts.size());
  for (MachineId id = 0; id < hosts.size(); ++id) {
    callees.push_back({hosts[id].address, job, hosts[id].is_added() ? hosts[id].added_as : id});
  }
  return callees;
}

Survey::Survey(engine::Poller& poller, const Key& key, const std::vector<Callee>& callees)
    : poller_(poller) {
  require_descriptors(callees.size(), "the machines to ask");
  for (const Callee& callee : callees) {
    Respondent& respondent = respondents_.emplace_back();
    respondent.callee = callee;
    const auto lost = [&respondent](const std::string& why, int error) {
      respondent.failure = why;
      respondent.error = error;
    };
    const auto answered = [&respondent, lost](const std::string& type, const Json& answer) {
      if (type != "misdirected") return respondent.answers.push_back(answer);
      lost(answer.at("why"), answer.at("same_job") ? EHOSTUNREACH : ECONNREFUSED);
      respondent.channel->close();
    };
    try {
      respondent.channel.emplace(poller, start_connecting(callee.address),
                                 Channel::Handlers{answered, lost},
                                 Cipher(key, Cipher::Side::kCaller));
    } catch (const std::system_error& error) {
      lost(error.code().message(), error.code().value());
    }
  }
}

void Survey::ask(std::string_view type, const Json& question) {
  ++questions_;
  for (Respondent& respondent : respondents_) {
    Json addressed = question;
    if (!respondent.callee.job.empty()) addressed["for_job"] = respondent.callee.job;
    if (respondent.callee.machine) addressed["for_machine"] = *respondent.callee.machine;
    if (respondent.channel) respondent.channel->send(type, std::move(addressed));
  }
}

void Survey::run_until(Time limit, const std::function<bool()>& done) {
  const Time deadline = read_clock() + limit;
  for (Time now = read_clock(); now < deadline && !done(); now = read_clock()) {
    if (poller_.wait(deadline - now)) poller_.dispatch();
  }
}

bool Survey::complete() const {
  return std::ranges::none_of(respondents_, [this](const Respondent& respondent) {
    return respondent.answers.size() < questions_ && respondent.failure.empty();
  });
}

void Survey::wait(Time limit, std::size_t enough) {
  run_until(limit, [&] { return answered() >= enough || complete(); });
}

// A stopped engine's kernel takes the greeting at once, so such a one gets no more than `limit`.
void Survey::wait_through_queues(Time limit, std::size_t enough) {
  constexpr Time kLongestExchange = 20s;
  constexpr Time kLookEvery = 100ms;
  const Time began = read_clock();
  const auto is_under_way = [&](const Respondent& each) {
    if (!each.failure.empty() || !each.channel) return false;
    const Time waited = read_clock() - began;
    if (each.channel->is_connecting()) return waited + limit < timing::kHandshakeLimit;
    return waited < kLongestExchange && (each.channel->trusted() || each.channel->is_sending());
  };
  Time deadline = began + limit;
  for (Time now = began; now < deadline && answered() < enough && !complete(); now = read_clock()) {
    wait(std::min(deadline - now, kLookEvery), enough);
    if (answered() == 0 && std::ranges::any_of(respondents_, is_under_way))
      deadline = read_clock() + limit;
  }
}

void Survey::wait_for_hangups(Time limit) {
  const auto connected = [](const Respondent& respondent) {
    return !respondent.answers.empty() && respondent.failure.empty();
  };
  run_until(limit, [&] { return std::ranges::none_of(respondents_, connected); });
}

std::size_t Survey::answered() const {
  return std::ranges::count_if(respondents_, [this](const Respondent& respondent) {
    return respondent.answers.size() >= questions_;
  });
}

bool Survey::job_is_gone() const {
  const std::size_t closed = std::ranges::count_if(respondents_, &Respondent::refused);
  return answered() == 0 && 2 * closed > respondents_.size();
}

}  // namespace tidelock::launch
