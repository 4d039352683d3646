// Unix sockets with abstract names, which carry packets between the processes of one host.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <cstddef>
#include <optional>
#include <string>

#include "base/fd.hpp"

namespace tidelock {

// Names the socket that a program calls if it comes to MPI_Init after its rank has ended.
inline constexpr const char* kLateProgramsVariable = "TIDELOCK_LATE_PROGRAMS";

inline Fd listen_locally(int flags = 0) {
  Fd listener(checked(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | flags, 0), "socket"));
  const sockaddr unnamed{.sa_family = AF_UNIX};  // the kernel picks a name
  checked(bind(listener.get(), &unnamed, sizeof unnamed.sa_family), "bind");
  checked(listen(listener.get(), SOMAXCONN), "listen");
  return listener;
}

inline std::string local_name_of(const Fd& listener) {
  sockaddr_un address{};
  socklen_t size = sizeof address;
  checked(getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  return &address.sun_path[1];
}

// Empty if nobody listens there.
inline Fd connect_locally(std::string_view name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length = name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  Fd connection(checked(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), "socket"));
  if (TEMP_FAILURE_RETRY(connect(connection.get(), reinterpret_cast<const sockaddr*>(&address),
                                 offsetof(sockaddr_un, sun_path) + 1 + length)) < 0) {
    connection.reset();
  }
  return connection;
}

// The process that made the other end, or none if it is another user's. Any user can call a name.
inline std::optional<pid_t> own_process_behind(int socket) {
  ucred who{};
  socklen_t size = sizeof who;
  const bool is_own =
      getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &who, &size) == 0 && who.uid == geteuid();
  return is_own ? std::optional(who.pid) : std::nullopt;
}

}  // namespace tidelock
