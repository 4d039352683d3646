#include "launch/link/survey.hpp"

#include "base/clock.hpp"
#include "launch/system/network.hpp"

namespace tidelock::launch {

Survey::Survey(engine::Poller& poller, const Key& key, const std::vector<Address>& addresses)
    : poller_(poller) {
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

void Survey::wait(Time limit, std::size_t enough) {
  const Time deadline = read_clock() + limit;
  for (Time now = read_clock(); now < deadline; now = read_clock()) {
    std::size_t answered = 0;
    std::size_t pending = 0;
    for (const Respondent& respondent : respondents_) {
      if (respondent.answers.size() >= questions_) {
        ++answered;
      } else if (respondent.failure.empty()) {
        ++pending;
      }
    }
    if (pending == 0 || answered >= enough) return;
    if (poller_.wait(deadline - now)) poller_.dispatch();
  }
}

}  // namespace tidelock::launch
