// Packets that carry descriptors over a Unix socket.
#pragma once

#include <sys/socket.h>

#include <cstring>
#include <span>
#include <vector>

#include "base/fd.hpp"

namespace tidelock {

// Returns what sendmsg does.
inline ssize_t send_descriptors(int socket, std::span<iovec> parts, std::span<const int> fds) {
  std::vector<char> control(CMSG_SPACE(fds.size_bytes()));
  const cmsghdr header{CMSG_LEN(fds.size_bytes()), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(control.data(), &header, sizeof header);
  std::memcpy(control.data() + CMSG_LEN(0), fds.data(), fds.size_bytes());
  const msghdr packet{.msg_iov = parts.data(),
                      .msg_iovlen = parts.size(),
                      .msg_control = control.data(),
                      .msg_controllen = control.size()};
  return sendmsg(socket, &packet, MSG_NOSIGNAL);
}

// Up to `most` descriptors, or none if no packet comes.
inline std::vector<Fd> receive_descriptors(int socket, std::span<iovec> parts, std::size_t most) {
  std::vector<char> control(CMSG_SPACE(most * sizeof(int)));
  msghdr packet{.msg_iov = parts.data(),
                .msg_iovlen = parts.size(),
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  if (TEMP_FAILURE_RETRY(recvmsg(socket, &packet, MSG_CMSG_CLOEXEC)) <= 0) return {};
  cmsghdr header{};
  std::memcpy(&header, control.data(), sizeof header);
  std::vector<Fd> arrived;
  for (std::size_t at = CMSG_LEN(0); at < header.cmsg_len; at += sizeof(int)) {
    int fd = -1;
    std::memcpy(&fd, control.data() + at, sizeof fd);
    arrived.emplace_back(fd);
  }
  return arrived;
}

}  // namespace tidelock
