#include "launch/watch/transcript.hpp"

#include "base/clock.hpp"
#include "launch/watch/narrator.hpp"
#include "launch/watch/records.hpp"

namespace tidelock::launch {
namespace {

// Events this close together are summarised in one line.
constexpr Time kGatherFor = 250ms;

}  // namespace

Transcript::Transcript(const Plan& plan, Fd events_file, Spool* spool)
    : plan_(plan), console_(plan.output.label, spool) {
  if (events_file) events_.emplace(std::move(events_file), plan.output.events_file, console_);
}

void Transcript::show(const std::string& type, const Json& message) {
  if (type == "output") {
    console_.rank_output(message.at("rank"), message.at("stream"),
                         message.at("text").get_ref<const std::string&>());
    return;
  }
  for (const Json& record : message.at("records")) add_record(record);
}

void Transcript::add_record(const Json& record) {
  const std::string event = record.at("event");
  if (event == "progress") return console_.show_progress(record.at("text"));
  if (event.starts_with("machine_")) {
    // A machine that takes over the telling repeats what its predecessor may not have told.
    std::string& latest = machine_events_[record.at("machine")];
    if (latest == event || latest == "machine_crashed" || latest == "machine_expelled" ||
        latest == "machine_retired")
      return;
    latest = event;
  }
  write(record);
  if (event == "save" || event == "window_placed") return;
  // Figures, for a report.
  if (event == "restarted" || event == "time_spent" || event == "crews_ended") return;
  if (event == "rank_aborted") return;  // the abort that counts is told with the outcome
  const bool is_team_news = event == "team_started" ? record.at("attempt") != 1
                            : event == "team_ended"
                                ? record.at("cause") != "done" && record.at("cause") != "program"
                                : true;
  if (!is_team_news) return;
  if (record.contains("text")) {
    flush();
    return console_.say(record.at("text").get<std::string>());
  }
  if (untold_.empty()) tell_at_ = read_clock() + kGatherFor;
  untold_.push_back(record);
}

void Transcript::write(Json record) {
  if (!events_) return;
  if (job_id_.empty()) job_id_ = plan_.job_id();
  record["job"] = job_id_;
  events_->append(to_text(record) + "\n");
}

void Transcript::record_start() { write(record_of_start(plan_)); }

void Transcript::tick(Time now) {
  if (now >= tell_at_) flush();
  if (events_) events_->check();
}

void Transcript::flush() {
  for (const std::string& line : narrate(std::exchange(untold_, {}))) console_.say(line);
}

void Transcript::show_outcome(const Json& outcome) {
  console_.show_progress("");
  flush();
  write(record_of_end(plan_, outcome));
  if (outcome.contains("lost_machines")) {
    for (const std::string& line : narrate_losses(plan_, outcome)) console_.say(line);
  }
  if (const std::string reason = outcome.at("reason"); !reason.empty()) console_.say(reason);
  if (outcome.contains("summary")) console_.say(outcome.at("summary").get<std::string>());
}

}  // namespace tidelock::launch
