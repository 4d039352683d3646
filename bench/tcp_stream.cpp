// The yardstick for bulk transfers: one loopback TCP stream between two processes, no MPI.
// Like the bulk workloads, it moves 1 MiB at a time between two 8 MiB buffers.
// Usage: tcp_stream SECONDS [polling]. Each end has a core of its own, as a polling MPI rank has.
#include <arpa/inet.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <string_view>
#include <vector>

namespace {

constexpr std::size_t kBlock = 1 << 20;
constexpr std::size_t kBlocks = 8;

template <class T>
T must(T result, const char* call) {
  if (result >= 0) return result;
  std::perror(call);
  std::exit(1);
}

double now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

void keep_nth_core(int nth) {
  cpu_set_t cores;
  must(sched_getaffinity(0, sizeof cores, &cores), "sched_getaffinity");
  if (CPU_COUNT(&cores) <= nth) return;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && nth-- != 0) CPU_CLR(core, &cores);
  }
  must(sched_setaffinity(0, sizeof cores, &cores), "sched_setaffinity");
}

// Sends or receives one whole block. Returns false at the end of the stream.
template <class Call>
bool move_block(Call call, int stream, char* block, int flags) {
  for (std::size_t done = 0; done < kBlock;) {
    const ssize_t moved = call(stream, block + done, kBlock - done, flags);
    if (moved == 0) return false;
    if (moved > 0 || errno != EAGAIN) done += must(moved, "transfer");
  }
  return true;
}

void send_for(double seconds, const sockaddr_in& address, int flags) {
  keep_nth_core(1);
  std::vector<char> data(kBlocks * kBlock, 1);
  const int stream = must(socket(AF_INET, SOCK_STREAM, 0), "socket");
  must(connect(stream, reinterpret_cast<const sockaddr*>(&address), sizeof address), "connect");
  const double end = now() + seconds;
  for (std::size_t block = 0; now() < end; ++block) {
    move_block(send, stream, &data[block % kBlocks * kBlock], flags);
  }
}

}  // namespace

int main(int argc, char** argv) {
  const double seconds = argc > 1 ? std::strtod(argv[1], nullptr) : 1;
  const int flags = argc > 2 && std::string_view(argv[2]) == "polling" ? MSG_DONTWAIT : 0;
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  const int listener = must(socket(AF_INET, SOCK_STREAM, 0), "socket");
  must(bind(listener, reinterpret_cast<sockaddr*>(&address), length), "bind");
  must(listen(listener, 1), "listen");
  must(getsockname(listener, reinterpret_cast<sockaddr*>(&address), &length), "getsockname");
  if (must(fork(), "fork") == 0) {
    send_for(seconds, address, flags);
    return 0;
  }

  keep_nth_core(0);
  std::vector<char> data(kBlocks * kBlock, 1);
  const int stream = must(accept(listener, nullptr, nullptr), "accept");
  const double start = now();
  std::size_t blocks = 0;
  while (move_block(recv, stream, &data[blocks % kBlocks * kBlock], flags)) ++blocks;
  const double rate = static_cast<double>(blocks) / (now() - start);
  int status = 0;
  wait(&status);
  fmt::print("{{\"right\": {}, \"operations_per_second\": {}}}\n", status == 0, rate);
}
