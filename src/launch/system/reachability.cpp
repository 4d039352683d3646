#include "launch/system/reachability.hpp"

#include <poll.h>

#include <algorithm>
#include <system_error>

#include "launch/system/network.hpp"

namespace tidelock::launch {
namespace {

bool shows_silence(int error) {
  return error == EHOSTUNREACH || error == ENETUNREACH || error == ETIMEDOUT;
}

}  // namespace

std::vector<std::size_t> find_silent(const std::vector<Address>& addresses, Time patience) {
  std::vector<Fd> calls;
  std::vector<pollfd> awaited(addresses.size(), {.fd = -1, .events = POLLOUT});
  std::vector<int> errors(addresses.size(), ETIMEDOUT);
  for (std::size_t i = 0; i < addresses.size(); ++i) {
    try {
      awaited[i].fd = calls.emplace_back(start_connecting(addresses[i])).get();
    } catch (const std::system_error& error) {
      errors[i] = error.code().value();
    }
  }
  const Time deadline = read_clock() + patience;
  const auto is_open = [](const pollfd& call) { return call.fd >= 0; };
  while (std::ranges::any_of(awaited, is_open) && read_clock() < deadline) {
    if (poll(awaited.data(), awaited.size(), 50) <= 0) continue;
    for (std::size_t i = 0; i < awaited.size(); ++i) {
      if (awaited[i].revents == 0) continue;
      socklen_t size = sizeof errors[i];
      getsockopt(std::exchange(awaited[i].fd, -1), SOL_SOCKET, SO_ERROR, &errors[i], &size);
    }
  }
  std::vector<std::size_t> silent;
  for (std::size_t i = 0; i < errors.size(); ++i) {
    if (shows_silence(errors[i])) silent.push_back(i);
  }
  return silent;
}

}  // namespace tidelock::launch
