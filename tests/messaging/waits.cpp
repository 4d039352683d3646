// Every call that waits for another rank, each in a thread and on a communicator of its own. The
// rank `absent` makes none of them, and all must end when it dies, revokes or is cut off.
#include <functional>

#include "messaging/support.hpp"

using namespace test;

namespace {

constexpr int kLong = 1 << 20;  // ints

int absent = 0;

// What one call works with.
struct Tools {
  Tools() {
    CHECK_MPI(MPI_Comm_dup(world, &comm));
    MPI_Comm_group(comm, &everyone);
    MPI_Group_incl(everyone, 1, &absent, &theirs);
    MPI_Group_excl(everyone, 1, &absent, &ours);
  }

  int wait() { return MPI_Wait(&request, MPI_STATUS_IGNORE); }
  int start_and_wait() { return MPI_Start(&request), wait(); }
  int* data() { return buffer.resize(std::size_t{kLong} * ranks), buffer.data(); }
  MPI_Request* receive() {
    return MPI_Irecv(&value, 1, MPI_INT, absent, 0, comm, &request), &request;
  }
  int error_in_status(int code) const {
    return code == MPI_ERR_IN_STATUS ? status.MPI_ERROR : code;
  }

  MPI_Comm comm, half = MPI_COMM_NULL, made = MPI_COMM_NULL;
  MPI_Group everyone, ours, theirs;
  MPI_Win win = MPI_WIN_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Message message = MPI_MESSAGE_NULL;
  MPI_Status status{};
  int value = 0, other = 0;
  std::vector<int> buffer;
};

void make_busy(Tools& t) {
  for (int i = 0; i < 12; ++i) CHECK_MPI(MPI_Barrier(t.comm));
}
void make_ring(Tools& t) {
  const int periodic = 1;
  CHECK_MPI(MPI_Cart_create(t.comm, 1, &ranks, &periodic, 0, &t.comm));
}
void make_halves(Tools& t) { CHECK_MPI(MPI_Comm_split(t.comm, me == absent, 0, &t.half)); }
int join_halves(Tools& t, MPI_Comm* both) {
  return MPI_Intercomm_create(t.half, 0, t.comm, me != absent ? absent : absent == 0, 0, both);
}
void make_inter(Tools& t) {
  make_halves(t);
  CHECK_MPI(join_halves(t, &t.comm));
}
void make_window(Tools& t) {
  CHECK_MPI(MPI_Win_create(&t.value, sizeof t.value, 1, MPI_INFO_NULL, t.comm, &t.win));
  MPI_Win_set_errhandler(t.win, MPI_ERRORS_RETURN);
}

enum Trait { kOutlastsRevocation = 1, kPassesDeath = 2, kOutlastsDeath = 4, kNeverFails = 8 };

struct Call {
  const char* name;
  int (*make)(Tools&);
  void (*prepare)(Tools&) = nullptr;  // collective
  int traits = 0;
};

#define CALL(name, ...) #name, [](Tools & t) { return MPI_##name(__VA_ARGS__); }
#define AWAITED(name, ...) \
#name, [](Tools & t) { return MPI_##name(__VA_ARGS__, &t.request), t.wait(); }
#define STARTED(name, ...) \
#name, [](Tools & t) { return MPI_##name(__VA_ARGS__, &t.request), t.start_and_wait(); }

const Call kCalls[] = {
    {CALL(Recv, &t.value, 1, MPI_INT, absent, 0, t.comm, &t.status)},
    {CALL(Recv, &t.value, 1, MPI_INT, MPI_ANY_SOURCE, 0, t.comm, &t.status)},
    {CALL(Recv, &t.value, 1, MPI_INT, 0, 0, t.comm, &t.status), make_inter},
    {CALL(Send, t.data(), kLong, MPI_INT, absent, 0, t.comm)},
    {CALL(Ssend, &me, 1, MPI_INT, absent, 0, t.comm)},
    {CALL(Sendrecv, t.data(), kLong, MPI_INT, absent, 0, &t.value, 1, MPI_INT, MPI_ANY_SOURCE, 0, t.comm, &t.status)},
    {CALL(Sendrecv_replace, t.data(), kLong, MPI_INT, absent, 0, absent, 0, t.comm, &t.status)},
    {CALL(Probe, absent, 0, t.comm, &t.status)},
    {CALL(Mprobe, MPI_ANY_SOURCE, 0, t.comm, &t.message, &t.status)},
    {CALL(Waitany, 1, t.receive(), &t.other, &t.status)},
    {"Waitall", [](Tools& t) { return t.error_in_status(MPI_Waitall(1, t.receive(), &t.status)); }},
    {"Waitsome", [](Tools& t) { return t.error_in_status(MPI_Waitsome(1, t.receive(), &t.value, &t.other, &t.status)); }},
    {AWAITED(Issend, &me, 1, MPI_INT, absent, 0, t.comm)},
    {AWAITED(Isendrecv, &me, 1, MPI_INT, absent, 0, &t.value, 1, MPI_INT, absent, 0, t.comm)},
    {STARTED(Ssend_init, &me, 1, MPI_INT, absent, 0, t.comm)},
    {STARTED(Recv_init, &t.value, 1, MPI_INT, absent, 0, t.comm)},
    {STARTED(Psend_init, t.data(), 2, 1, MPI_INT, absent, 0, t.comm, MPI_INFO_NULL)},
    {STARTED(Precv_init, t.data(), 2, 1, MPI_INT, absent, 0, t.comm, MPI_INFO_NULL)},
    {"Comm_detach_buffer",
     [](Tools& t) {
       void* address = nullptr;
       MPI_Comm_attach_buffer(t.comm, MPI_BUFFER_AUTOMATIC, 0);
       MPI_Bsend(t.data(), kLong, MPI_INT, absent, 0, t.comm);
       return MPI_Comm_detach_buffer(t.comm, &address, &t.other);
     },
     nullptr, kNeverFails},

    {CALL(Barrier, t.comm)},
    {CALL(Barrier, t.comm), make_busy},
    {CALL(Barrier, t.comm), make_inter},
    {CALL(Bcast, t.data(), kLong, MPI_INT, absent, t.comm), make_busy},
    {CALL(Allreduce, MPI_IN_PLACE, t.data(), kLong, MPI_INT, MPI_SUM, t.comm), make_busy},
    {CALL(Alltoall, MPI_IN_PLACE, 1, MPI_INT, t.data(), 1, MPI_INT, t.comm)},
    {CALL(Neighbor_allgather, &me, 1, MPI_INT, t.data(), 1, MPI_INT, t.comm), make_ring},
    {AWAITED(Iallgather, &me, 1, MPI_INT, t.data(), 1, MPI_INT, t.comm)},
    {STARTED(Barrier_init, t.comm, MPI_INFO_NULL)},

    {CALL(Comm_dup, t.comm, &t.made)},
    {AWAITED(Comm_idup, t.comm, &t.made)},
    {CALL(Comm_split, t.comm, 0, 0, &t.made)},
    {CALL(Comm_create, t.comm, t.ours, &t.made)},
    {CALL(Comm_create_group, t.comm, t.everyone, 0, &t.made)},
    {"Intercomm_create", [](Tools& t) { return join_halves(t, &t.made); }, make_halves},
    {CALL(Intercomm_merge, t.comm, 0, &t.made), make_inter},
    {CALL(Cart_create, t.comm, 1, &ranks, &t.value, 1, &t.made)},
    {CALL(Cart_sub, t.comm, &t.value, &t.made), make_ring},
    {CALL(Dist_graph_create, t.comm, 1, &me, &(t.value = 1), &absent, MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &t.made)},
    {CALL(Dist_graph_create_adjacent, t.comm, 1, &me, MPI_UNWEIGHTED, 1, &me, MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &t.made)},
    {CALL(Comm_create_from_group, t.everyone, "one", MPI_INFO_NULL, MPI_ERRORS_RETURN, &t.made), nullptr, kOutlastsRevocation},
    {CALL(Intercomm_create_from_groups, t.ours, 0, t.theirs, 0, "two", MPI_INFO_NULL, MPI_ERRORS_RETURN, &t.made), nullptr, kOutlastsRevocation},

    {"Comm_agree", [](Tools& t) { return MPIX_Comm_agree(t.comm, &t.value); }, nullptr, kOutlastsRevocation},
    {"Comm_shrink", [](Tools& t) { return MPIX_Comm_shrink(t.comm, &t.made); }, nullptr, kOutlastsRevocation | kPassesDeath},
    {"Comm_spare", [](Tools& t) { return MPIX_Comm_spare(t.comm, &t.made); }, nullptr, kOutlastsDeath},
    {"Comm_replace", [](Tools& t) { return MPIX_Comm_replace(t.comm, t.comm, &t.made); }, nullptr, kOutlastsRevocation | kOutlastsDeath},
    {"Win_await",
     [](Tools& t) {
       MPI_Count events = 0;
       int code = MPI_SUCCESS;
       while (code == MPI_SUCCESS) code = MPIX_Win_await(t.win, &events);
       return code;
     },
     make_window, kOutlastsDeath},
};

// `end` runs in the main thread, once the calls have had time to wait.
void make_calls(int expected, int left_out, const std::function<void(std::vector<Tools>&)>& end) {
  absent = static_cast<int>(number("absent", ranks - 1));
  std::vector<Tools> tools(std::size(kCalls));
  for (std::size_t i = 0; i < tools.size(); ++i) {
    if (kCalls[i].prepare != nullptr) kCalls[i].prepare(tools[i]);
  }
  barrier();
  std::vector<std::jthread> threads;
  for (std::size_t i = 0; i < tools.size() && me != absent; ++i) {
    const Call& call = kCalls[i];
    if ((call.traits & left_out) != 0) continue;
    threads.emplace_back([&, i] {
      const int passes = kNeverFails | (expected == MPIX_ERR_PROC_FAILED ? kPassesDeath : 0);
      int found = MPI_SUCCESS;
      MPI_Error_class(call.make(tools[i]), &found);
      CHECK_MSG(found == ((call.traits & passes) != 0 ? MPI_SUCCESS : expected), "%s gave class %d",
                call.name, found);
    });
  }
  if (me != absent) tell(absent);
  for (int rank = 0; rank < ranks && me == absent; ++rank) {
    if (rank != me) hear(rank);
  }
  sleep_for(0.3);
  end(tools);
}

CASE(death) {
  make_calls(MPIX_ERR_PROC_FAILED, kOutlastsDeath, [](auto&) {
    if (me == absent) raise(SIGKILL);
  });
}

CASE(revocation) {
  make_calls(MPIX_ERR_REVOKED, kOutlastsRevocation, [](std::vector<Tools>& tools) {
    for (const Tools& t : tools) {
      if (me != number("by", absent)) return;
      CHECK_MPI(t.win != MPI_WIN_NULL ? MPIX_Win_revoke(t.win) : MPIX_Comm_revoke(t.comm));
    }
  });
  barrier();  // a rank that finalized would release the spares
}

// The test cuts the network once every rank has printed "ready", and leaves no majority.
CASE(cut) {
  make_calls(MPIX_ERR_UNREACHABLE, 0, [](auto&) {
    puts("ready");
    if (me == absent)
      CHECK_CLASS(MPI_Probe(MPI_ANY_SOURCE, 0, world, MPI_STATUS_IGNORE), MPIX_ERR_UNREACHABLE);
  });
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
