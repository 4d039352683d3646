#include "launch/front/roster.hpp"

#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "base/clock.hpp"
#include "launch/agent/agent.hpp"
#include "launch/system/network.hpp"
#include "launch/system/process.hpp"

namespace tidelock::launch {

Roster::Roster(Plan& plan, engine::Poller& poller, const RunningClock& clock, Handlers handlers)
    : plan_(plan), poller_(poller), clock_(clock), handlers_(std::move(handlers)) {
  for (MachineId id = 0; id < plan.hosts.size(); ++id) {
    if (plan.self && id != *plan.self) continue;
    Member& member = members_[id];
    member.machine = id;
    if (plan.hosts[id].local) fork_agent(member);
  }
  if (local_agents_.size() == members_.size()) return;
  listener_ = listen_on(plan.remote.launcher);
  plan.remote.launcher = local_address(listener_);
  poller.watch(listener_.get(), EPOLLIN, [this](std::uint32_t) { accept_caller(); });
  starter_.emplace(plan, std::nullopt, poller, handlers_.start_failed);
}

void Roster::fork_agent(Member& member) {
  std::pair<Fd, Fd> ends = socket_pair();
  local_agents_.insert(fork_group({ends.second.get()}, [&] {
    return run_agent(plan_, member.machine, std::move(ends.second));
  }));
  member.channel = std::make_unique<Channel>(
      poller_, std::move(ends.first),
      Channel::Handlers{[this, &member](const auto& type, const auto& message) {
                          on_message(member, type, message);
                        },
                        [this, &member](const std::string&, int) { handlers_.lost(member); }});
}

void Roster::accept_caller() {
  Fd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket) return;
  // The oldest stranger makes room, so that idle connections cannot use up the descriptors.
  if (callers_.size() > members_.size() + 64) {
    callers_.erase(std::ranges::find(callers_, nullptr, &Caller::member));
  }
  Caller& caller = callers_.emplace_back();
  const auto heard = [this, &caller](const auto& type, const auto& message) {
    on_caller_message(caller, type, message);
  };
  const auto lost = [this, &caller](const std::string&, int) {
    if (caller.member != nullptr) handlers_.lost(*caller.member);
  };
  caller.channel =
      std::make_unique<Channel>(poller_, std::move(socket), Channel::Handlers{heard, lost},
                                Cipher(plan_.key, Cipher::Side::kAnswerer));
}

void Roster::on_caller_message(Caller& caller, const std::string& type, const Json& message) {
  if (caller.member == nullptr) {
    Member& member = members_.at(message.at("machine"));
    if (member.channel) return caller.channel->close();
    member.channel = std::move(caller.channel);
    caller.member = &member;
  }
  on_message(*caller.member, type, message);
}

void Roster::on_message(Member& member, const std::string& type, const Json& message) {
  member.last_heard = clock_.now();
  handlers_.message(member, type, message);
}

void Roster::send(Member& member, std::string_view type, Json message) {
  if (member.channel) member.channel->send(type, std::move(message));
}

void Roster::broadcast(std::string_view type, const Json& message) {
  for (auto& [id, member] : members_) send(member, type, message);
}

// A local agent is only ever slow, since this host's kernel would report its end.
bool Roster::silent(const Member& member) const {
  if (plan_.hosts[member.machine].local) return false;
  return !member.channel || !member.channel->is_open() ||
         clock_.now() - member.last_heard > kSilentAfter;
}

void Roster::stop_listening() {
  if (listener_) poller_.forget(listener_.get());
  listener_.reset();
}

void Roster::wake_agents() const {
  for (const pid_t agent : local_agents_) kill(agent, SIGCONT);
}

void Roster::tick(bool has_room) {
  const bool due = clock_.now() >= next_beat_;
  if (due) next_beat_ = clock_.now() + kBeatInterval;
  for (auto& [id, member] : members_) {
    const bool news = has_room && member.acknowledged < member.shown;
    if (news) member.acknowledged = member.shown;
    if (news || (due && member.channel && member.channel->unsent_bytes() == 0)) {
      send(member, "beat", {{"shown", member.acknowledged}});
    }
  }
}

void Roster::reap() {
  reap_children([this](pid_t pid, int wait_status) {
    if (WIFEXITED(wait_status) || WIFSIGNALED(wait_status)) local_agents_.erase(pid);
    if (starter_) starter_->child_changed(pid, wait_status);
  });
}

void Roster::wait_for_children(Time limit) {
  const Time deadline = read_clock() + limit;
  while ((!local_agents_.empty() || (starter_ && starter_->any_running())) &&
         read_clock() < deadline) {
    if (poller_.wait(100ms)) poller_.dispatch();
  }
}

void Roster::dismiss(bool by_force) {
  stop_listening();
  wait_for_children(1s);
  if (!by_force) return;
  if (starter_) starter_->terminate();
  wait_for_children(1s);
  kill_descendants();
}

}  // namespace tidelock::launch
