// Addresses and sockets. Every socket made here is non-blocking and closed on exec.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <string>

#include "base/fd.hpp"

namespace tidelock::launch {

inline constexpr std::uint16_t kDefaultPort = 7460;

struct Address {
  std::uint32_t ip = 0;  // in host byte order
  std::uint16_t port = 0;
};

std::string host_name();
bool is_loopback(std::uint32_t ip);
bool is_own_address(std::uint32_t ip);
sockaddr_in to_sockaddr(Address address);
std::string to_string(Address address);

// These throw UserError.
std::uint32_t resolve(const std::string& name);
std::uint32_t interface_address(const std::string& name);
// The address of this host that the routing table picks for talking to `name` at `ip`.
std::uint32_t source_address_for(const std::string& name, std::uint32_t ip);

Fd listen_on(Address address);
Address local_address(const Fd& socket);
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

}  // namespace tidelock::launch
