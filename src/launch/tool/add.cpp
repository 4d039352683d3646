#include "launch/tool/add.hpp"

#include <sodium.h>

#include <thread>

#include "base/format.hpp"
#include "launch/front/join_plan.hpp"
#include "launch/front/lone_addition.hpp"
#include "launch/watch/words.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kAskEvery = 20ms;

// Nothing if the machine stops answering first.
std::optional<Json> await_result(const Contact& contact, const Json& request) {
  engine::Poller poller;
  Survey survey(poller, contact.key, contact.callees({contact.job.at("self").get<MachineId>()}));
  for (;; std::this_thread::sleep_for(kAskEvery)) {
    survey.ask("add", request);
    const bool is_first = survey.respondents().front().answers.empty();
    is_first ? survey.wait_through_queues(kAnswerWithin) : survey.wait(kAnswerWithin);
    if (survey.answered() == 0) return std::nullopt;
    const Json& answer = survey.respondents().front().answers.back();
    if (!answer.contains("pending")) return std::optional<Json>(std::in_place, answer);
  }
}

Plan plan_of(const Contact& contact) {
  const Json& member = contact.job.at("machines").at(contact.job.at("self").get<MachineId>());
  return ask_for_plan(member.at("name"), member.at("address"), contact.key);
}

}  // namespace

// By its token, the launcher knows a request that comes again through another machine.
std::string add_machine(const Choice& choice, const std::string& host) {
  std::uint64_t token = 0;
  randombytes_buf(&token, sizeof token);
  std::optional<Json> result;
  while (!result) result = await_result(contact_job(choice), {{"token", token}, {"host", host}});
  if (result->contains("error")) throw UserError(result->at("error"), result->value("status", 1));
  const Host added = result->contains("no_launcher")
                         ? add_without_launcher(plan_of(contact_job(choice)), host)
                         : result->at("host").get<Host>();
  return formatted("added {} as machine {}, with {}", added.name, added.added_as,
                   counted(added.slots, "slot"));
}

}  // namespace tidelock::launch
