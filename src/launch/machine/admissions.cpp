// The desk's part in adding a machine. It passes the tool's request on to the launcher, and has the
// job admit a new host's agent.
#include <sodium.h>

#include "base/format.hpp"
#include "launch/machine/admin_desk.hpp"

namespace tidelock::launch {

Json AdminDesk::add(const Json& request) {
  if (const auto result = additions_.extract(request.at("token").get<std::uint64_t>()))
    return result.mapped();
  agent_.send("add", request);
  return {{"pending", true}};
}

void AdminDesk::ask_to_admit(Visitor& visitor, const Json& request) {
  const Host host = request.at("host");
  request.at("old_selves").get_to(visitor.old_selves);
  randombytes_buf(&visitor.admission, sizeof visitor.admission);
  if (host.slots > kMostSlots) {
    return admission_refused(visitor.admission,
                             formatted("a machine has at most {} slots", kMostSlots));
  }
  visitor.is_newcomer = true;
  admissions_.insert(visitor.admission);
  bool was_draining = false;
  for (MachineId id = 0; id < plan_.hosts.size(); ++id) {
    if (plan_.hosts[id].name == host.name) was_draining = engine_.health(id).draining;
  }
  engine_.admit(visitor.admission, host.entry(), was_draining && request.at("rejoins"));
}

void AdminDesk::admission_refused(std::uint64_t token, const std::string& why) {
  const auto visitor = std::ranges::find(visitors_, token, &Visitor::admission);
  if (visitor == visitors_.end()) return;
  visitor->admission = 0;
  visitor->channel.value().send("admit", {{"error", why}});
}

void AdminDesk::machine_added(MachineId machine, std::uint64_t token) {
  tell_waiters({{"added", Json::array({plan_.hosts.back()})}});
  if (admissions_.erase(token) == 0) return;
  const auto visitor = std::ranges::find(visitors_, token, &Visitor::admission);
  if (visitor == visitors_.end() || !visitor->channel.value().is_open())
    return engine_.disown(machine);
  for (const MachineId old : visitor->old_selves) engine_.note_replaced(old);
  const std::optional<protocol::Welcome> welcome = engine_.welcome(machine);
  if (!welcome) return admission_refused(token, "it is no longer in the job");
  Strings parts;
  for (const auto& part : welcome->parts)
    parts.emplace_back(reinterpret_cast<const char*>(part.data()), part.size());
  visitor->channel.value().send("admit", {{"added", plan_.added_hosts()},
                                          {"seconds", seconds_run()},
                                          {"run", engine_.run_name()},
                                          {"from", welcome->from},
                                          {"parts", parts}});
}

}  // namespace tidelock::launch
