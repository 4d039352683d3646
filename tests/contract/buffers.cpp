// The buffers of receives and reads that have failed, while the rest of their bytes is on its way.
#include <algorithm>

#include "stage.hpp"

using namespace test;

namespace {

constexpr int kReceiver = kTarget;
constexpr int kSender = 1;
constexpr int kMessageCells = 1 << 20;  // far more than may be in flight
constexpr int kReadCells = 1 << 14;     // more than one record, and well within an origin's credit
constexpr Cell kSent = 7;

void check_untouched(const std::vector<Cell>& buffer) {
  const auto touched = std::ssize(buffer) - std::ranges::count(buffer, kUntouched);
  CHECK_MSG(touched == 0, "%td cells were written after the error", touched);
}

void make_progress_for(double seconds) {
  int found = 0;
  for (const double end = now() + seconds; now() < end; sleep_for(0.002)) {
    CHECK_MPI(MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_SELF, &found, MPI_STATUS_IGNORE));
  }
}

template <class Call>
void once_reachable(Call call) {
  const double began = now();
  while (const int error = call()) {
    CHECK_CLASS(error, MPIX_ERR_UNREACHABLE);
    CHECK_WITHIN(2 * kBound, began);
    sleep_for(0.01);
  }
}

// The word arrives after all that its sender has sent before.
void send_word(int to) { CHECK_MPI(MPI_Send(nullptr, 0, MPI_BYTE, to, 1, MPI_COMM_WORLD)); }
void receive_word(int from) {
  CHECK_MPI(MPI_Recv(nullptr, 0, MPI_BYTE, from, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE));
}

// Of two ranks on two machines, neither has the majority to expel the other.
bool sender_survives() { return fault() == "revoke" || ranks == 2; }

int receivers_error() {
  if (fault() == "revoke") return MPIX_ERR_REVOKED;
  return sender_survives() ? MPIX_ERR_UNREACHABLE : MPIX_ERR_PROC_FAILED;
}

// It stays out of MPI from the first part until the receive has failed. It then finds the credit
// for that part before any news, and sends more.
void send_in_two_parts(MPI_Comm comm) {
  const std::vector<Cell> data(kMessageCells + 1, kSent);
  MPI_Datatype halves = MPI_DATATYPE_NULL;  // the gap makes it stream within a machine too
  MPI_Type_vector(2, kMessageCells / 2, kMessageCells / 2 + 1, MPI_INT64_T, &halves);
  MPI_Type_commit(&halves);
  MPI_Request request = MPI_REQUEST_NULL;
  CHECK_MPI(MPI_Isend(data.data(), 1, halves, kReceiver, 0, comm, &request));
  // After an error, the send goes on only in calls.
  CHECK_CLASS(MPI_Send(nullptr, 0, MPI_BYTE, ranks, 0, MPI_COMM_WORLD), MPI_ERR_RANK);
  cue("offered");
  receive_word(kReceiver);
  cue("streaming");
  await("reused");
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Type_free(&halves);
  cue("sent");
  if (!sender_survives()) await("never");
  if (fault() == "revoke") send_word(kReceiver);
}

void receive_the_first_part(MPI_Comm comm) {
  std::vector<Cell> buffer(kMessageCells);
  MPI_Request request = MPI_REQUEST_NULL;
  await("offered");
  CHECK_MPI(MPI_Probe(kSender, 0, comm, MPI_STATUS_IGNORE));
  CHECK_MPI(MPI_Irecv(buffer.data(), kMessageCells, MPI_INT64_T, kSender, 0, comm, &request));
  send_word(kSender);
  const double began = await("streaming");
  while (buffer[kMessageCells / 16] != kSent) {
    CHECK_WITHIN(kBound, began);
    make_progress_for(0.01);
  }
  // Only the sender's library knows where the first part ends, and asking would make it send more.
  for (std::ptrdiff_t seen = 0; seen != std::ranges::count(buffer, kSent);) {
    seen = std::ranges::count(buffer, kSent);
    make_progress_for(kQuiet);
  }

  if (!sender_survives()) doom(kSender);
  if (fault() == "revoke") {
    cue("revoke");
  } else {
    inject(kSender);
  }
  CHECK_CLASS(MPI_Wait(&request, MPI_STATUS_IGNORE), receivers_error());
  CHECK(buffer.back() != kSent);
  std::ranges::fill(buffer, kUntouched);
  cue("reused");

  if (fault() == "freeze") {
    make_progress_for(kQuiet);
    wake(kSender);
  }
  while (!is_fatal(fault()) && !cued("sent")) make_progress_for(0.01);
  if (fault() == "revoke") receive_word(kSender);
  make_progress_for(kQuiet);
  check_untouched(buffer);
}

// Every call that reads, each into its own part of `results`. The last sets cell 0 to kSent.
void read_in_every_way(const Window& window, std::vector<Cell>& results, MPI_Request* requests) {
  static const std::vector<Cell> ones(kReadCells, 1);
  static const Cell zero = 0;
  const MPI_Datatype type = MPI_INT64_T;
  const MPI_Win win = window.win;
  const int count = kReadCells;
  const auto part = [&](std::size_t index) { return &results[index * kReadCells]; };
  CHECK_MPI(MPI_Get(part(0), count, type, kTarget, kCell, count, type, win));
  CHECK_MPI(MPI_Rget(part(1), count, type, kTarget, kCell, count, type, win, &requests[0]));
  CHECK_MPI(MPI_Get_accumulate(ones.data(), count, type, part(2), count, type, kTarget, kCell,
                               count, type, MPI_SUM, win));
  CHECK_MPI(MPI_Rget_accumulate(ones.data(), 1, type, part(3), 1, type, kTarget, kCell, 1, type,
                                MPI_SUM, win, &requests[1]));
  CHECK_MPI(MPI_Fetch_and_op(ones.data(), part(4), type, kTarget, kCell, MPI_SUM, win));
  CHECK_MPI(MPI_Compare_and_swap(&kSent, &zero, part(5), type, kTarget, 0, win));
}

}  // namespace

// Besides the usual faults, `fault=revoke` has the bystander revoke the communicator.
CASE(failed_receive_leaves_its_buffer_alone) {
  MPI_Comm comm = MPI_COMM_NULL;
  CHECK_MPI(MPI_Comm_dup(MPI_COMM_WORLD, &comm));
  meet("duplicated");
  if (me == kSender) send_in_two_parts(comm);
  if (me == kReceiver) receive_the_first_part(comm);
  if (me == kBystander && fault() == "revoke") {
    await("revoke");
    CHECK_MPI(MPIX_Comm_revoke(comm));
  }
}

// The target applies the reads, but its answers cross the network only after they have failed.
// With `unlocked=1` their epoch has been closed by then.
CASE(failed_reads_leave_their_buffers_alone) {
  StagedWindow window((kReadCells + 1) * kCell);
  if (me == kTarget) {
    await_cell(window, 0, kSent);
    await("healed");
    return send_word(holder);
  }
  const bool unlocked = number("unlocked", 0) != 0;
  std::vector<Cell> results(6 * std::size_t{kReadCells});
  MPI_Request requests[2];
  window.hold(kTarget);
  cue("muffle");
  // The target serves this rank only within a lease, which each answer renews.
  for (; !cued("muffled"); sleep_for(0.01)) CHECK_MPI(window.get(kTarget, 0, &results.back()));
  read_in_every_way(window, results, requests);
  for (MPI_Request& request : requests) {
    CHECK_CLASS(MPI_Wait(&request, MPI_STATUS_IGNORE), MPIX_ERR_UNREACHABLE);
  }
  CHECK_CLASS(unlocked ? window.unlock(kTarget) : window.flush(kTarget), MPIX_ERR_UNREACHABLE);
  std::ranges::fill(results, kUntouched);
  wake(kTarget, "isolate");
  receive_word(kTarget);
  if (!unlocked) CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_UNREACHABLE);
  once_reachable([&] {
    std::vector<Report> reports;
    return window.try_reports(kTarget, &reports);
  });
  check_untouched(results);
}
