#include "launch/watch/records.hpp"

namespace tidelock::launch {
namespace {

Json stamped(std::string_view event, const std::string& subject, const std::string& observer) {
  return {{"time", rounded_seconds(std::chrono::system_clock::now().time_since_epoch())},
          {"event", event},
          {"host", subject},
          {"seen_by", observer}};
}

Json job_record(const Plan& plan, std::string_view event) {
  const std::string writer = plan.self ? plan.hosts[*plan.self].name : host_name();
  return stamped(event, writer, writer);
}

}  // namespace

double rounded_seconds(Time time) {
  return static_cast<double>(std::chrono::round<std::chrono::milliseconds>(time).count()) / 1000;
}

Json new_record(const Plan& plan, std::string_view event, MachineId subject, MachineId observer) {
  return stamped(event, plan.hosts[subject].name, plan.hosts[observer].name);
}

Json record_of_start(const Plan& plan) {
  Strings command;
  for (const Program& program : plan.programs) {
    if (!command.empty()) command.emplace_back(":");
    command.insert(command.end(), program.command.begin(), program.command.end());
  }
  Strings machines;
  for (const Host& host : plan.hosts) machines.push_back(host.name);
  Json record = job_record(plan, "job_started");
  record.update({{"command", command}, {"size", plan.machine_of.size()}, {"machines", machines}});
  if (plan.is_ensemble()) record["folder"] = plan.ensemble.state_dir;
  if (!plan.scheduler_job.empty()) record["scheduler_job"] = plan.scheduler_job;
  return record;
}

Json record_of_end(const Plan& plan, const Json& outcome) {
  Json record = job_record(plan, "job_ended");
  record.update({{"status", outcome.at("status")},
                 {"cause", outcome.at("reason")},
                 {"majority", outcome.value("majority", false)}});
  return record;
}

}  // namespace tidelock::launch
