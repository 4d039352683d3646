// Names, interfaces and sockets. Every socket made here is non-blocking and closed on exec.
#pragma once

#include <cstdint>
#include <string>

#include "base/address.hpp"
#include "base/fd.hpp"

namespace tidelock::launch {

inline constexpr std::uint16_t kDefaultPort = 7460;

std::string host_name();
bool is_own_address(Ip ip);
Ip any_ip(int family);  // 0.0.0.0 or ::
// An address in its usual spelling and without brackets. Any other name stays as it is.
std::string plain_host(const std::string& name);
// Parts "HOST:TAIL", where an IPv6 address needs brackets to have a tail. The host is made plain.
std::pair<std::string, std::optional<std::string>> split_host(const std::string& word);
// The reverse, for a port other than 0.
std::string with_port(const std::string& name, std::uint16_t port);

// Below, `family` is the one to prefer where there are addresses of both.
// This host's address on the interface of that name, or in a subnet such as "10.8.0.0/16".
std::optional<Ip> find_interface(const std::string& name, int family);

// These throw UserError.
Ip resolve(const std::string& name, int family = AF_INET);
Ip interface_address(const std::string& name, int family);
// The address of this host that the routing table picks for talking to `name` at `ip`.
Ip source_address_for(const std::string& name, Ip ip);

Fd listen_on(Address address);
// The outcome shows when the socket is first used. Throws if the attempt fails at once.
// The connection fails once the other host has acknowledged nothing for 10 s.
Fd start_connecting(Address address);
std::pair<Fd, Fd> socket_pair();

// An engine's two sockets, which share one port number.
struct EnginePort {
  Fd listener;
  Fd datagrams;
};
// With port 0, takes the first free one from `search_from`, or any if that is 0 too.
EnginePort bind_engine_port(Address address, std::uint16_t search_from);
// Keeps that TCP port, or any for 0, from other uses, while bind_engine_port() may still take it.
Fd reserve_engine_port(std::uint16_t port);

}  // namespace tidelock::launch
