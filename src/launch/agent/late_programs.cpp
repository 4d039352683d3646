#include "launch/agent/late_programs.hpp"

#include <sys/epoll.h>

#include "base/format.hpp"
#include "base/local_socket.hpp"

namespace tidelock::launch {

LatePrograms::LatePrograms(std::vector<RankSpec>& ranks, engine::Poller& poller)
    : listener_(listen_locally(SOCK_NONBLOCK)) {
  const std::string setting = formatted("{}={}", kLateProgramsVariable, local_name_of(listener_));
  for (RankSpec& spec : ranks) spec.settings.push_back(setting);
  poller.watch(listener_.get(), EPOLLIN, [this](std::uint32_t) { any(); });
}

bool LatePrograms::any() {
  while (const Fd caller{accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)})
    any_ = any_ || own_process_behind(caller.get());
  return any_;
}

}  // namespace tidelock::launch
