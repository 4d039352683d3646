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
// This host's address on the interface of that name, or in a subnet such as "10.8.0.0/16".
std::optional<Ip> find_interface(const std::string& name);

// These throw UserError.
Ip resolve(const std::string& name);
Ip interface_address(const std::string& name);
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

}  // namespace tidelock::launch
