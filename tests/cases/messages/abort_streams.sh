#!/usr/bin/env bash
# abort_streams.sh BIN FORM: a C++ program's unsynchronized std::cout must survive its MPI_Abort, and none of its exit handlers
# or destructors may run. The status must be the abort's, though the flush of a C stream calls MPI, hangs, crashes or exits,
# or meets a closed pipe or the limit on a file's size.
. "$(dirname "$0")/../lib/common.sh"
form=${options[0]} options=()
cat > model.cpp <<'END'
#include <mpi.h>
#include <signal.h>
#include <sys/resource.h>
#include <unistd.h>
#include <fstream>
#include <iostream>
#include <thread>
std::string form;
void mark() { std::ofstream("finished"); }
[[gnu::destructor]] void mark_last() { mark(); }
struct Run { ~Run() { mark(); } } run;
ssize_t on_write(void*, const char*, size_t bytes) {
  if (form == "calls") MPI_Barrier(MPI_COMM_NULL);
  if (form == "hangs") sleep(99);
  if (form == "crashes") raise(SIGSEGV);
  if (form == "quits") std::thread(exit, 0).detach(), usleep(100000);
  if (int ends[2]; form == "unread" && pipe(ends) == 0) close(ends[0]), dprintf(ends[1], "text");
  if (const rlimit none{}; form == "too_long" && setrlimit(RLIMIT_FSIZE, &none) == 0) std::ofstream("log") << "text";
  return bytes;
}
int main(int argc, char** argv) {
  std::ios::sync_with_stdio(false);
  form = argv[1];
  MPI_Init(&argc, &argv);
  atexit(mark);
  fputs("text", fopencookie(nullptr, "w", {nullptr, on_write}));
  std::cout << "the reason\n";
  MPI_Abort(MPI_COMM_WORLD, 7);
}
END
"$BIN/mpicxx" -std=c++17 -pthread model.cpp -o model || exit 2
job -n 1 ./model "$form" > out 2> errors < /dev/null
expect "7, the reason, 0 marks" "$?, $(cat out), $(find . -name finished | wc -l) marks"
