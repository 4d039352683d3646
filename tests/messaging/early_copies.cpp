// Rank 0 and the last rank talk until they use early copies, which this program then tampers with.
// The cues are files in the current folder.
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <atomic>
#include <cstring>
#include <thread>
#include <utility>

#include "messaging/cues.hpp"

using namespace test;

namespace {

struct Datagram {
  sockaddr_storage address;
  socklen_t address_bytes;
  std::size_t size;
  std::array<char, 200> bytes;  // which a trial does not fit

  void send_from(int socket) const {
    syscall(SYS_sendto, socket, bytes.data(), size, 0, &address, address_bytes);
  }
};

std::atomic<int> copies = 0;
void (*tamper)(int socket, Datagram& copy) = nullptr;

int other() { return ranks - 1 - me; }

int trade(int number, int tag = 0) {
  CHECK_MPI(MPI_Sendrecv_replace(&number, 1, MPI_INT, other(), tag, other(), tag, world,
                                 MPI_STATUS_IGNORE));
  return number;
}

// Until both have sent that many more copies.
void talk(int more, int tag = 0) {
  const int enough = copies + more;
  for (int round = 0;; ++round) {
    CHECK_EQ(trade(round, tag), round);
    const int is_done = copies >= enough ? 1 : 0;
    if (trade(is_done, tag) + is_done == 2) return;
  }
}

CASE(copies_may_be_lost_repeated_or_forged) {
  tamper = [](int socket, Datagram& copy) {
    static Datagram last = copy;
    if (copies % 400 == 0) return;
    Datagram forged = copy;
    forged.bytes[copy.size - 1] ^= 1;
    forged.send_from(socket);
    copy.send_from(socket);
    std::exchange(last, copy).send_from(socket);
  };
  talk(1000);
}

CASE(threads_share_the_copies) {
  std::vector<std::jthread> threads;
  for (int tag = 1; tag <= 2; ++tag) threads.emplace_back(talk, 1000, tag);
}

CASE(messages_whose_copies_are_lost_outlive_their_sender) {
  talk(10);
  if (me != 0) {
    tamper = [](int, Datagram&) {};
    for (int number = 0; number < 2; ++number) send_number(number, 0);
    raise(SIGKILL);
  }
  for (int number = 0; number < 2; ++number) CHECK_EQ(receive_number(other()), number);
  CHECK_CLASS(MPI_Probe(other(), 0, world, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
}

// Its engine is stopped, and so never sends the message. The copy goes into a file.
void write_last_copy() {
  while (true) {
    talk(1);
    const pid_t agent = stop_own_engine();
    const int before = copies;
    tamper = [](int, Datagram& copy) {
      std::ofstream("copy").write(reinterpret_cast<const char*>(&copy), sizeof copy);
    };
    send_number(7, 0, 1);
    tamper = nullptr;
    if (copies > before) return touch("written");
    resume_own_engine(agent);  // that took so long that the series has ended
  }
}

Datagram await_last_copy() {
  talk(1);
  while (access("written", F_OK) != 0) {
    int has_come = 0;
    CHECK_MPI(MPI_Iprobe(other(), 1, world, &has_come, MPI_STATUS_IGNORE));
    if (has_come == 0) continue;
    receive_number(other(), 1);
    talk(1);
  }
  Datagram copy{};
  std::ifstream("copy").read(reinterpret_cast<char*>(&copy), sizeof copy);
  return copy;
}

// Rank 0 is outside MPI while the copy and the crash come. Rank 1 shares its machine.
CASE(a_copy_counts_if_it_came_before_its_machine_was_lost) {
  if (me == 2) {
    write_last_copy();
    await_file("away");
    kill(0, SIGKILL);
  } else if (me == 1) {
    CHECK_CLASS(MPI_Probe(2, 0, world, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
    return touch("lost");
  }
  const Datagram copy = await_last_copy();
  const int sender = socket(copy.address.ss_family, SOCK_DGRAM, 0);
  const bool is_late = number("late", 0) != 0;
  if (!is_late) copy.send_from(sender);
  touch("away");
  await_file("lost");
  if (is_late) {
    copy.send_from(sender);
  } else {
    CHECK_EQ(receive_number(2, 1), 7);
  }
  CHECK_CLASS(MPI_Probe(2, 1, world, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
}

}  // namespace

// The library calls this one.
extern "C" [[gnu::visibility("default")]] ssize_t sendto(int fd, const void* buf, size_t n,
                                                         int flags, const sockaddr* addr,
                                                         socklen_t addr_len) {
  Datagram copy{.address_bytes = addr_len, .size = n};
  if (n > copy.bytes.size()) return syscall(SYS_sendto, fd, buf, n, flags, addr, addr_len);
  std::memcpy(&copy.address, addr, addr_len);
  std::memcpy(copy.bytes.data(), buf, n);
  ++copies;
  tamper != nullptr ? tamper(fd, copy) : copy.send_from(fd);
  return static_cast<ssize_t>(n);
}

int main(int argc, char** argv) { return run_program(argc, argv); }
