// Does what the test appends to the file FOLDER/RANK, where RANK is its number in the whole job.
// After its Nth order it prints "RANK did N: RESULT". Two more arguments are for churn(): first
// the ranks work, one dies, and the others respawn it, many times over.
#include <mpi-ext.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>
#include <string>
#include <vector>

#include "harness/check.h"

namespace {

MPI_Comm comm = MPI_COMM_NULL;
int me = 0;
int size = 0;

void adopt(MPI_Comm next) {
  if (comm != MPI_COMM_NULL && comm != MPI_COMM_WORLD) MPI_Comm_free(&comm);
  comm = next;
  MPI_Comm_rank(comm, &me);
  MPI_Comm_size(comm, &size);
}

std::string name_of(int code) {
  const int found = error_class_of(code);
  return found == MPI_SUCCESS         ? "ok"
         : found == MPIX_ERR_NO_SPARE ? "no spare"
         : found == MPI_ERR_SPAWN     ? "not started"
                                      : std::to_string(found);
}

int respawn(int failures) {
  for (int known = 0; MPIX_Comm_ack_failed(comm, size, &known), known < failures;) usleep(200);
  MPI_Comm next = MPI_COMM_NULL;
  const int code = MPIX_Comm_respawn(comm, &next);
  if (code == MPI_SUCCESS) adopt(next);
  return code;
}

int spawn(int count, std::istream& rest) {
  std::vector<std::string> words{std::istream_iterator<std::string>(rest), {}};
  std::vector<char*> arguments(words.size() + 1);
  for (std::size_t i = 0; i < words.size(); ++i) arguments[i] = words[i].data();
  MPI_Comm children = MPI_COMM_NULL;
  const int code = MPI_Comm_spawn(arguments[0], &arguments[1], count, MPI_INFO_NULL, 0,
                                  MPI_COMM_SELF, &children, MPI_ERRCODES_IGNORE);
  return code != MPI_SUCCESS ? code : MPI_Comm_disconnect(&children);
}

// Each rank adds to every counter under a lock, and passes on a message that needs its send pool.
MPI_Win work(int epochs) {
  long* counter = nullptr;
  MPI_Win window = MPI_WIN_NULL;
  CHECK_MPI(MPI_Win_allocate(1 << 20, 1, MPI_INFO_NULL, comm, &counter, &window));
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  std::fill_n(counter, (1 << 20) / sizeof(long), 0);
  CHECK_MPI(MPI_Barrier(comm));
  for (int step = 0; step < epochs * size; ++step) {
    const long one = 1;
    CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, step % size, 0, window));
    CHECK_MPI(MPI_Accumulate(&one, 1, MPI_LONG, step % size, 0, 1, MPI_LONG, MPI_SUM, window));
    CHECK_MPI(MPI_Win_unlock(step % size, window));
  }
  std::vector<int> parcel(2000, me);
  const int left = (me + size - 1) % size;
  CHECK_MPI(MPI_Sendrecv_replace(parcel.data(), parcel.size(), MPI_INT, (me + 1) % size, 0, left, 0,
                                 comm, MPI_STATUS_IGNORE));
  CHECK(parcel == std::vector<int>(parcel.size(), left));
  for (int again = 0; again < 40; ++again) {  // until the machine's ranks share a buffer
    int sum = 0;
    CHECK_MPI(MPI_Allreduce(&me, &sum, 1, MPI_INT, MPI_SUM, comm));
    CHECK_EQ(sum, size * (size - 1) / 2);
  }
  CHECK_EQ(*counter, epochs * size);
  int all = 1;
  MPIX_Comm_agree(comm, &all);
  return window;
}

// The first `lasting` ranks never die.
void churn(int rounds, int lasting) {
  for (int round = 0;; ++round) {
    CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, &round, 1, MPI_INT, MPI_MAX, comm));
    MPI_Win window = work(3);
    if (round < rounds && me == lasting + round % (size - lasting)) raise(SIGKILL);
    if (round < rounds) CHECK_MPI(respawn(1));
    MPI_Win_free(&window);
    if (round == rounds) return;
  }
}

std::string obey(const std::string& line) {
  std::istringstream words(line);
  std::string verb;
  int number = 0;
  words >> verb >> number;
  std::vector<int> parcel(2000, verb == "send" ? 7 : 0);
  int code = MPI_SUCCESS;
  if (verb == "respawn") {
    code = respawn(number);
  } else if (verb == "spawn") {
    code = spawn(number, words);
  } else if (verb == "evict") {
    code = MPIX_Comm_evict(comm, number);
    if (words >> number) kill(number, SIGKILL);
  } else if (verb == "split") {
    MPI_Comm group = MPI_COMM_NULL;
    code = MPI_Comm_split(comm, me % number, me, &group);
    adopt(group);
  } else if (verb == "work" || verb == "save") {
    MPI_Win window = work(number);
    if (verb == "save") CHECK_MPI(MPIX_Win_checkpoint(window, "state", number));
    code = MPI_Win_free(&window);
  } else if (verb == "send") {
    code = MPI_Send(parcel.data(), parcel.size(), MPI_INT, number, 1, MPI_COMM_WORLD);
  } else if (verb == "receive") {
    code = MPI_Recv(parcel.data(), parcel.size(), MPI_INT, number, 1, MPI_COMM_WORLD,
                    MPI_STATUS_IGNORE);
    CHECK(parcel == std::vector<int>(parcel.size(), 7));
  } else if (verb == "abort") {
    MPI_Abort(MPI_COMM_WORLD, number);
  } else {
    CHECK(verb == "finalize");
    MPI_Finalize();
    std::exit(number);
  }
  return name_of(code);
}

}  // namespace

int main(int argc, char** argv) {
  const std::string rank = std::getenv("TIDELOCK_RANK");
  const std::string folder = argv[1];
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  std::printf("born %s pid %d\n", rank.c_str(), getpid());
  while (access((folder + "/hold").c_str(), F_OK) == 0) usleep(1000);
  MPI_Init(&argc, &argv);
  if (std::getenv("NO_HANDLER") == nullptr) {
    for (MPI_Comm each : {MPI_COMM_WORLD, MPI_COMM_SELF}) {
      MPI_Comm_set_errhandler(each, MPI_ERRORS_RETURN);
    }
  }
  MPI_Comm given = MPI_COMM_NULL;
  MPI_Comm_get_parent(&given);
  if (given != MPI_COMM_NULL) MPI_Comm_disconnect(&given);
  MPIX_Comm_get_respawned(&given);
  adopt(given != MPI_COMM_NULL ? given : MPI_COMM_WORLD);
  if (argc == 4) churn(std::stoi(argv[2]), std::stoi(argv[3]));

  char host[MPI_MAX_PROCESSOR_NAME];
  int length = 0;
  MPI_Get_processor_name(host, &length);
  std::printf("ready rank %s of %d on %s pid %d group %d\n", rank.c_str(), size, host, getpid(),
              getpgrp());
  std::fstream orders(folder + "/" + rank, std::ios::in | std::ios::app);
  for (int done = 1;; ++done) {
    std::string line;
    for (; !std::getline(orders, line); usleep(20000)) orders.clear();
    std::printf("%s did %d: %s\n", rank.c_str(), done, obey(line).c_str());
  }
}
