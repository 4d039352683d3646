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
  Fd made(checked(socket(ip.family(), type | kFlags, 0), "socket"));
  const int no = 0;
  if (ip.family() == AF_INET6) setsockopt(made.get(), IPPROTO_IPV6, IPV6_V6ONLY, &no, sizeof no);
  return made;
}

Fd bind_reusably(const Address& address) {
  Fd bound = make_socket(address.ip, SOCK_STREAM);
  const int yes = 1;
  setsockopt(bound.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  checked(call_with(bind, bound.get(), address), "bind");
  return bound;
}

// Such an address means nothing without an interface, which differs from host to host.
bool is_link_local(const Ip& ip) { return ip.bytes[0] == 0xfe && (ip.bytes[1] & 0xc0) == 0x80; }

// Sets errno if there is no route. Connecting the socket sends nothing.
std::optional<Ip> route_to(const Ip& ip) {
  const Fd probe(socket(ip.family(), SOCK_DGRAM | kFlags, 0));
  if (!probe || call_with(connect, probe.get(), {ip, kDefaultPort}) < 0) return std::nullopt;
  return local_address(probe.get()).ip;
}

// Keeps the first failure in `error`.
std::optional<Ip> look_up(const std::string& name, int family, int& error) {
  const addrinfo hints{.ai_family = family, .ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (const int failure = getaddrinfo(name.c_str(), nullptr, &hints, &first)) {
    if (error == 0) error = failure;
    return std::nullopt;
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(first, freeaddrinfo);
  for (const addrinfo* each = first; each != nullptr; each = each->ai_next) {
    if (const Ip ip = address_of(each->ai_addr).ip; !is_link_local(ip)) return ip;
  }
  return std::nullopt;
}

Ip find_address(const std::string& name, int family) {
  if (const std::optional<Ip> ip = Ip::parse(name)) {
    if (!is_link_local(*ip)) return *ip;
    throw UserError(formatted("{} is a link-local address; use another of that host's", name));
  }
  int error = 0;
  const std::optional<Ip> preferred = look_up(name, family, error);
  if (preferred && route_to(*preferred)) return *preferred;
  const std::optional<Ip> other = look_up(name, family == AF_INET ? AF_INET6 : AF_INET, error);
  if (other && (!preferred || route_to(*other))) return *other;
  if (preferred) return *preferred;
  if (name == host_name()) return Ip::loopback();
  throw UserError(formatted("cannot find the address of {}: {}", name, gai_strerror(error)), 1);
}

std::vector<std::pair<std::string, Ip>> list_interfaces() {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "getifaddrs");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  std::vector<std::pair<std::string, Ip>> found;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const Ip ip = entry->ifa_addr != nullptr ? address_of(entry->ifa_addr).ip : Ip{};
    if (ip != Ip{} && !is_link_local(ip)) found.emplace_back(entry->ifa_name, ip);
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
  return ip.family() == base->family();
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

Ip any_ip(int family) { return family == AF_INET ? Ip{} : Ip{.bytes = {}}; }

std::string plain_host(const std::string& name) {
  const bool has_brackets = name.starts_with('[') && name.ends_with(']');
  const std::optional<Ip> ip = Ip::parse(has_brackets ? name.substr(1, name.size() - 2) : name);
  return ip ? to_string(*ip) : name;
}

std::pair<std::string, std::optional<std::string>> split_host(const std::string& word) {
  const auto colon = word.find(':', word.starts_with('[') ? word.find(']') : 0);
  if (colon == std::string::npos || word.rfind(':') != colon) return {plain_host(word), {}};
  return {plain_host(word.substr(0, colon)), word.substr(colon + 1)};
}

std::string with_port(const std::string& name, std::uint16_t port) {
  if (port == 0) return name;
  const std::optional<Ip> ip = Ip::parse(name);
  return ip ? to_string(Address{*ip, port}) : formatted("{}:{}", name, port);
}

// Engines on loopback bind their own addresses, so they must all have one version.
Ip resolve(const std::string& name, int family) {
  const Ip ip = find_address(plain_host(name), family);
  return ip.family() == AF_INET6 && ip.is_loopback() ? Ip::loopback() : ip;
}

std::optional<Ip> find_interface(const std::string& name, int family) {
  std::optional<Ip> other;
  for (const auto& [interface, address] : list_interfaces()) {
    if (interface != name && !is_in_subnet(address, name)) continue;
    if (address.family() == family) return address;
    if (!other) other = address;
  }
  return other;
}

Ip interface_address(const std::string& name, int family) {
  if (const std::optional<Ip> ip = find_interface(name, family)) return *ip;
  Strings names;
  for (const auto& [interface, address] : list_interfaces()) {
    names.push_back(formatted("{} ({})", interface, to_string(address)));
  }
  throw UserError(
      formatted("no interface {} has an address; these do: {}", name, fmt::join(names, ", ")));
}

Ip source_address_for(const std::string& name, Ip ip) {
  if (const std::optional<Ip> source = route_to(ip)) return *source;
  throw UserError(formatted("cannot reach {}: {}", name, std::strerror(errno)), 1);
}

Fd listen_on(Address address) {
  Fd listener = bind_reusably(address);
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
  const std::string what = "cannot connect to " + to_string(address);
  const int result = call_with(connect, connection.get(), address);
  if (errno != EINPROGRESS) checked(result, what.c_str());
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

Fd reserve_engine_port(std::uint16_t port) {
  const Address free = local_address(bind_engine_port({.port = port}, 0).listener.get());
  return bind_reusably(free);
}

}  // namespace tidelock::launch
