#include "launch/system/reachability.hpp"

#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <map>

#include "engine/poller.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kCallEvery = 1s;

// The handshake's last packet is held back, and the close is a reset. So the server's kernel
// answers, but the server gets no empty connection to complain of in its log.
Fd start_half_call(const Address& address) {
  Fd call(socket(address.ip.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  checked(call.get(), "socket");
  const int no = 0;
  const linger reset{.l_onoff = 1};
  setsockopt(call.get(), IPPROTO_TCP, TCP_QUICKACK, &no, sizeof no);
  setsockopt(call.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  call_with(connect, call.get(), address);
  return call;
}

}  // namespace

std::vector<std::size_t> find_silent(const std::vector<Address>& addresses, Time patience) {
  engine::Poller poller;
  std::map<std::size_t, Fd> calls;  // to those that have taken none
  for (std::size_t i = 0; i < addresses.size(); ++i) calls[i];
  for (auto rounds = patience / kCallEvery; rounds > 0; --rounds) {
    for (auto& [index, call] : calls) {
      if (call) continue;
      call = start_half_call(addresses[index]);
      poller.watch(call.get(), EPOLLOUT, [&, i = index](std::uint32_t events) {
        poller.forget(calls[i].get());
        calls[i].reset();
        if (events == EPOLLOUT) calls.erase(i);
      });
    }
    const Time next = read_clock() + kCallEvery;
    for (Time now = read_clock(); !calls.empty() && now < next; now = read_clock()) {
      if (poller.wait(next - now)) poller.dispatch();
    }
  }
  std::vector<std::size_t> silent;
  silent.reserve(calls.size());
  for (const auto& [index, call] : calls) silent.push_back(index);
  return silent;
}

}  // namespace tidelock::launch
