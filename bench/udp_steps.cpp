// The bound for `messages`, `allreduce` and `time-step-1k`: their packets alone, between polling
// processes with a core each. Usage: udp_steps RANKS MACHINES. Prints the microseconds of each.
#include <arpa/inet.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <string>

#include "base/affinity.hpp"
#include "base/fd.hpp"

namespace {

using tidelock::checked;

constexpr int kRounds = 10'000;
constexpr std::size_t kWord = 8;
constexpr std::size_t kHalo = 1024;

struct alignas(128) Shared {
  sockaddr_in address;
  int socket;
  std::atomic<long> meetings;
};

struct Process {
  void send(int to, std::size_t bytes) {
    const auto* address = reinterpret_cast<sockaddr*>(&all[(to + 2 * ranks) % ranks].address);
    checked(sendto(all[me].socket, buffer.data(), bytes, 0, address, sizeof(sockaddr_in)), "send");
  }
  void await(std::size_t bytes, int count) {
    int& have = bytes == kWord ? words : halos;
    for (have -= count; have < 0;) {
      const ssize_t size = recv(all[me].socket, buffer.data(), buffer.size(), MSG_DONTWAIT);
      if (size > 0) ++(size == kWord ? words : halos);
    }
  }
  void meet_neighbours() const {
    const long meetings = ++all[me].meetings;
    for (int other = 0; other < each; ++other) {
      while (all[me / each * each + other].meetings < meetings) continue;
    }
  }

  void round_trip() {
    if (me == 0) send(ranks - 1, kWord);
    if (me == 0 || me == ranks - 1) await(kWord, 1);
    if (me == ranks - 1) send(0, kWord);
  }
  void allreduce() {
    meet_neighbours();
    int sent = 0;
    for (int hops = 1 + me % each; hops < ranks / each; hops += each, ++sent) {
      send(me + hops * each, kWord);
    }
    await(kWord, sent);
    meet_neighbours();
  }
  void time_step() {
    for (const int distance : {each, -each, each + 1, -each - 1}) send(me + distance, kHalo);
    await(kHalo, 4);
    allreduce();
  }

  void time(const char* name, void (Process::*round)()) {
    for (int i = 0; i < kRounds / 10; ++i) (this->*round)();
    const auto start = std::chrono::steady_clock::now();
    for (int i = 0; i < kRounds; ++i) (this->*round)();
    const std::chrono::duration<double, std::micro> took = std::chrono::steady_clock::now() - start;
    if (me == 0) std::printf("%s %.1f\n", name, took.count() / kRounds);
  }

  Shared* all;
  int ranks;
  int each;  // on a machine
  int me = 0;
  int words = 0;
  int halos = 0;
  std::array<char, kHalo> buffer{};
};

void open_socket(Shared& shared) {
  shared.socket = checked(socket(AF_INET, SOCK_DGRAM, 0), "socket");
  shared.address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* address = reinterpret_cast<sockaddr*>(&shared.address);
  socklen_t size = sizeof shared.address;
  const int whole = IP_PMTUDISC_DO;
  setsockopt(shared.socket, IPPROTO_IP, IP_MTU_DISCOVER, &whole, sizeof whole);
  checked(bind(shared.socket, address, size), "bind");
  checked(getsockname(shared.socket, address, &size), "getsockname");
}

}  // namespace

int main(int argc, char** argv) try {
  const std::vector<int> cores = tidelock::allowed_processors();
  const int ranks = argc == 3 ? std::stoi(argv[1]) : 0;
  const int machines = argc == 3 ? std::stoi(argv[2]) : 0;
  if (machines < 2 || ranks < machines || ranks % machines != 0 || ranks > std::ssize(cores)) {
    throw std::invalid_argument("it needs a core for each rank, and two or more equal machines");
  }
  void* memory = mmap(nullptr, ranks * sizeof(Shared), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  Process process{static_cast<Shared*>(memory), ranks, ranks / machines};
  for (int rank = 0; rank < ranks; ++rank) open_socket(process.all[rank]);
  while (process.me < ranks - 1 && checked(fork(), "fork") == 0) ++process.me;
  tidelock::bind_thread({cores[process.me]});
  process.time("allreduce", &Process::allreduce);
  process.time("time-step-1k", &Process::time_step);
  process.time("messages", &Process::round_trip);
  wait(nullptr);
} catch (const std::exception& error) {
  std::fprintf(stderr, "udp_steps RANKS MACHINES: %s\n", error.what());
  return 1;
}
