#include "engine/net/parcel_file.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <array>

namespace tidelock::engine {
namespace {

constexpr std::size_t kFileBytes = 8 << 20;

bool was_reset(const Fd& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  checked(getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size), "getsockopt");
  return info.tcpi_state == TCP_CLOSE;
}

}  // namespace

ParcelFile::ParcelFile()
    : file_(checked(memfd_create("tidelock-frames", MFD_CLOEXEC), "memfd_create")),
      mapping_(file_.get(), 0, kFileBytes) {
  checked(ftruncate(file_.get(), kFileBytes), "sizing the frames' memory");
}

bool ParcelFile::holds(Bytes piece) const {
  return std::greater_equal()(piece.data(), mapping_.data()) &&
         std::less()(piece.data(), mapping_.data() + kFileBytes);
}

ssize_t ParcelFile::send(const Fd& socket, std::span<const Bytes> pieces) const {
  if (holds(pieces.front())) return send_pages(socket, pieces.front());
  std::array<iovec, kMostPieces> vectors;
  std::size_t count = 0;
  for (; count < pieces.size() && !holds(pieces[count]); ++count) {
    vectors[count] = {const_cast<std::byte*>(pieces[count].data()), pieces[count].size()};
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = count};
  return sendmsg(socket.get(), &message, MSG_NOSIGNAL | (count < pieces.size() ? MSG_MORE : 0));
}

ssize_t ParcelFile::send_pages(const Fd& socket, Bytes piece) const {
  off_t offset = piece.data() - mapping_.data();
  const ssize_t count = sendfile(socket.get(), file_.get(), &offset, piece.size());
  // A call that sent some bytes can use up the socket's error without returning it.
  if (count >= 0 && count < std::ssize(piece) && was_reset(socket)) {
    errno = ECONNRESET;
    return -1;
  }
  return count;
}

}  // namespace tidelock::engine
