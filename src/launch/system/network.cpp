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

Fd make_socket(const Ip& ip, int type) {
  return Fd(checked(socket(ip.family(), type | kFlags, 0), "socket"));
}

std::vector<std::pair<std::string, Ip>> list_interfaces() {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "getifaddrs");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  std::vector<std::pair<std::string, Ip>> found;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == AF_INET) {
      found.emplace_back(entry->ifa_name, address_of(entry->ifa_addr).ip);
    }
  }
  return found;
}

bool is_in_subnet(const Ip& ip, const std::string& subnet) {
  const auto slash = subnet.find('/');
  if (slash == std::string::npos) return false;
  const std::optional<Ip> base = Ip::parse(subnet.substr(0, slash));
  if (!base) throw UserError(formatted("'{}' is not a subnet, such as 10.8.0.0/16", subnet));
  const long width = base->family() == AF_INET ? 32 : 128;
  const long bits = parse_integer(subnet.substr(slash + 1), "a subnet's length", 0, width);
  for (long bit = 0; bit < 128 - width + bits; ++bit) {
    if (((ip.bytes[bit / 8] ^ base->bytes[bit / 8]) & (0x80 >> bit % 8)) != 0) return false;
  }
  return true;
}

}  // namespace

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  checked(gethostname(name.data(), name.size() - 1), "gethostname");
  return name.data();
}

bool is_own_address(Ip ip) {
  static const auto interfaces = list_interfaces();
  for (const auto& [name, address] : interfaces) {
    if (address == ip) return true;
  }
  return ip.is_loopback();
}

Ip resolve(const std::string& name) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(name.c_str(), nullptr, &hints, &found)) {
    if (name == host_name()) return Ip::loopback();
    throw UserError(formatted("cannot find the address of {}: {}", name, gai_strerror(error)), 1);
  }
  const Ip ip = address_of(found->ai_addr).ip;
  freeaddrinfo(found);
  return ip;
}

std::optional<Ip> find_interface(const std::string& name) {
  for (const auto& [interface, address] : list_interfaces()) {
    if (interface == name || is_in_subnet(address, name)) return address;
  }
  return std::nullopt;
}

Ip interface_address(const std::string& name) {
  if (const std::optional<Ip> ip = find_interface(name)) return *ip;
  Strings names;
  for (const auto& [interface, address] : list_interfaces()) {
    names.push_back(formatted("{} ({})", interface, to_string(address)));
  }
  throw UserError(
      formatted("no interface {} has an IPv4 address; these do: {}", name, fmt::join(names, ", ")));
}

Ip source_address_for(const std::string& name, Ip ip) {
  const Fd probe = make_socket(ip, SOCK_DGRAM);  // connecting it sends nothing
  if (call_with(connect, probe.get(), {ip, kDefaultPort}) < 0) {
    throw UserError(formatted("cannot reach {}: {}", name, std::strerror(errno)), 1);
  }
  return local_address(probe.get()).ip;
}

Fd listen_on(Address address) {
  Fd listener = make_socket(address.ip, SOCK_STREAM);
  const int yes = 1;
  setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  checked(call_with(bind, listener.get(), address), "bind");
  checked(listen(listener.get(), SOMAXCONN), "listen");
  return listener;
}

Fd start_connecting(Address address) {
  Fd connection = make_socket(address.ip, SOCK_STREAM);
  const auto set = [&](int level, int name, int value) {
    setsockopt(connection.get(), level, name, &value, sizeof value);
  };
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 5);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, 10'000);
  const int result = call_with(connect, connection.get(), address);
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
      EnginePort port{listen_on(wanted), make_socket(address.ip, SOCK_DGRAM)};
      checked(call_with(bind, port.datagrams.get(), local_address(port.listener.get())), "bind");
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
