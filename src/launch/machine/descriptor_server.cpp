#include "launch/machine/descriptor_server.hpp"

#include <sys/epoll.h>

#include <array>

#include "base/descriptor_passing.hpp"
#include "base/file_identity.hpp"
#include "base/local_socket.hpp"

namespace tidelock::launch {

DescriptorServer::DescriptorServer(engine::Engine& engine)
    : engine_(engine), listener_(listen_locally(SOCK_NONBLOCK)) {
  engine.poller().watch(listener_.get(), EPOLLIN, [this](std::uint32_t) { answer(); });
}

std::string DescriptorServer::setting() const {
  return formatted("{}={}", kDescriptorServerVariable, local_name_of(listener_));
}

void DescriptorServer::answer() {
  const Fd caller(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!own_process_behind(caller.get())) return;
  char filler = 0;
  std::array<iovec, 1> parts{{{&filler, 1}}};
  send_descriptors(caller.get(), parts, engine_.rank_descriptors());
}

}  // namespace tidelock::launch
