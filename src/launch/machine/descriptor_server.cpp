#include "launch/machine/descriptor_server.hpp"

#include <sys/epoll.h>
#include <sys/un.h>

#include <array>

#include "base/descriptor_passing.hpp"
#include "base/file_identity.hpp"

namespace tidelock::launch {

DescriptorServer::DescriptorServer(engine::Engine& engine)
    : engine_(engine),
      listener_(
          checked(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")) {
  const sockaddr unnamed{.sa_family = AF_UNIX};  // the kernel picks an abstract name
  checked(bind(listener_.get(), &unnamed, sizeof unnamed.sa_family), "bind");
  checked(listen(listener_.get(), SOMAXCONN), "listen");
  engine.poller().watch(listener_.get(), EPOLLIN, [this](std::uint32_t) { answer(); });
}

std::string DescriptorServer::setting() const {
  sockaddr_un address{};
  socklen_t size = sizeof address;
  checked(getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&address), &size),
          "getsockname");
  return formatted("{}={}", kDescriptorServerVariable, &address.sun_path[1]);
}

// Every user of the host can call an abstract name.
void DescriptorServer::answer() {
  const Fd caller(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  ucred who{};
  socklen_t size = sizeof who;
  if (getsockopt(caller.get(), SOL_SOCKET, SO_PEERCRED, &who, &size) < 0 || who.uid != geteuid()) {
    return;
  }
  char filler = 0;
  std::array<iovec, 1> parts{{{&filler, 1}}};
  send_descriptors(caller.get(), parts, engine_.rank_descriptors());
}

}  // namespace tidelock::launch
