#include "engine/net/tcp_state.hpp"

#include <linux/sockios.h>
#include <linux/tcp.h>  // libc's tcp_info lacks the counts of bytes
#include <netinet/in.h>
#include <sys/ioctl.h>

namespace tidelock::engine {

TcpState tcp_state(const Fd& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  int unacknowledged = 0;
  ioctl(socket.get(), SIOCOUTQ, &unacknowledged);
  return {info.tcpi_retransmits, info.tcpi_bytes_acked + info.tcpi_bytes_received, unacknowledged,
          info.tcpi_notsent_bytes, info.tcpi_delivery_rate};
}

}  // namespace tidelock::engine
