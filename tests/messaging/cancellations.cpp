// Rank 0 cancels sends to rank 1. Files order the steps, so a wait that needs the receiver hangs.
#include <sys/mman.h>

#include <algorithm>
#include <random>

#include "messaging/cues.hpp"

using namespace test;

namespace {

constexpr int kLarge = 4 << 20;

struct Form {
  decltype(&MPI_Isend) start;
  int bytes;
};
const std::vector<Form> kForms = {
    {MPI_Issend, 0}, {MPI_Issend, 4}, {MPI_Issend, 100'000}, {MPI_Isend, kLarge}};

bool was_cancelled(const MPI_Status& status) {
  int cancelled = 0;
  CHECK_MPI(MPI_Test_cancelled(&status, &cancelled));
  return cancelled != 0;
}

bool cancel(MPI_Request& request) {
  MPI_Status status;
  CHECK_MPI(MPI_Cancel(&request));
  CHECK_MPI(MPI_Wait(&request, &status));
  return was_cancelled(status);
}

int steps = 0;

// Runs `step` at one rank, while the other stays outside MPI.
void alone(int rank, auto step) {
  const std::string name = "step" + std::to_string(++steps);
  if (me == rank) {
    await_file(name);
    step();
    touch(name + "-done");
  } else {
    touch(name);
    await_file(name + "-done");
  }
}

}  // namespace

CASE(an_unmatched_send_is_cancelled) {
  enum Receiver : std::uint8_t { kHasPosted, kWillReceive, kWillProbe, kWillClaim };
  for (const Form& form : kForms) {
    for (const Receiver receiver : {kHasPosted, kWillReceive, kWillProbe, kWillClaim}) {
      auto data = pattern(form.bytes, me);
      MPI_Request request;
      const auto post = [&] {
        CHECK_MPI(MPI_Irecv(data.data(), form.bytes, MPI_BYTE, 0, 0, world, &request));
        // After an error, a long receive too is matched only in calls.
        if (receiver == kHasPosted)
          CHECK_CLASS(MPI_Send(nullptr, 0, MPI_BYTE, ranks, 0, world), MPI_ERR_RANK);
      };
      if (receiver == kHasPosted) alone(1, post);
      alone(0, [&] {
        CHECK_MPI(form.start(data.data(), form.bytes, MPI_BYTE, 1, 0, world, &request));
      });
      if (receiver != kHasPosted)
        alone(1, [] { CHECK_MPI(MPI_Probe(0, 0, world, MPI_STATUS_IGNORE)); });
      alone(0, [&] { CHECK(cancel(request)); });
      alone(1, [&] {
        int found = 0;
        MPI_Message message;
        if (receiver == kWillReceive) post();
        if (receiver == kWillClaim) {
          CHECK_MPI(MPI_Improbe(0, 0, world, &found, &message, MPI_STATUS_IGNORE));
        } else {
          CHECK_MPI(MPI_Iprobe(0, 0, world, &found, MPI_STATUS_IGNORE));
        }
        CHECK(!found);
        if (receiver == kHasPosted || receiver == kWillReceive) CHECK(cancel(request));
        CHECK(data == pattern(form.bytes, me));
      });
    }
  }
}

// Between machines the receive is matched between calls, before or after the cancellation.
CASE(a_long_send_is_cancelled_or_delivered_whole) {
  for (const int microseconds : {0, 100, 500, 1000, 2000, 20000}) {
    auto data = pattern(kLarge, me);
    MPI_Request request;
    int is_cancelled = 0;
    alone(1, [&] { CHECK_MPI(MPI_Irecv(data.data(), kLarge, MPI_BYTE, 0, 0, world, &request)); });
    alone(0, [&] {
      CHECK_MPI(MPI_Isend(data.data(), kLarge, MPI_BYTE, 1, 0, world, &request));
      usleep(microseconds);
      is_cancelled = cancel(request) ? 1 : 0;
      std::ranges::fill(data, 0);
    });
    CHECK_MPI(MPI_Bcast(&is_cancelled, 1, MPI_INT, 0, world));
    if (me == 1) {
      if (is_cancelled != 0) CHECK(cancel(request));
      CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
      CHECK(data == pattern(kLarge, is_cancelled != 0 ? me : 0));
    }
    barrier();
  }
}

CASE(a_matched_send_ends_from_a_copy) {
  for (const Form& form : kForms) {
    for (const bool is_claimed : {false, true}) {
      auto data = pattern(form.bytes, me);
      MPI_Request request;
      MPI_Message message;
      alone(0, [&] {
        CHECK_MPI(form.start(data.data(), form.bytes, MPI_BYTE, 1, 0, world, &request));
      });
      alone(1, [&] {
        if (is_claimed) {
          CHECK_MPI(MPI_Mprobe(0, 0, world, &message, MPI_STATUS_IGNORE));
        } else {
          CHECK_MPI(MPI_Probe(0, 0, world, MPI_STATUS_IGNORE));
          CHECK_MPI(MPI_Irecv(data.data(), form.bytes, MPI_BYTE, 0, 0, world, &request));
        }
      });
      alone(0, [&] {
        CHECK(!cancel(request));
        std::ranges::fill(data, 0);
      });
      if (me == 1) {
        if (is_claimed)
          CHECK_MPI(MPI_Imrecv(data.data(), form.bytes, MPI_BYTE, &message, &request));
        CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
        CHECK(data == pattern(form.bytes, 0));
      }
      barrier();
    }
  }
}

CASE(a_persistent_send_starts_again_beside_its_copy) {
  auto data = pattern(kLarge, 7);
  MPI_Request request;
  MPI_Message message;
  alone(0, [&] {
    CHECK_MPI(MPI_Ssend_init(data.data(), kLarge, MPI_BYTE, 1, 0, world, &request));
    CHECK_MPI(MPI_Start(&request));
  });
  alone(1, [&] { CHECK_MPI(MPI_Mprobe(0, 0, world, &message, MPI_STATUS_IGNORE)); });
  alone(0, [&] {
    CHECK(!cancel(request));
    CHECK_MPI(MPI_Start(&request));
    CHECK(cancel(request));
    std::ranges::copy(pattern(kLarge, 8), data.begin());
    int done = 0;
    CHECK_MPI(MPI_Start(&request));
    CHECK_MPI(MPI_Test(&request, &done, MPI_STATUS_IGNORE));
    CHECK(!done);
  });
  if (me == 0) {
    CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
    CHECK_MPI(MPI_Request_free(&request));
    return;
  }
  CHECK_MPI(MPI_Recv(data.data(), kLarge, MPI_BYTE, 0, 0, world, MPI_STATUS_IGNORE));
  CHECK(data == pattern(kLarge, 8));
  CHECK_MPI(MPI_Mrecv(data.data(), kLarge, MPI_BYTE, &message, MPI_STATUS_IGNORE));
  CHECK(data == pattern(kLarge, 7));
}

CASE(a_cancelled_exchange_sends_from_a_copy) {
  auto data = pattern(kLarge, me);
  alone(0, [&] {
    MPI_Request request;
    CHECK_MPI(MPI_Isendrecv(data.data(), kLarge, MPI_BYTE, 1, 0, nullptr, 0, MPI_BYTE, 1, 0, world,
                            &request));
    CHECK(cancel(request));
    std::ranges::fill(data, 0);
  });
  if (me == 0) return;
  CHECK_MPI(MPI_Recv(data.data(), kLarge, MPI_BYTE, 0, 0, world, MPI_STATUS_IGNORE));
  CHECK(data == pattern(kLarge, 0));
}

// Neither the inbox nor the mailbox's list has room for them all.
CASE(thousands_of_sends_are_cancelled) {
  constexpr int kSends = 5000;
  int number = 0;
  MPI_Request request;
  alone(1, [&] { CHECK_MPI(MPI_Irecv(&number, 1, MPI_INT, 0, 1, world, &request)); });
  alone(0, [] {
    std::vector<MPI_Request> requests(kSends);
    std::vector<MPI_Status> statuses(kSends);
    // The first to be offered is the one that could match, and the last to be withdrawn.
    for (int i = 1; i <= kSends; ++i)
      CHECK_MPI(MPI_Issend(&ranks, 1, MPI_INT, 1, i, world, &requests[kSends - i]));
    for (MPI_Request& each : requests) CHECK_MPI(MPI_Cancel(&each));
    CHECK_MPI(MPI_Waitall(kSends, requests.data(), statuses.data()));
    CHECK(std::ranges::all_of(statuses, was_cancelled));
    send_number(77, 1, 1);
  });
  if (me == 0) return;
  CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
  CHECK_EQ(number, 77);
  CHECK_MPI(MPI_Iprobe(0, MPI_ANY_TAG, world, &number, MPI_STATUS_IGNORE));
  CHECK_EQ(number, 0);
}

// A page fault holds the receiver between its match and its word to the sender.
CASE(a_cancellation_meets_its_match) {
  static void* page = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (me == 0) {
    MPI_Request request;
    CHECK_MPI(MPI_Issend(&ranks, 1, MPI_INT, 1, 0, world, &request));
    await_file("matching");
    CHECK(!cancel(request));
    return touch("answered");
  }
  CHECK_MPI(MPI_Probe(0, 0, world, MPI_STATUS_IGNORE));  // so that the match stores its bytes
  const auto before = signal(SIGSEGV, [](int) {
    touch("matching");
    await_file("answered");
    mprotect(page, 1, PROT_READ | PROT_WRITE);
  });
  CHECK_MPI(MPI_Recv(page, 1, MPI_INT, 0, 0, world, MPI_STATUS_IGNORE));
  signal(SIGSEGV, before);
  CHECK_EQ(*static_cast<int*>(page), ranks);
}

CASE(each_raced_send_is_either_cancelled_or_received) {
  constexpr int kSends = 1000;
  constexpr int kLongest = 100'000;
  std::minstd_rand random(me + 1);
  const auto dawdle = [&] {
    for (const double end = now() + 1e-6 * static_cast<double>(random() % 100); now() < end;)
      continue;
  };
  std::vector<int> data(kLongest);
  std::vector<int> delivered;
  if (me == 0) {
    for (int i = 0; i < kSends; ++i) {
      const int count = i % 8 == 0 ? kLongest : 1;
      MPI_Request request;
      std::fill_n(data.begin(), count, i);
      CHECK_MPI(MPI_Issend(data.data(), count, MPI_INT, 1, 0, world, &request));
      dawdle();
      if (!cancel(request)) delivered.push_back(i);
    }
    CHECK_MPI(MPI_Send_c(delivered.data(), std::ssize(delivered), MPI_INT, 1, 1, world));
    return;
  }
  for (MPI_Status status;; delivered.push_back(data[0])) {
    dawdle();
    if (random() % 2 == 0) {
      MPI_Message message;
      CHECK_MPI(MPI_Mprobe(0, MPI_ANY_TAG, world, &message, &status));
      CHECK_MPI(MPI_Mrecv(data.data(), kLongest, MPI_INT, &message, &status));
    } else {
      CHECK_MPI(MPI_Recv(data.data(), kLongest, MPI_INT, 0, MPI_ANY_TAG, world, &status));
    }
    const int count = count_of(status, MPI_INT);
    if (status.MPI_TAG == 1) {
      CHECK(std::vector(data.begin(), data.begin() + count) == delivered);
      printf("%d of %d were cancelled\n", kSends - count, kSends);
      return;
    }
    CHECK_EQ(std::count(data.begin(), data.begin() + count, data[0]), count);
  }
}

int main(int argc, char** argv) { return run_program(argc, argv); }
