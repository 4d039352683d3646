// Messages that go straight between ranks of different machines. This program stands in for
// sendmsg(), so it sees each postcard leave, and decides its fate. Its cues are files in the
// current folder.
#include <sys/socket.h>
#include <sys/syscall.h>

#include <atomic>
#include <random>
#include <span>
#include <string>
#include <thread>

#include "harness/sleepers.hpp"
#include "messaging/support.hpp"

using namespace test;

namespace {

struct Datagram {
  int socket = -1;
  std::string to;
  std::string control;
  std::string bytes;

  ssize_t send() const {
    iovec part{const_cast<char*>(bytes.data()), bytes.size()};
    const msghdr message{.msg_name = const_cast<char*>(to.data()),
                         .msg_namelen = static_cast<socklen_t>(to.size()),
                         .msg_iov = &part,
                         .msg_iovlen = 1,
                         .msg_control = const_cast<char*>(control.data()),
                         .msg_controllen = control.size()};
    return syscall(SYS_sendmsg, socket, &message, 0);
  }
};

std::atomic<int> datagrams = 0;
ssize_t (*fate)(const Datagram&) = nullptr;

ssize_t lose(const Datagram& datagram) { return std::ssize(datagram.bytes); }

void send_number(int number, int to, int tag = 0) {
  CHECK_MPI(MPI_Send(&number, 1, MPI_INT, to, tag, world));
}

int receive_number(int from, int tag = 0) {
  int number = 0;
  CHECK_MPI(MPI_Recv(&number, 1, MPI_INT, from, tag, world, MPI_STATUS_IGNORE));
  return number;
}

// A rank that sleeps needs its engine to wake it.
void spin_on(MPI_Request& request) {
  for (int done = 0; done == 0;) CHECK_MPI(MPI_Test(&request, &done, MPI_STATUS_IGNORE));
}

int spin_for_number(int from) {
  int number = 0;
  MPI_Request request;
  CHECK_MPI(MPI_Irecv(&number, 1, MPI_INT, from, 0, world, &request));
  spin_on(request);
  return number;
}

// Ranks 0 and 1 talk until each has sent many postcards in a row. Returns the other's process.
pid_t talk_until_postcards() {
  const int other = 1 - me;
  for (int mine = 0, theirs = 0, told = 0; std::min(told, theirs) < 20;) {
    const int before = datagrams;
    send_number(told = mine, other);
    mine = datagrams > before ? mine + 1 : 0;
    theirs = receive_number(other);
  }
  send_number(getpid(), other);
  return receive_number(other);
}

void send_postcard(int number, int to) {
  const int before = datagrams;
  send_number(number, to);
  CHECK_EQ(datagrams, before + 1);
}

// It may stay a zombie, if nobody reaps orphans.
void await_end_of(pid_t process) {
  const std::string program = "/proc/" + std::to_string(process) + "/exe";
  while (access(program.c_str(), F_OK) == 0) usleep(1'000);
}

void touch(const std::string& name) { fclose(fopen(name.c_str(), "w")); }

void await_file(const std::string& name) {
  while (access(name.c_str(), F_OK) != 0) usleep(1'000);
}

// All ranks draw the same lengths and partners.
void trade_at_random(int rounds) {
  std::mt19937 random(static_cast<int>(number("seed", 1)));
  for (int round = 0; round < rounds; ++round) {
    const int shift = 1 + static_cast<int>(random() % (ranks - 1));
    const int from = (me + ranks - shift) % ranks;
    const int count = random() % 200 == 0 ? 10 : 1 + static_cast<int>(random() % 2);
    std::vector<std::vector<std::uint8_t>> out;
    std::vector<MPI_Request> sends(count);
    for (int i = 0; i < count; ++i) {
      const std::size_t longest = random() % 500 == 0 ? 400'000 : random() % 8 == 0 ? 40'000 : 2000;
      out.push_back(pattern(random() % longest, round + i + me));
      CHECK_MPI(MPI_Isend(out[i].data(), out[i].size(), MPI_BYTE, (me + shift) % ranks, i, world,
                          &sends[i]));
    }
    for (int i = 0; i < count; ++i) {
      std::vector<std::uint8_t> in(out[i].size());
      MPI_Status status;
      CHECK_MPI(MPI_Recv(in.data(), in.size(), MPI_BYTE, from, MPI_ANY_TAG, world, &status));
      CHECK_EQ(status.MPI_TAG, i);
      CHECK(in == pattern(in.size(), round + i + from));
    }
    CHECK_MPI(MPI_Waitall(count, sends.data(), MPI_STATUSES_IGNORE));
    int sum = round + me;
    CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, world));
    CHECK_EQ(sum, round * ranks + ranks * (ranks - 1) / 2);
  }
}

CASE(traffic_keeps_its_order_on_a_bad_network) {
  if (me < 2) talk_until_postcards();
  fate = [](const Datagram& datagram) {
    static std::mt19937 random(static_cast<int>(number("seed", 1)) + me);
    static Datagram old;
    if (random() % 10 == 0) old = datagram;
    if (random() % 10 == 0) old.send();
    return random() % 300 == 0 ? lose(datagram) : datagram.send();
  };
  trade_at_random(400);
}

// A long message is cut into packets and joined again, and needs no engine either.
CASE(long_postcards_pass_while_the_engines_are_stopped) {
  talk_until_postcards();
  stop_process(getppid());
  for (int bytes = 1000; bytes < 40'000; bytes += 1001) {
    auto data = pattern(bytes, bytes);
    if (me == 0) CHECK_MPI(MPI_Send(data.data(), bytes, MPI_BYTE, 1, 0, world));
    if (me == 1) {
      data.assign(bytes, 0);
      MPI_Request request;
      CHECK_MPI(MPI_Irecv(data.data(), bytes, MPI_BYTE, 0, 0, world, &request));
      spin_on(request);
      CHECK(data == pattern(bytes, bytes));
      send_number(bytes, 0);
    } else {
      CHECK_EQ(spin_for_number(1), bytes);
    }
  }
  kill(getppid(), SIGCONT);
}

CASE(traffic_needs_no_datagrams) {
  fate = lose;
  trade_at_random(200);
  CHECK(datagrams > 0 && datagrams < 10 * ranks);
}

CASE(a_lost_postcard_arrives_while_its_sender_is_away) {
  talk_until_postcards();
  if (me == 0) {
    fate = lose;
    send_postcard(7, 1);
    await_file("received");
  } else {
    CHECK_EQ(receive_number(0), 7);
    touch("received");
  }
}

CASE(a_lost_postcard_arrives_before_the_news_of_its_senders_death) {
  talk_until_postcards();
  if (me == 0) {
    fate = lose;
    send_postcard(7, 1);
    fate = nullptr;
    send_number(8, 1);
    raise(SIGKILL);
  }
  CHECK_EQ(receive_number(0), 7);
  CHECK_EQ(receive_number(0), 8);
  CHECK_CLASS(MPI_Probe(0, 0, world, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
}

CASE(postcards_outlive_the_crash_of_their_machine) {
  const pid_t other = talk_until_postcards();
  if (me == 0) {
    await_file("away");
    for (int number = 0; number < 2; ++number) send_postcard(number, 1);
    kill(0, SIGKILL);
  }
  touch("away");
  await_end_of(other);
  CHECK_CLASS(MPI_Probe(0, 1, world, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
  for (int number = 0; number < 2; ++number) CHECK_EQ(receive_number(0), number);
}

// Rank 0 runs on without its engine, and so is never told. Rank 1 is outside MPI meanwhile.
CASE(an_expelled_machines_postcard_is_refused) {
  if (me < 2) talk_until_postcards();
  if (me == 0) {
    await_file("away");
    stop_process(getppid());
    await_file("expelled");
    send_postcard(7, 1);
    touch("sent");
    await_file("refused");
    kill(0, SIGKILL);
  } else if (me == 1) {
    touch("away");
    await_file("sent");
    CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_INT, 0, 0, world, MPI_STATUS_IGNORE),
                MPIX_ERR_PROC_FAILED);
    touch("refused");
  } else {
    CHECK_CLASS(MPI_Probe(0, 0, world, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
    touch("expelled");
  }
}

CASE(a_postcard_with_another_token_is_refused) {
  talk_until_postcards();
  fate = [](const Datagram& datagram) {
    Datagram forged = datagram;
    forged.bytes[datagrams % 16] ^= 1;
    forged.bytes[forged.bytes.size() - 8] ^= 1;  // in the number
    forged.send();
    return datagram.send();
  };
  for (int number = 0; number < 32; ++number) {
    send_postcard(number, 1 - me);
    CHECK_EQ(receive_number(1 - me), number);
  }
}

// No copy can leave while the sender's engine is stopped. If the receiver woke only by itself,
// twice a second, that machine would fall silent first.
CASE(a_postcard_wakes_its_receiver) {
  const pid_t other = talk_until_postcards();
  if (me == 0) stop_process(getppid());
  for (int number = 0; number < 12; ++number) {
    if (me == 1) CHECK_EQ(receive_number(0), number);
    if (me == 0) await_state(other, 'S');
    send_postcard(number, 1 - me);
    if (me == 0) CHECK_EQ(spin_for_number(1), number);
  }
  if (me == 0) kill(getppid(), SIGCONT);
}

CASE(threads_share_the_socket) {
  talk_until_postcards();
  const int before = datagrams;
  std::vector<std::jthread> threads;
  for (int tag = 1; tag <= 3; ++tag) {
    threads.emplace_back([tag] {
      for (int number = 0; number < 300; ++number) {
        if (number % 50 == 10 * tag + me) usleep(5'000);
        send_number(number, 1 - me, tag);
        CHECK_EQ(receive_number(1 - me, tag), number);
      }
    });
  }
  threads.clear();
  CHECK(datagrams > before);
}

}  // namespace

extern "C" [[gnu::visibility("default")]] ssize_t sendmsg(int fd, const msghdr* message,
                                                          int flags) {
  if (message->msg_name != nullptr) ++datagrams;
  if (message->msg_name == nullptr || fate == nullptr) {
    return syscall(SYS_sendmsg, fd, message, flags);
  }
  Datagram datagram{fd,
                    {static_cast<const char*>(message->msg_name), message->msg_namelen},
                    {static_cast<const char*>(message->msg_control), message->msg_controllen}};
  for (const iovec& part : std::span(message->msg_iov, message->msg_iovlen)) {
    datagram.bytes.append(static_cast<const char*>(part.iov_base), part.iov_len);
  }
  return fate(datagram);
}

int main(int argc, char** argv) { return run_program(argc, argv); }
