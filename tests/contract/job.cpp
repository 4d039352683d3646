// The section "Build and launch": machines, and how a job ends.
#include <unistd.h>

#include "stage.hpp"

using namespace test;

CASE(machines_are_blocks_with_own_names_and_process_groups) {
  const int block = ranks / static_cast<int>(number("machines", 1));
  struct Name {
    char text[MPI_MAX_PROCESSOR_NAME];
  } mine = {};
  std::vector<Name> names(ranks);
  int length = 0;
  CHECK_MPI(MPI_Get_processor_name(mine.text, &length));
  CHECK_MPI(MPI_Allgather(&mine, sizeof mine, MPI_CHAR, names.data(), sizeof mine, MPI_CHAR,
                          MPI_COMM_WORLD));
  for (int rank = 0; rank < ranks; ++rank) {
    CHECK_EQ(same_machine(rank, me), rank / block == me / block);
    CHECK_EQ(std::strcmp(names[rank].text, mine.text) == 0, rank / block == me / block);
  }
  CHECK(getpgrp() != getsid(0));  // the test made the launcher the leader of both
}

// Rank `victim=` ends in the way that `fault=` names. With `notice=1` the others look.
CASE(one_rank_ends) {
  const int victim = static_cast<int>(number("victim", 0));
  if (me == victim) {
    doom(me);
    if (fault() == "exit") _exit(static_cast<int>(number("status", 0)));
    inject(me);
  }
  if (option("errors", "") == "fatal") await("never");
  while (process_lives(victim) && !cued("fault")) sleep_for(0.01);
  if (number("notice", 0) != 0) await_failure(victim);
}
