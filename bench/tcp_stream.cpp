// The yardstick for bulk transfers: one loopback TCP stream between two processes, no MPI.
// Like the bulk workloads, it moves 1 MiB at a time between two 8 MiB buffers.
#include <arpa/inet.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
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

void send_for(double seconds, const sockaddr_in& address) {
  const std::vector<char> data(kBlocks * kBlock, 1);
  const int stream = must(socket(AF_INET, SOCK_STREAM, 0), "socket");
  must(connect(stream, reinterpret_cast<const sockaddr*>(&address), sizeof address), "connect");
  const double end = now() + seconds;
  for (std::size_t block = 0; now() < end; ++block) {
    must(send(stream, &data[block % kBlocks * kBlock], kBlock, 0), "send");
  }
}

}  // namespace

int main(int argc, char** argv) {
  const double seconds = argc > 1 ? std::strtod(argv[1], nullptr) : 1;
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  const int listener = must(socket(AF_INET, SOCK_STREAM, 0), "socket");
  must(bind(listener, reinterpret_cast<sockaddr*>(&address), length), "bind");
  must(listen(listener, 1), "listen");
  must(getsockname(listener, reinterpret_cast<sockaddr*>(&address), &length), "getsockname");
  if (must(fork(), "fork") == 0) {
    send_for(seconds, address);
    return 0;
  }

  std::vector<char> data(kBlocks * kBlock, 1);
  const int stream = must(accept(listener, nullptr, nullptr), "accept");
  const double start = now();
  std::size_t blocks = 0;
  while (must(recv(stream, &data[blocks % kBlocks * kBlock], kBlock, MSG_WAITALL), "recv") > 0)
    ++blocks;
  const double rate = static_cast<double>(blocks) / (now() - start);
  int status = 0;
  wait(&status);
  fmt::print("{{\"right\": {}, \"operations_per_second\": {}}}\n", status == 0, rate);
}
