#include "launch/front/agents.hpp"

#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "base/clock.hpp"
#include "launch/agent/agent.hpp"
#include "launch/system/files.hpp"
#include "launch/system/network.hpp"
#include "launch/system/process.hpp"

namespace tidelock::launch {

Agents::Agents(Plan& plan, engine::Poller& poller, const RunningClock& clock, Handlers handlers)
    : plan_(plan), poller_(poller), clock_(clock), handlers_(std::move(handlers)) {
  const std::size_t count = plan.self ? 1 : plan.hosts.size();
  require_descriptors(count + std::min(count, plan.remote.fanout), "the job's machines");
  for (MachineId id = 0; id < plan.hosts.size(); ++id) {
    if (plan.self && id != *plan.self) continue;
    Entry& agent = entries_[id];
    agent.machine = id;
    if (plan.hosts[id].local) fork_agent(agent);
  }
  if (local_agents_.size() == entries_.size()) return;
  listener_ = listen_on(plan.remote.launcher);
  plan.remote.launcher = local_address(listener_);
  poller.watch(listener_.get(), EPOLLIN, [this](std::uint32_t) { accept_caller(); });
  starter_.emplace(plan, std::nullopt, poller, handlers_.start_failed);
}

void Agents::fork_agent(Entry& agent) {
  std::pair<Fd, Fd> ends = socket_pair();
  local_agents_.insert(fork_group({ends.second.get()}, [&] {
    return run_agent(plan_, agent.machine, std::move(ends.second));
  }));
  agent.channel = std::make_unique<Channel>(
      poller_, std::move(ends.first),
      Channel::Handlers{[this, &agent](const auto& type, const auto& message) {
                          on_message(agent, type, message);
                        },
                        [this, &agent](const std::string&, int) { handlers_.lost(agent); }});
}

void Agents::accept_caller() {
  Fd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket) return;
  // The oldest stranger makes room, so that idle connections cannot use up the descriptors.
  if (callers_.size() > entries_.size() + 64) {
    callers_.erase(std::ranges::find(callers_, nullptr, &Caller::agent));
  }
  Caller& caller = callers_.emplace_back();
  const auto heard = [this, &caller](const auto& type, const auto& message) {
    on_caller_message(caller, type, message);
  };
  const auto lost = [this, &caller](const std::string&, int) {
    if (caller.agent != nullptr) handlers_.lost(*caller.agent);
  };
  caller.channel =
      std::make_unique<Channel>(poller_, std::move(socket), Channel::Handlers{heard, lost},
                                Cipher(plan_.key, Cipher::Side::kAnswerer));
}

void Agents::on_caller_message(Caller& caller, const std::string& type, const Json& message) {
  if (caller.agent == nullptr) {
    Entry& agent = entries_.at(message.at("machine"));
    if (agent.channel) return caller.channel->close();
    agent.channel = std::move(caller.channel);
    caller.agent = &agent;
  }
  on_message(*caller.agent, type, message);
}

void Agents::on_message(Entry& agent, const std::string& type, const Json& message) {
  agent.last_heard = clock_.running();
  handlers_.message(agent, type, message);
}

void Agents::send(Entry& agent, std::string_view type, Json message) {
  if (agent.channel) agent.channel->send(type, std::move(message));
}

void Agents::broadcast(std::string_view type, const Json& message) {
  for (auto& [id, agent] : entries_) send(agent, type, message);
}

// A local agent is only ever slow, since this host's kernel would report its end.
bool Agents::silent(const Entry& agent) const {
  if (plan_.hosts[agent.machine].local) return false;
  return !agent.channel || !agent.channel->is_open() ||
         clock_.running() - agent.last_heard > kSilentAfter;
}

void Agents::stop_listening() {
  if (listener_) poller_.forget(listener_.get());
  listener_.reset();
}

void Agents::wake_agents() const {
  for (const pid_t agent : local_agents_) kill(agent, SIGCONT);
}

void Agents::tick(bool has_room) {
  const bool due = clock_.running() >= next_beat_;
  if (due) next_beat_ = clock_.running() + kBeatInterval;
  for (auto& [id, agent] : entries_) {
    const bool news = has_room && agent.acknowledged < agent.shown;
    if (news) agent.acknowledged = agent.shown;
    if (news || (due && agent.channel && agent.channel->unsent_bytes() == 0)) {
      send(agent, "beat", {{"shown", agent.acknowledged}});
    }
  }
}

void Agents::reap() {
  reap_children([this](pid_t pid, int wait_status) {
    if (WIFEXITED(wait_status) || WIFSIGNALED(wait_status)) local_agents_.erase(pid);
    if (starter_) starter_->child_changed(pid, wait_status);
  });
}

void Agents::wait_for_children(Time limit) {
  const Time deadline = read_clock() + limit;
  while ((!local_agents_.empty() || (starter_ && starter_->any_running())) &&
         read_clock() < deadline) {
    if (poller_.wait(100ms)) poller_.dispatch();
  }
}

void Agents::dismiss(bool by_force) {
  stop_listening();
  wait_for_children(1s);
  if (!by_force) return;
  if (starter_) starter_->terminate();
  wait_for_children(1s);
  kill_descendants();
}

}  // namespace tidelock::launch
