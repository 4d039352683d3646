// All that the user is shown of a job: ranks' output, events as lines and as records, and its end.
#pragma once

#include <map>

#include "launch/link/json.hpp"
#include "launch/watch/event_log.hpp"

namespace tidelock::launch {

class Transcript {
 public:
  // `events_file` may be empty.
  Transcript(const Plan& plan, Fd events_file, Spool* spool = nullptr);
  ~Transcript() { flush(); }

  // Takes an agent's "output" or "events" message.
  void show(const std::string& type, const Json& message);
  // Once every host has its port.
  void record_start();
  void show_outcome(const Json& outcome);
  void tick(Time now);
  void flush();
  void close_events() { events_.reset(); }

  Console& console() { return console_; }

 private:
  void add_record(const Json& record);
  void write(Json record);

  const Plan& plan_;
  std::string job_id_;
  Console console_;
  std::optional<EventLog> events_;
  std::vector<Json> untold_;
  Time tell_at_{};
  std::map<MachineId, std::string> machine_events_;  // the latest for each host
};

}  // namespace tidelock::launch
