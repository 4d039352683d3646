// Preloaded, it has a reset arrive just before an engine sends its first fence on a lifeline. As in
// the kernel, the send takes the error, and a read then finds the end of the stream.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstring>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved
extern "C" [[gnu::visibility("default")]] ssize_t send(int socket, const void* bytes, size_t size,
                                                       int flags) {
  static std::atomic<bool> has_reset = false;
  std::uint32_t word[2] = {};  // a LifelineWord
  if (size == sizeof word && flags == MSG_NOSIGNAL) std::memcpy(word, bytes, size);
  if (word[0] != 0 || word[1] == 0 || has_reset.exchange(true))
    return syscall(SYS_sendto, socket, bytes, size, flags, nullptr, 0);
  shutdown(socket, SHUT_RD);
  errno = ECONNRESET;
  return -1;
}
