// Network addresses of either IP version, and their form for the socket calls.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "base/fd.hpp"

namespace tidelock {

struct Ip {
  // In network order. An IPv4 address is held as ::ffff:a.b.c.d, and the default is 0.0.0.0.
  std::array<std::uint8_t, 16> bytes{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

  static Ip loopback();  // 127.0.0.1
  static std::optional<Ip> parse(const std::string& text);

  int family() const;  // AF_INET or AF_INET6
  bool is_loopback() const;

  friend bool operator==(const Ip&, const Ip&) = default;
};

struct Address {
  Ip ip;
  std::uint16_t port = 0;

  friend bool operator==(const Address&, const Address&) = default;
};

std::string to_string(const Ip& ip);
std::string to_string(const Address& address);

class SocketAddress {
 public:
  SocketAddress() = default;  // for a call to fill in
  explicit SocketAddress(const Address& address);

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage_); }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage_); }

  socklen_t size = sizeof(sockaddr_storage);

 private:
  sockaddr_storage storage_{};
};

// The default address if `raw` is of neither IP version.
Address address_of(const sockaddr* raw);
// The two ends of a socket. Each is the default address if the socket has no such end.
Address local_address(int socket);
Address peer_address(int socket);
// Calls bind() or connect(), and returns its result.
int call_with(int (*call)(int, const sockaddr*, socklen_t), int socket, const Address& address);
// A UDP socket on a free port, which never waits. It is empty, with errno set, if a call fails.
Fd try_datagram_socket(const Ip& ip);
// Calls sendto() without waiting, and returns its result.
ssize_t send_to(int socket, const void* data, std::size_t size, const Address& address);

}  // namespace tidelock
