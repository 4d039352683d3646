// A program's own code may wait for another thread that calls MPI. Runs on two ranks, with threads.
#include <atomic>
#include <csetjmp>
#include <thread>

#include "messaging/support.hpp"

using namespace test;

namespace {

std::atomic<int> visits = 0;

// Returns only if another thread can enter the library, and take input there.
int visit() {
  std::jthread([] {
    int value = 0;
    CHECK_MPI(MPI_Sendrecv(&me, 1, MPI_INT, 0, 0, &value, 1, MPI_INT, 0, 0, MPI_COMM_SELF,
                           MPI_STATUS_IGNORE));
  }).join();
  ++visits;
  return MPI_SUCCESS;
}

CASE(attributes_are_copied_and_deleted_outside_the_lock) {
  visits = 0;
  int key = 0;
  MPI_Comm_create_keyval(
      [](MPI_Comm, int, void*, void*, void*, int* keep) { return *keep = 1, visit(); },
      [](MPI_Comm, int, void*, void*) { return visit(); }, &key, nullptr);
  MPI_Comm copy;
  CHECK_MPI(MPI_Comm_set_attr(world, key, nullptr));
  CHECK_MPI(MPI_Comm_dup(world, &copy));
  CHECK_MPI(MPI_Comm_free(&copy));
  CHECK_MPI(MPI_Comm_delete_attr(world, key));
  CHECK_EQ(visits.load(), 3);
}

CASE(racing_threads_delete_each_value_once) {
  constexpr int kEach = 500;
  static std::atomic<int> deletions[2 * kEach];
  int key = 0;
  const auto on_delete = [](MPI_Comm, int, void* value, void*) {
    ++*static_cast<std::atomic<int>*>(value);
    std::this_thread::yield();
    return +MPI_SUCCESS;
  };
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_delete, &key, nullptr);
  const auto set_many = [&](int first) {
    for (int i = first; i < first + kEach; ++i)
      CHECK_MPI(MPI_Comm_set_attr(world, key, &deletions[i]));
  };
  std::jthread other(set_many, kEach);
  set_many(0);
  other.join();
  CHECK_MPI(MPI_Comm_delete_attr(world, key));
  for (const std::atomic<int>& count : deletions) CHECK_EQ(count.load(), 1);
}

CASE(a_generalized_request_calls_back_outside_the_lock) {
  visits = 0;
  MPI_Request request;
  CHECK_MPI(MPI_Grequest_start([](void*, MPI_Status*) { return visit(); },
                               [](void*) { return visit(); }, [](void*, int) { return visit(); },
                               nullptr, &request));
  CHECK_MPI(MPI_Cancel(&request));
  CHECK_MPI(MPI_Grequest_complete(request));
  CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
  CHECK_EQ(visits.load(), 3);
}

// Rank 1 speaks only when the reduction is over, so rank 0 must do its part inside the receive.
CASE(an_operator_runs_outside_the_lock_while_another_call_waits) {
  MPI_Op add;
  MPI_Op_create(
      [](void* in, void* inout, int* count, MPI_Datatype*) {
        visit();
        for (int i = 0; i < *count; ++i) static_cast<int*>(inout)[i] += static_cast<int*>(in)[i];
      },
      1, &add);
  for (const int count : {1, 300'000}) {
    std::vector<int> values(count, me + 1);
    MPI_Request request;
    if (me == 1) hear(0);
    CHECK_MPI(MPI_Iallreduce(MPI_IN_PLACE, values.data(), count, MPI_INT, add, world, &request));
    if (me == 0) tell(1), hear(1);
    CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
    if (me == 1) tell(0);
    CHECK(values == std::vector<int>(count, 3));
  }
}

std::jmp_buf back;

void visit_and_jump(MPI_Comm*, int*, ...) {
  visit();
  std::longjmp(back, 1);
}

CASE(a_handler_may_wait_or_jump) {
  visits = 0;
  MPI_Errhandler jump;
  MPI_Comm_create_errhandler(visit_and_jump, &jump);
  static MPI_Comm comm;
  CHECK_MPI(MPI_Comm_dup(world, &comm));
  CHECK_MPI(MPI_Comm_set_errhandler(comm, jump));
  if (setjmp(back) == 0) MPI_Send(nullptr, 0, MPI_INT, ranks, 0, comm);
  if (setjmp(back) == 0) MPI_Comm_call_errhandler(comm, MPI_ERR_OTHER);
  visit();
  CHECK_EQ(visits.load(), 3);
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
