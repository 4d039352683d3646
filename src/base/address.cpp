#include "base/address.hpp"

#include <arpa/inet.h>

#include <algorithm>
#include <cstring>

#include "base/format.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kV4Start = 12;  // in Ip::bytes

Address end_of(int socket, int (*ask)(int, sockaddr*, socklen_t*)) {
  SocketAddress raw;
  ask(socket, raw.get(), &raw.size);
  return address_of(raw.get());
}

}  // namespace

Ip Ip::loopback() {
  Ip ip;
  ip.bytes[kV4Start] = IN_LOOPBACKNET;
  ip.bytes.back() = 1;
  return ip;
}

std::optional<Ip> Ip::parse(const std::string& text) {
  Ip ip;
  const bool is_valid = inet_pton(AF_INET, text.c_str(), &ip.bytes[kV4Start]) == 1 ||
                        inet_pton(AF_INET6, text.c_str(), ip.bytes.data()) == 1;
  return is_valid ? std::optional(ip) : std::nullopt;
}

int Ip::family() const {
  const Ip v4;
  return std::equal(bytes.begin(), bytes.begin() + kV4Start, v4.bytes.begin()) ? AF_INET : AF_INET6;
}

bool Ip::is_loopback() const {
  if (family() == AF_INET) return bytes[kV4Start] == IN_LOOPBACKNET;
  return std::memcmp(bytes.data(), &in6addr_loopback, bytes.size()) == 0;
}

std::string to_string(const Ip& ip) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(ip.family(), &ip.bytes[ip.family() == AF_INET ? kV4Start : 0], text.data(),
            text.size());
  return text.data();
}

std::string to_string(const Address& address) {
  return address.ip.family() == AF_INET ? formatted("{}:{}", to_string(address.ip), address.port)
                                        : formatted("[{}]:{}", to_string(address.ip), address.port);
}

SocketAddress::SocketAddress(const Address& address) {
  const auto keep = [this](const auto& raw) { std::memcpy(&storage_, &raw, size = sizeof raw); };
  if (address.ip.family() == AF_INET) {
    sockaddr_in raw{.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&raw.sin_addr, &address.ip.bytes[kV4Start], sizeof raw.sin_addr);
    keep(raw);
  } else {
    sockaddr_in6 raw{.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&raw.sin6_addr, address.ip.bytes.data(), sizeof raw.sin6_addr);
    keep(raw);
  }
}

Address address_of(const sockaddr* raw) {
  Address address;
  sa_family_t family = 0;
  std::memcpy(&family, &raw->sa_family, sizeof family);
  if (family == AF_INET) {
    sockaddr_in v4{};
    std::memcpy(&v4, raw, sizeof v4);
    std::memcpy(&address.ip.bytes[kV4Start], &v4.sin_addr, sizeof v4.sin_addr);
    address.port = ntohs(v4.sin_port);
  } else if (family == AF_INET6) {
    sockaddr_in6 v6{};
    std::memcpy(&v6, raw, sizeof v6);
    std::memcpy(address.ip.bytes.data(), &v6.sin6_addr, sizeof v6.sin6_addr);
    address.port = ntohs(v6.sin6_port);
  }
  return address;
}

Address local_address(int socket) { return end_of(socket, getsockname); }
Address peer_address(int socket) { return end_of(socket, getpeername); }

int call_with(int (*call)(int, const sockaddr*, socklen_t), int socket, const Address& address) {
  const SocketAddress raw(address);
  return call(socket, raw.get(), raw.size);
}

Fd try_datagram_socket(const Ip& ip) {
  Fd fd(socket(ip.family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!fd || call_with(bind, fd.get(), {ip}) < 0) return {};
  // Packets that may be fragmented are numbered from a counter, for which all cores contend.
  const int whole = IP_PMTUDISC_DO;
  setsockopt(fd.get(), IPPROTO_IP, IP_MTU_DISCOVER, &whole, sizeof whole);
  return fd;
}

ssize_t send_to(int socket, const void* data, std::size_t size, const Address& address) {
  const SocketAddress raw(address);
  return sendto(socket, data, size, MSG_DONTWAIT, raw.get(), raw.size);
}

}  // namespace tidelock
