// Point-to-point messages between live ranks. Needs an even number of ranks.
#include <algorithm>
#include <numeric>
#include <random>

#include "harness/sleepers.hpp"
#include "messaging/support.hpp"

using namespace test;

namespace {

constexpr int kLarge = 1'600'000;  // too long to be sent eagerly

int partner() { return me ^ 1; }
bool sending() { return me % 2 == 0; }

CASE(every_size_arrives_whole) {
  for (const int bytes : {0, 1, 7, 4096, 16384, 16385, 65536, 65537, 262144, 262145, 1536 << 10,
                          2 << 20, (9 << 20) + 3}) {
    const auto out = pattern(bytes, me);
    std::vector<std::uint8_t> in(bytes + 1, 0xee);
    MPI_Status status;
    CHECK_MPI(MPI_Sendrecv(out.data(), bytes, MPI_BYTE, (me + 1) % ranks, 5, in.data(), bytes + 1,
                           MPI_BYTE, MPI_ANY_SOURCE, 5, world, &status));
    CHECK_EQ(status.MPI_SOURCE, (me + ranks - 1) % ranks);
    CHECK_EQ(count_of(status), bytes);
    CHECK_EQ(in.back(), 0xee);
    in.pop_back();
    CHECK(in == pattern(bytes, status.MPI_SOURCE));
    CHECK_MPI(MPI_Sendrecv_replace(in.data(), bytes, MPI_BYTE, status.MPI_SOURCE, 6,
                                   (me + 1) % ranks, 6, world, &status));
    CHECK(in == out);
  }
}

// Sizes on both sides of each limit, with receives posted before, during and after the arrival.
CASE(mixed_sizes_keep_their_order) {
  constexpr int kMessages = 300;
  std::mt19937 random(11);
  std::vector<std::vector<std::uint8_t>> buffers;
  std::vector<MPI_Request> requests(kMessages);
  for (int i = 0; i < kMessages; ++i) {
    const int bytes = static_cast<int>(random() % (1 << (5 + i % 16)));
    const auto send = random() % 5 == 0 ? MPI_Issend : MPI_Isend;
    std::uint8_t* data = buffers.emplace_back(pattern(bytes, sending() ? i : 0)).data();
    int found = 0;
    if (sending()) {
      CHECK_MPI(send(data, bytes, MPI_BYTE, partner(), 0, world, &requests[i]));
    } else {
      if (i % 7 == 0) CHECK_MPI(MPI_Probe(partner(), 0, world, MPI_STATUS_IGNORE));
      if (i % 2 == 0) CHECK_MPI(MPI_Iprobe(partner(), 1, world, &found, MPI_STATUS_IGNORE));
      CHECK_MPI(MPI_Irecv(data, bytes, MPI_BYTE, partner(), 0, world, &requests[i]));
    }
  }
  CHECK_MPI(MPI_Waitall(kMessages, requests.data(), MPI_STATUSES_IGNORE));
  for (int i = 0; i < kMessages; ++i) CHECK(buffers[i] == pattern(buffers[i].size(), i));
}

CASE(strided_types_may_be_freed_at_once) {
  for (const int blocks : {10, 50'000}) {
    MPI_Datatype type;
    MPI_Type_vector(blocks, 3, sending() ? 4 : 5, MPI_INT, &type);
    MPI_Type_commit(&type);
    std::vector<int> data(blocks * 5, -1);
    MPI_Request request;
    if (sending()) {
      std::iota(data.begin(), data.end(), 0);
      CHECK_MPI(MPI_Isend(data.data(), 1, type, partner(), 0, world, &request));
    } else {
      CHECK_MPI(MPI_Irecv(data.data(), 1, type, partner(), 0, world, &request));
    }
    MPI_Type_free(&type);
    CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
    for (int i = 0; !sending() && i < blocks * 5; ++i) {
      CHECK_EQ(data[i], i % 5 < 3 ? i / 5 * 4 + i % 5 : -1);
    }
  }
}

// Random tags, sizes and wildcards, against the standard's rule applied to plain lists.
CASE(matching_follows_the_order_of_sending_and_posting) {
  constexpr int kMessages = 3000;
  std::mt19937 random(7);
  std::vector<int> tags(kMessages);
  for (int& tag : tags) tag = static_cast<int>(random() % 40);
  std::vector<int> numbers(kMessages);
  std::vector<MPI_Request> requests(kMessages);
  for (const bool posted_first : {false, true}) {
    if (sending()) {
      std::iota(numbers.begin(), numbers.end(), 0);
      if (posted_first) hear(partner());
      for (int i = 0; i < kMessages; ++i) {
        const auto send = i % 7 == 0 ? MPI_Issend : MPI_Isend;
        CHECK_MPI(send(&numbers[i], 1, MPI_INT, partner(), tags[i], world, &requests[i]));
      }
      if (!posted_first) tell(partner());
      CHECK_MPI(MPI_Waitall(kMessages, requests.data(), MPI_STATUSES_IGNORE));
      continue;
    }
    if (!posted_first) hear(partner());
    std::vector<int> left(kMessages);
    std::iota(left.begin(), left.end(), 0);
    std::vector<int> expected;
    for (MPI_Request& request : requests) {
      const int tag = random() % 4 == 0 ? MPI_ANY_TAG : tags[left[random() % left.size()]];
      const int source = random() % 2 == 0 ? MPI_ANY_SOURCE : partner();
      CHECK_MPI(MPI_Irecv(&numbers[expected.size()], 1, MPI_INT, source, tag, world, &request));
      const auto first =
          std::ranges::find_if(left, [&](int i) { return tag == MPI_ANY_TAG || tags[i] == tag; });
      expected.push_back(*first);
      left.erase(first);
    }
    if (posted_first) tell(partner());
    CHECK_MPI(MPI_Waitall(kMessages, requests.data(), MPI_STATUSES_IGNORE));
    CHECK(std::equal(expected.begin(), expected.end(), numbers.begin()));
  }
}

// A search of either queue from its front would take 20,000,000,000 steps.
CASE(long_queues_match_in_reverse) {
  constexpr int kMessages = 200'000;
  std::vector<int> numbers(kMessages);
  std::vector<MPI_Request> requests(kMessages);
  for (int i = 0; i < kMessages && me < 2; ++i) {
    if (sending()) {
      numbers[i] = i;
      CHECK_MPI(MPI_Isend(&numbers[i], 1, MPI_INT, 1, i + 1000, world, &requests[i]));
    } else {
      const int last = kMessages - 1 - i;
      CHECK_MPI(MPI_Irecv(&numbers[last], 1, MPI_INT, 0, last + 1000, world, &requests[i]));
    }
  }
  if (me >= 2) return;
  CHECK_MPI(MPI_Waitall(kMessages, requests.data(), MPI_STATUSES_IGNORE));
  for (int i = 0; i < kMessages; ++i) CHECK_EQ(numbers[i], i);
}

CASE(a_long_message_is_truncated_with_an_error) {
  for (const int bytes : {100, 200'000, 1'000'000, kLarge, 4 * kLarge}) {
    auto data = pattern(bytes, 1);
    if (sending()) {
      CHECK_MPI(MPI_Send(data.data(), bytes, MPI_BYTE, partner(), 0, world));
      continue;
    }
    std::vector<std::uint8_t> in(bytes, 0);
    CHECK_CLASS(MPI_Recv(in.data(), bytes / 2, MPI_BYTE, partner(), 0, world, MPI_STATUS_IGNORE),
                MPI_ERR_TRUNCATE);
    std::fill(data.begin() + bytes / 2, data.end(), 0);
    CHECK(in == data);
  }
}

CASE(a_synchronous_send_waits_for_its_receive) {
  int value = 42;
  if (sending()) {
    MPI_Request request;
    int done = 1;
    CHECK_MPI(MPI_Issend(&value, 1, MPI_INT, partner(), 0, world, &request));
    hear(partner());
    CHECK_MPI(MPI_Test(&request, &done, MPI_STATUS_IGNORE));
    CHECK(!done);
    tell(partner());
    CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
  } else {
    CHECK_MPI(MPI_Probe(partner(), 0, world, MPI_STATUS_IGNORE));
    tell(partner());
    hear(partner());
    CHECK_MPI(MPI_Recv(&value, 1, MPI_INT, partner(), 0, world, MPI_STATUS_IGNORE));
  }
}

CASE(a_matched_probe_hides_its_message) {
  const auto data = pattern(kLarge, 3);
  if (sending()) {
    CHECK_MPI(MPI_Send(data.data(), kLarge, MPI_BYTE, partner(), 8, world));
    return;
  }
  MPI_Message message;
  MPI_Status status;
  int found = 1;
  CHECK_MPI(MPI_Mprobe(partner(), MPI_ANY_TAG, world, &message, &status));
  CHECK_EQ(status.MPI_TAG, 8);
  CHECK_MPI(MPI_Iprobe(partner(), 8, world, &found, MPI_STATUS_IGNORE));
  CHECK(!found);
  std::vector<std::uint8_t> in(count_of(status));
  CHECK_MPI(MPI_Mrecv(in.data(), kLarge, MPI_BYTE, &message, &status));
  CHECK(in == data && message == MPI_MESSAGE_NULL);
}

CASE(cancelled_operations_move_nothing) {
  int value = sending() ? 1 : 0;
  MPI_Request request;
  MPI_Status status;
  int cancelled = 0;
  if (sending()) {
    CHECK_MPI(MPI_Issend(&value, 1, MPI_INT, partner(), 1, world, &request));
  } else {
    CHECK_MPI(MPI_Irecv(&value, 1, MPI_INT, partner(), 2, world, &request));
  }
  CHECK_MPI(MPI_Cancel(&request));
  CHECK_MPI(MPI_Wait(&request, &status));
  MPI_Test_cancelled(&status, &cancelled);
  CHECK(cancelled);
  if (sending()) {
    hear(partner());
    CHECK_MPI(MPI_Send(&value, 1, MPI_INT, partner(), 2, world));
  } else {
    int other = 0;
    tell(partner());
    CHECK_MPI(MPI_Probe(partner(), 2, world, &status));
    CHECK_MPI(MPI_Recv(&other, 1, MPI_INT, partner(), MPI_ANY_TAG, world, &status));
    CHECK(status.MPI_TAG == 2 && other == 1 && value == 0);
  }
}

CASE(a_send_to_oneself_is_cancelled_at_once) {
  MPI_Request request;
  MPI_Status status;
  int flag = 0;
  CHECK_MPI(MPI_Issend(&me, 1, MPI_INT, me, 0, world, &request));
  CHECK_MPI(MPI_Cancel(&request));
  CHECK_MPI(MPI_Test(&request, &flag, &status));
  CHECK(flag);
  MPI_Test_cancelled(&status, &flag);
  CHECK(flag);
}

CASE(persistent_and_partitioned_requests_restart) {
  int out[4] = {};
  int in[4];
  MPI_Request requests[4];
  CHECK_MPI(MPI_Send_init(out, 2, MPI_INT, partner(), 0, world, &requests[0]));
  CHECK_MPI(
      MPI_Psend_init(out + 2, 2, 1, MPI_INT, partner(), 0, world, MPI_INFO_NULL, &requests[1]));
  const auto precv_init = sending() ? MPI_Precv_init : MPI_Precv_init_c;
  CHECK_MPI(precv_init(in + 2, 1, 2, MPI_INT, partner(), 0, world, MPI_INFO_NULL, &requests[2]));
  CHECK_MPI(MPI_Recv_init(in, 2, MPI_INT, partner(), 0, world, &requests[3]));
  for (int round = 0; round < 5; ++round) {
    out[0] = out[1] = round;
    CHECK_MPI(MPI_Startall(4, requests));
    CHECK_CLASS(MPI_Start(&requests[0]), MPI_ERR_REQUEST);
    for (const int partition : {1, 0}) {
      out[2 + partition] = round + 10 + partition;
      CHECK_MPI(MPI_Pready(partition, requests[1]));
    }
    CHECK_MPI(MPI_Waitall(4, requests, MPI_STATUSES_IGNORE));
    CHECK(std::ranges::equal(in, out));
  }
  int index = 0;
  CHECK_MPI(MPI_Waitany(4, requests, &index, MPI_STATUS_IGNORE));
  CHECK_EQ(index, MPI_UNDEFINED);
  for (MPI_Request& request : requests) CHECK_MPI(MPI_Request_free(&request));
}

CASE(buffered_sends_need_room_and_no_receiver) {
  auto data = pattern(kLarge, me);
  CHECK_CLASS(MPI_Bsend(data.data(), 1, MPI_BYTE, partner(), 0, world), MPI_ERR_BUFFER);
  std::vector<char> buffer(kLarge + MPI_BSEND_OVERHEAD);
  CHECK_MPI(MPI_Buffer_attach(buffer.data(), kLarge + MPI_BSEND_OVERHEAD));
  CHECK_MPI(MPI_Bsend(data.data(), kLarge, MPI_BYTE, partner(), 0, world));
  CHECK_CLASS(MPI_Bsend(data.data(), kLarge, MPI_BYTE, partner(), 0, world), MPI_ERR_BUFFER);
  CHECK_MPI(MPI_Barrier(world));
  CHECK_MPI(MPI_Recv(data.data(), kLarge, MPI_BYTE, partner(), 0, world, MPI_STATUS_IGNORE));
  CHECK(data == pattern(kLarge, partner()));
  void* address = nullptr;
  int size = 0;
  CHECK_MPI(MPI_Buffer_detach(&address, &size));
  CHECK(address == buffer.data() && size == kLarge + MPI_BSEND_OVERHEAD);
}

CASE(a_freed_send_still_arrives) {
  auto data = pattern(kLarge, sending() ? 9 : 0);
  if (sending()) {
    MPI_Request request;
    CHECK_MPI(MPI_Isend(data.data(), kLarge, MPI_BYTE, partner(), 0, world, &request));
    CHECK_MPI(MPI_Request_free(&request));
    hear(partner());
  } else {
    CHECK_MPI(MPI_Recv(data.data(), kLarge, MPI_BYTE, partner(), 0, world, MPI_STATUS_IGNORE));
    CHECK(data == pattern(kLarge, 9));
    tell(partner());
  }
}

CASE(a_generalized_request_runs_its_callbacks) {
  int frees = 0;
  MPI_Request request;
  MPI_Status status;
  int done = 1;
  CHECK_MPI(MPI_Grequest_start(
      [](void*, MPI_Status* out) { return MPI_Status_set_elements(out, MPI_INT, 3); },
      [](void* count) { return ++*static_cast<int*>(count), 0; }, [](void*, int) { return 0; },
      &frees, &request));
  CHECK_MPI(MPI_Test(&request, &done, &status));
  CHECK(!done);
  CHECK_MPI(MPI_Grequest_complete(request));
  CHECK_MPI(MPI_Wait(&request, &status));
  CHECK(count_of(status, MPI_INT) == 3 && frees == 1);
}

CASE(bad_arguments_are_refused) {
  int value = 0;
  MPI_Status status;
  MPI_Request request;
  CHECK_CLASS(MPI_Send(&value, 1, MPI_INT, ranks, 0, world), MPI_ERR_RANK);
  CHECK_CLASS(MPI_Send(&value, 1, MPI_INT, MPI_ANY_SOURCE, 0, world), MPI_ERR_RANK);
  CHECK_CLASS(MPI_Send(&value, 1, MPI_INT, 0, MPI_ANY_TAG, world), MPI_ERR_TAG);
  CHECK_CLASS(MPI_Send(&value, -1, MPI_INT, 0, 0, world), MPI_ERR_COUNT);
  CHECK_CLASS(MPI_Send(nullptr, 1, MPI_INT, 0, 0, world), MPI_ERR_BUFFER);
  CHECK_CLASS(MPI_Recv(&value, 1, MPI_DATATYPE_NULL, 0, 0, world, &status), MPI_ERR_TYPE);
  CHECK_CLASS(MPI_Recv(&value, 1, MPI_INT, 0, 0, MPI_COMM_NULL, &status), MPI_ERR_COMM);
  CHECK_MPI(MPI_Irecv(&value, 1, MPI_INT, MPI_PROC_NULL, 0, world, &request));
  MPI_Request stale = request;
  CHECK_MPI(MPI_Wait(&request, &status));
  CHECK(status.MPI_SOURCE == MPI_PROC_NULL && count_of(status) == 0);
  CHECK_CLASS(MPI_Wait(&stale, &status), MPI_ERR_REQUEST);
}

// The receiver takes nothing, so the sends that finish are exactly the ones that were buffered.
CASE(credit_is_generous_and_bounded) {
  constexpr int kMessages = 4096;
  constexpr int kBytes = 4096;
  auto data = pattern(kBytes, 2);
  MPI_Comm comm;
  CHECK_MPI(MPI_Comm_dup(world, &comm));
  if (sending()) {
    std::vector<MPI_Request> requests(kMessages);
    std::vector<int> indices(kMessages);
    for (MPI_Request& request : requests) {
      CHECK_MPI(MPI_Isend(data.data(), kBytes, MPI_BYTE, partner(), 0, comm, &request));
    }
    int finished = 0;
    CHECK_MPI(
        MPI_Testsome(kMessages, requests.data(), &finished, indices.data(), MPI_STATUSES_IGNORE));
    CHECK_MSG(finished * kBytes > 1 << 20 && finished * kBytes <= 2 << 20, "%d finished", finished);
    tell(partner());
    CHECK_MPI(MPI_Waitall(kMessages, requests.data(), MPI_STATUSES_IGNORE));
  } else {
    hear(partner());
    for (int i = 0; i < kMessages; ++i) {
      CHECK_MPI(MPI_Recv(data.data(), kBytes, MPI_BYTE, partner(), 0, comm, MPI_STATUS_IGNORE));
    }
    CHECK(data == pattern(kBytes, 2));
  }
  CHECK_MPI(MPI_Comm_free(&comm));
}

// Nobody is in a call while these leave, so they overflow the local rings and then the sender's
// send pool.
CASE(sleeping_receivers_get_everything_in_order) {
  constexpr int kMessages = 180;
  const auto bytes_of = [](int i) { return i % 3 == 0 ? 16 : 16384 - i; };
  pid_t sender = getpid();
  CHECK_MPI(MPI_Barrier(world));
  CHECK_MPI(MPI_Bcast(&sender, 1, MPI_INT, 0, world));
  for (int i = 0; me == 0 && i < kMessages; ++i) {
    for (int to = 1; to < ranks; ++to) {
      CHECK_MPI(MPI_Send(pattern(bytes_of(i), i + to).data(), bytes_of(i), MPI_BYTE, to, 0, world));
    }
  }
  if (me == 0) return;
  await_state(sender, 'S');  // it has sent all that it can
  for (int i = 0; i < kMessages; ++i) {
    std::vector<std::uint8_t> data(bytes_of(i));
    CHECK_MPI(MPI_Recv(data.data(), bytes_of(i), MPI_BYTE, 0, 0, world, MPI_STATUS_IGNORE));
    CHECK(data == pattern(bytes_of(i), i + me));
  }
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
