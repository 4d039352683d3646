#include "launch/system/network.hpp"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <climits>
#include <cstring>
#include <memory>

#include "base/format.hpp"
#include "launch/system/text.hpp"

namespace tidelock::launch {
namespace {

constexpr int kFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

Fd make_socket(int type) { return Fd(checked(socket(AF_INET, type | kFlags, 0), "socket")); }

int call_with(int (*call)(int, const sockaddr*, socklen_t), const Fd& socket, Address address) {
  const sockaddr_in raw = to_sockaddr(address);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&raw), sizeof raw);
}

std::uint32_t ip_of(const sockaddr* address) {
  return ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr);
}

std::vector<std::pair<std::string, std::uint32_t>> list_interfaces() {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "getifaddrs");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  std::vector<std::pair<std::string, std::uint32_t>> found;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == AF_INET) {
      found.emplace_back(entry->ifa_name, ip_of(entry->ifa_addr));
    }
  }
  return found;
}

}  // namespace

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  checked(gethostname(name.data(), name.size() - 1), "gethostname");
  return name.data();
}

bool is_loopback(std::uint32_t ip) { return ip >> 24 == IN_LOOPBACKNET; }

bool is_own_address(std::uint32_t ip) {
  static const auto interfaces = list_interfaces();
  for (const auto& [name, address] : interfaces) {
    if (address == ip) return true;
  }
  return is_loopback(ip);
}

sockaddr_in to_sockaddr(Address address) {
  return {.sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.ip)}};
}

std::string to_string(Address address) {
  return formatted("{}:{}", inet_ntoa(to_sockaddr(address).sin_addr), address.port);
}

std::uint32_t resolve(const std::string& name) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(name.c_str(), nullptr, &hints, &found)) {
    if (name == host_name()) return INADDR_LOOPBACK;
    throw UserError(formatted("cannot find the address of {}: {}", name, gai_strerror(error)), 1);
  }
  const std::uint32_t ip = ip_of(found->ai_addr);
  freeaddrinfo(found);
  return ip;
}

std::uint32_t interface_address(const std::string& name) {
  Strings names;
  for (const auto& [interface, address] : list_interfaces()) {
    if (interface == name) return address;
    names.push_back(interface);
  }
  throw UserError(
      formatted("no interface {} has an IPv4 address; these do: {}", name, fmt::join(names, ", ")));
}

std::uint32_t source_address_for(const std::string& name, std::uint32_t ip) {
  const Fd probe = make_socket(SOCK_DGRAM);  // connecting it sends nothing
  if (call_with(connect, probe, {ip, kDefaultPort}) < 0) {
    throw UserError(formatted("cannot reach {}: {}", name, std::strerror(errno)), 1);
  }
  return local_address(probe).ip;
}

Fd listen_on(Address address) {
  Fd listener = make_socket(SOCK_STREAM);
  const int yes = 1;
  setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  checked(call_with(bind, listener, address), "bind");
  checked(listen(listener.get(), SOMAXCONN), "listen");
  return listener;
}

Address local_address(const Fd& socket) {
  sockaddr_in raw{};
  socklen_t size = sizeof raw;
  checked(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&raw), &size), "getsockname");
  return {ntohl(raw.sin_addr.s_addr), ntohs(raw.sin_port)};
}

Fd start_connecting(Address address) {
  Fd connection = make_socket(SOCK_STREAM);
  const auto set = [&](int level, int name, int value) {
    setsockopt(connection.get(), level, name, &value, sizeof value);
  };
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 5);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, 10'000);
  const int result = call_with(connect, connection, address);
  if (errno != EINPROGRESS) checked(result, "connect");
  return connection;
}

std::pair<Fd, Fd> socket_pair() {
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_STREAM | kFlags, 0, ends.data()), "socketpair");
  return {Fd(ends[0]), Fd(ends[1])};
}

EnginePort bind_engine_port(Address address, std::uint16_t search_from) {
  constexpr int kAttempts = 1000;
  for (int attempt = 0;; ++attempt) {
    Address wanted = address;
    if (address.port == 0 && search_from != 0) wanted.port = search_from + attempt;
    try {
      EnginePort port{listen_on(wanted), make_socket(SOCK_DGRAM)};
      checked(call_with(bind, port.datagrams, local_address(port.listener)), "bind");
      return port;
    } catch (const std::system_error& error) {
      const bool taken = error.code() == std::errc::address_in_use;
      if (taken && address.port == 0 && attempt < kAttempts) continue;
      throw UserError(formatted("cannot listen on {}: {}{}", to_string(wanted),
                                error.code().message(), taken ? "; choose another --port" : ""),
                      1);
    }
  }
}

}  // namespace tidelock::launch
