#include "launch/tool/contact.hpp"

#include <algorithm>

#include "base/format.hpp"
#include "launch/link/survey.hpp"
#include "launch/plan/key.hpp"
#include "launch/system/network.hpp"

namespace tidelock::launch {
namespace {

// The description is as large as the job, so only a few machines are asked at a time.
constexpr std::size_t kAskedAtOnce = 16;

std::vector<Address> addresses_of(const std::vector<Host>& hosts) {
  std::vector<Address> addresses;
  addresses.reserve(hosts.size());
  for (const Host& host : hosts) addresses.push_back(host.address);
  return addresses;
}

// A launcher that was lost leaves its note behind, however the job then ends.
bool has_ended(const JobNote& note) {
  if (note.attended) return false;
  engine::Poller poller;
  Survey survey(poller, note.key, addresses_of(note.hosts));
  survey.ask("machine");
  survey.wait(kAnswerWithin, 1);
  return survey.job_is_gone();
}

JobNote choose_job(const std::string& id) {
  std::vector<JobNote> notes = running_jobs();
  if (!id.empty()) std::erase_if(notes, [&](const JobNote& note) { return note.id != id; });
  if (notes.size() == 1) return notes[0];
  if (!notes.empty())
    throw UserError("several jobs are running; pick one from `tidelock jobs` with --job");
  throw UserError(formatted("this host knows of no job{}{} of yours; name one of its machines with "
                            "--host and --key-file",
                            id.empty() ? "" : " ", id),
                  1);
}

std::size_t count_live(const Json& job) {
  return std::ranges::count_if(job.at("machines"),
                               [](const Json& machine) { return machine.at("state") == "live"; });
}

Contact ask(const Key& key, const std::vector<Host>& hosts) {
  std::string trouble;
  for (std::size_t first = 0; first < hosts.size(); first += kAskedAtOnce) {
    const std::size_t end = std::min(first + kAskedAtOnce, hosts.size());
    engine::Poller poller;
    Survey survey(poller, key, addresses_of({hosts.begin() + first, hosts.begin() + end}));
    survey.ask("job");
    survey.wait(kAnswerWithin, 1);
    survey.wait(100ms);
    // A machine that is cut off knows least.
    const Json* best = nullptr;
    for (const Survey::Respondent& respondent : survey.respondents()) {
      if (respondent.answers.empty()) continue;
      if (best == nullptr || count_live(respondent.answers[0]) > count_live(*best)) {
        best = respondent.answers.data();
      }
    }
    if (best != nullptr) return {key, *best};
    if (first == 0) trouble = survey.respondents().front().trouble();
  }
  throw UserError(formatted("cannot ask {} at {}{}: {}", hosts[0].name, to_string(hosts[0].address),
                            hosts.size() > 1 ? ", or any other machine" : "", trouble),
                  1);
}

}  // namespace

std::vector<MachineId> Contact::machines_in(const Strings& states) const {
  std::vector<MachineId> found;
  for (MachineId id = 0; id < job.at("machines").size(); ++id) {
    const std::string state = job.at("machines")[id].at("state");
    if (std::ranges::find(states, state) != states.end()) found.push_back(id);
  }
  return found;
}

std::vector<Address> Contact::addresses(const std::vector<MachineId>& machines) const {
  std::vector<Address> all;
  all.reserve(machines.size());
  for (const MachineId id : machines) all.push_back(job.at("machines").at(id).at("address"));
  return all;
}

std::vector<JobNote> running_jobs() {
  std::vector<JobNote> notes = list_job_notes();
  std::erase_if(notes, [](const JobNote& note) {
    return has_ended(note) && std::filesystem::remove(note.path);
  });
  return notes;
}

Contact contact_job(const Choice& choice) {
  if (!choice.key_file.empty()) {
    const std::string name = choice.host.empty() ? "localhost" : choice.host;
    return ask(read_key_file(choice.key_file),
               {{.name = name, .address = {resolve(name), choice.port}}});
  }
  JobNote note = choose_job(choice.job);
  if (!choice.host.empty()) {
    std::erase_if(note.hosts, [&](const Host& host) { return host.name != choice.host; });
    if (note.hosts.empty()) {
      throw UserError(formatted("job {} has no machine {}", note.id, choice.host));
    }
  }
  return ask(note.key, note.hosts);
}

}  // namespace tidelock::launch
