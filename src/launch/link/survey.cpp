#include "launch/link/survey.hpp"

#include <algorithm>

#include "base/clock.hpp"
#include "launch/system/files.hpp"
#include "launch/system/network.hpp"

namespace tidelock::launch {

Survey::Survey(engine::Poller& poller, const Key& key, const std::vector<Address>& addresses)
    : poller_(poller) {
  require_descriptors(addresses.size(), "the machines to ask");
  for (const Address& address : addresses) {
    Respondent& respondent = respondents_.emplace_back();
    respondent.address = address;
    const auto answered = [&respondent](const std::string&, const Json& answer) {
      respondent.answers.push_back(answer);
    };
    const auto lost = [&respondent](const std::string& why, int error) {
      respondent.failure = why;
      respondent.refused = error == ECONNREFUSED;
    };
    try {
      respondent.channel.emplace(poller, start_connecting(address),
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
    if (respondent.channel) respondent.channel->send(type, question);
  }
}

void Survey::run_until(Time limit, const std::function<bool()>& done) {
  const Time deadline = read_clock() + limit;
  for (Time now = read_clock(); now < deadline && !done(); now = read_clock()) {
    if (poller_.wait(deadline - now)) poller_.dispatch();
  }
}

void Survey::wait(Time limit, std::size_t enough) {
  const auto pending = [this](const Respondent& respondent) {
    return respondent.answers.size() < questions_ && respondent.failure.empty();
  };
  run_until(limit,
            [&] { return answered() >= enough || std::ranges::none_of(respondents_, pending); });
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
  const std::size_t closed = std::ranges::count(respondents_, true, &Respondent::refused);
  return answered() == 0 && 2 * closed > respondents_.size();
}

}  // namespace tidelock::launch
