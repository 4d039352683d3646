#include "launch/tool/contact.hpp"

#include <algorithm>

#include "base/format.hpp"
#include "launch/plan/key.hpp"
#include "launch/system/network.hpp"

namespace tidelock::launch {
namespace {

// The description is as large as the job, so only a few machines are asked at a time.
constexpr std::size_t kAskedAtOnce = 16;
constexpr std::chrono::days kKeepNotesFor{30};

// A launcher that was lost leaves its note behind, however the job then ends.
bool has_ended(const JobNote& note) {
  if (note.attended) return false;
  engine::Poller poller;
  Survey survey(poller, note.key, callees_of(note.id, note.hosts));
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

// A machine that has left the job may still answer, with what it knew when it left. Of the others,
// one that is cut off knows least.
std::pair<bool, std::size_t> knowledge_of(const Json& job) {
  const auto is_live = [](const Json& machine) { return machine.at("state") == "live"; };
  const Json& machines = job.at("machines");
  return {is_live(machines.at(job.at("self").get<MachineId>())),
          std::ranges::count_if(machines, is_live)};
}

// Many systems map their own name to a loopback address, which means another host elsewhere.
Json description_from(const Survey::Respondent& respondent) {
  Json job = respondent.answers[0];
  Json& own = job.at("machines").at(job.at("self").get<MachineId>()).at("address");
  const Address called = respondent.callee.address;
  if (own.get<Address>().ip.is_loopback() && !called.ip.is_loopback()) own = called;
  return job;
}

// In an old job, hundreds of the first machines may have fallen silent for good.
std::vector<Callee> from_both_ends(const std::vector<Callee>& callees) {
  if (callees.size() <= kAskedAtOnce) return callees;
  std::vector<Callee> mixed;
  for (std::size_t i = 0; i < callees.size(); ++i)
    mixed.push_back(callees[i % 2 == 0 ? i / 2 : callees.size() - 1 - i / 2]);
  return mixed;
}

Contact ask(const Key& key, const std::vector<Callee>& callees, const std::string& first_name) {
  std::string trouble;
  std::optional<Json> from_leaver;
  for (std::size_t first = 0; first < callees.size(); first += kAskedAtOnce) {
    const std::size_t end = std::min(first + kAskedAtOnce, callees.size());
    engine::Poller poller;
    Survey survey(poller, key, {callees.begin() + first, callees.begin() + end});
    survey.ask("job");
    end < callees.size() ? survey.wait(kAnswerWithin, 1)
                         : survey.wait_through_queues(kAnswerWithin, 1);
    survey.wait(100ms);
    const Survey::Respondent* best = nullptr;
    for (const Survey::Respondent& respondent : survey.respondents()) {
      if (respondent.answers.empty()) continue;
      if (best == nullptr || knowledge_of(respondent.answers[0]) > knowledge_of(best->answers[0])) {
        best = &respondent;
      }
    }
    if (best != nullptr) {
      Json job = description_from(*best);
      if (knowledge_of(job).first) return {key, std::move(job)};
      if (!from_leaver) from_leaver = std::move(job);
    }
    if (first == 0) trouble = survey.respondents().front().trouble();
  }
  if (from_leaver) return {key, std::move(*from_leaver)};
  throw UserError(formatted("cannot ask {} at {}{}: {}", first_name, to_string(callees[0].address),
                            callees.size() > 1 ? ", or any other machine" : "", trouble),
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

std::vector<Callee> Contact::callees(const std::vector<MachineId>& machines) const {
  std::vector<Callee> all;
  all.reserve(machines.size());
  for (const MachineId id : machines) {
    all.push_back({job.at("machines").at(id).at("address"), job.at("job"), id});
  }
  return all;
}

std::vector<JobNote> running_jobs() {
  std::vector<JobNote> notes = list_job_notes();
  std::erase_if(notes, [](const JobNote& note) {
    if (!has_ended(note)) return false;
    // A firewall may be what refused the calls, and the note may hold this host's only key.
    std::error_code gone;
    const auto written = std::filesystem::last_write_time(note.path, gone);
    if (!gone && decltype(written)::clock::now() - written > kKeepNotesFor)
      std::filesystem::remove(note.path, gone);
    return true;
  });
  return notes;
}

Contact contact_job(const Choice& choice) {
  if (!choice.key_file.empty()) {
    const std::string name = choice.host.empty() ? "localhost" : choice.host;
    return ask(read_key_file(choice.key_file), {{.address = {resolve(name), choice.port}}}, name);
  }
  const JobNote note = choose_job(choice.job);
  const std::vector<Callee> callees = callees_of(note.id, note.hosts);
  if (choice.host.empty()) return ask(note.key, from_both_ends(callees), note.hosts[0].name);
  // A host that has joined again keeps its name.
  const auto host = std::ranges::find(note.hosts.rbegin(), note.hosts.rend(),
                                      plain_host(choice.host), &Host::name);
  if (host == note.hosts.rend()) {
    throw UserError(formatted("job {} has no machine {}", note.id, choice.host));
  }
  return ask(note.key, {callees[note.hosts.rend() - host - 1]}, host->name);
}

std::map<Rank, MachineId> machines_by_rank(const Json& job) {
  std::map<Rank, MachineId> found;
  const auto add = [&](const Json& part) {
    Rank rank = part.value("first_rank", Rank{0});
    for (const MachineId machine : part.at("machine_of")) found[rank++] = machine;
  };
  add(job);
  for (const Json& attempt : job.value("attempts", Json::array())) add(attempt);
  return found;
}

}  // namespace tidelock::launch
