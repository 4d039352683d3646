// Messages between ranks of different machines. The cues are files in the current folder.
#include <random>
#include <string>
#include <thread>

#include "messaging/cues.hpp"

using namespace test;

namespace {

// Ranks 0 and 1 talk for a while. Returns the other's process.
pid_t talk() {
  const int other = 1 - me;
  for (int round = 0; round < 50; ++round) {
    send_number(round, other);
    CHECK_EQ(receive_number(other), round);
  }
  send_number(getpid(), other);
  return receive_number(other);
}

// It may stay a zombie, if nobody reaps orphans.
void await_end_of(pid_t process) {
  const std::string program = "/proc/" + std::to_string(process) + "/exe";
  while (access(program.c_str(), F_OK) == 0) usleep(1'000);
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

// It goes on for as long as the file `while=` exists.
CASE(traffic_keeps_its_order) {
  for (int goes_on = 1; goes_on != 0;) {
    trade_at_random(400);
    goes_on = access(option("while", "").c_str(), F_OK) == 0 ? 1 : 0;
    CHECK_MPI(MPI_Bcast(&goes_on, 1, MPI_INT, 0, world));
  }
}

CASE(a_message_arrives_while_its_sender_is_away) {
  talk();
  if (me == 0) {
    send_number(7, 1);
    await_file("received");
  } else {
    CHECK_EQ(receive_number(0), 7);
    touch("received");
  }
}

CASE(a_message_arrives_before_the_news_of_its_senders_death) {
  talk();
  if (me == 0) {
    send_number(7, 1);
    send_number(8, 1);
    raise(SIGKILL);
  }
  CHECK_EQ(receive_number(0), 7);
  CHECK_EQ(receive_number(0), 8);
  CHECK_CLASS(MPI_Probe(0, 0, world, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
}

// Rank 1 is outside MPI while the messages and the crash come.
CASE(messages_outlive_the_crash_of_their_machine) {
  MPI_Win win = MPI_WIN_NULL;
  CHECK_MPI(MPI_Win_create(nullptr, 0, 1, MPI_INFO_NULL, world, &win));
  const pid_t other = talk();
  if (me == 0) {
    await_file("away");
    for (int number = 0; number < 2; ++number) send_number(number, 1);
    CHECK_MPI(MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, win));
    CHECK_MPI(MPI_Win_flush(1, win));  // by the same link, so they have arrived
    kill(0, SIGKILL);
  }
  touch("away");
  await_end_of(other);
  CHECK_CLASS(MPI_Probe(0, 1, world, MPI_STATUS_IGNORE), MPIX_ERR_PROC_FAILED);
  for (int number = 0; number < 2; ++number) CHECK_EQ(receive_number(0), number);
}

// Rank 0 runs on without its engine, and so is never told. Rank 1 is outside MPI meanwhile.
CASE(an_expelled_machines_message_is_refused) {
  if (me < 2) talk();
  if (me == 0) {
    await_file("away");
    const pid_t agent = stop_own_engine();
    await_file("expelled");
    send_number(7, 1);
    resume_own_engine(agent);
    CHECK_CLASS(MPI_Probe(1, 0, world, MPI_STATUS_IGNORE), MPIX_ERR_UNREACHABLE);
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

CASE(threads_keep_their_order) {
  talk();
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
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
