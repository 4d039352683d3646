// The section "Spares". The first `working=` ranks form groups of `group=`, and the rest are
// spares.
#include <ctime>

#include "stage.hpp"

using namespace test;

static MPI_Comm own_group() {
  const auto size = static_cast<int>(number("group", 2));
  MPI_Comm group = MPI_COMM_NULL;
  const int color = me < number("working", 2) ? me / size : MPI_UNDEFINED;
  CHECK_MPI(MPI_Comm_split(MPI_COMM_WORLD, color, me, &group));
  if (group != MPI_COMM_NULL) {
    CHECK_MPI(MPI_Comm_set_name(group, ("named by " + std::to_string(me)).c_str()));
    CHECK_MPI(MPI_Comm_set_errhandler(group, MPI_ERRORS_RETURN));
  }
  meet("split");
  return group;
}

static MPI_Comm wait_as_spare() {
  MPI_Comm comm = MPI_COMM_WORLD;
  cue("spare." + std::to_string(me));
  CHECK_MPI(MPIX_Comm_spare(MPI_COMM_WORLD, &comm));
  return comm;
}

// Also shows that all its members have the same communicator.
static std::vector<int> members_of(MPI_Comm comm, const std::string& expected_name) {
  char name[MPI_MAX_OBJECT_NAME];
  int size = 0;
  CHECK_MPI(MPI_Comm_get_name(comm, name, &size));
  CHECK_MSG(name == expected_name, "the name is '%s'", name);
  CHECK_MPI(MPI_Comm_size(comm, &size));
  std::vector<int> members(size);
  CHECK_MPI(MPI_Allgather(&me, 1, MPI_INT, members.data(), 1, MPI_INT, comm));
  return members;
}

// "At most 1 s after the call."
static void let_spares_be_counted(int first, int last) {
  for (int rank = first; rank <= last; ++rank) {
    sleep_for(await("spare." + std::to_string(rank)) + 1 - now());
  }
}

static void die() { inject(me, "kill"); }

// Rank 1 dies, and rank 0 returns once it may ask for a spare. Gives their group.
static MPI_Comm lose_rank_one(int last_spare) {
  MPI_Comm group = own_group();
  if (me == 1) {
    die();
  } else if (me == 0) {
    await_failure(1);
    let_spares_be_counted(2, last_spare);
  }
  return group;
}

CASE(spare_takes_the_number_of_the_dead) {
  MPI_Comm group = own_group();
  MPI_Comm whole = MPI_COMM_NULL;
  if (me == 0) {
    inject(0);
  } else if (me == 1) {
    await_failure(0);
    let_spares_be_counted(2, 3);
    CHECK_MPI(MPIX_Comm_revoke(group));
    CHECK_MPI(MPIX_Comm_replace(group, MPI_COMM_WORLD, &whole));
  } else {
    const std::clock_t before = std::clock();
    whole = wait_as_spare();
    CHECK(std::clock() - before < CLOCKS_PER_SEC / 10);
  }
  CHECK_EQ(whole == MPI_COMM_NULL, me == 3);
  if (me == 3) return;
  CHECK(members_of(whole, "named by 1") == std::vector({2, 1}));
  CHECK_CLASS(MPI_Barrier(MPI_COMM_WORLD), MPIX_ERR_PROC_FAILED);
  // Rank 1 finalizes instead, and that ends the others' wait too.
  if (me == 2) CHECK(wait_as_spare() == MPI_COMM_NULL);
}

CASE(too_few_spares_uses_none_up) {
  MPI_Comm group = own_group();
  MPI_Comm whole = MPI_COMM_WORLD;
  if (me == 1 || me == 2) {
    die();
  } else if (me == 0) {
    await_failure(1);
    await_failure(2);
    let_spares_be_counted(4, 4);
    CHECK_CLASS(MPIX_Comm_replace(group, MPI_COMM_WORLD, &whole), MPIX_ERR_NO_SPARE);
    CHECK(whole == MPI_COMM_NULL);
    cue("refused");
    let_spares_be_counted(3, 3);
    CHECK_MPI(MPIX_Comm_replace(group, MPI_COMM_WORLD, &whole));
  } else {
    if (me == 3) await("refused");
    whole = wait_as_spare();
  }
  CHECK(members_of(whole, "named by 0") == std::vector({0, 3, 4}));
}

CASE(absent_spare_is_passed_over) {
  MPI_Comm group = lose_rank_one(3);
  MPI_Comm whole = MPI_COMM_NULL;
  if (me == 0) {
    const double struck = inject(2);
    CHECK_MPI(MPIX_Comm_replace(group, MPI_COMM_WORLD, &whole));
    CHECK_WITHIN(kBound, struck);
    if (!is_fatal(fault())) wake(2);
  } else {
    whole = wait_as_spare();
  }
  CHECK_EQ(whole == MPI_COMM_NULL, me == 2);
  if (me != 2) CHECK(members_of(whole, "named by 0") == std::vector({0, 3}));
}

CASE(passing_cut_does_not_use_up_the_spares) {
  MPI_Comm group = lose_rank_one(2);
  MPI_Comm whole = MPI_COMM_NULL;
  if (me == 0) {
    inject(0);
    CHECK_MPI(MPIX_Comm_replace(group, MPI_COMM_WORLD, &whole));
  } else if (me == 2) {
    whole = wait_as_spare();
  } else {
    sleep_for(await("isolated") + kBound - now());
    wake(0);
    return;
  }
  CHECK(members_of(whole, "named by 0") == std::vector({0, 2}));
}

// Each group's last rank dies, and all groups ask at once.
CASE(each_spare_goes_to_one_group) {
  MPI_Comm group = own_group();
  MPI_Comm whole = MPI_COMM_NULL;
  const auto size = static_cast<int>(number("group", 2));
  if (group == MPI_COMM_NULL) {
    whole = wait_as_spare();
    CHECK(whole != MPI_COMM_NULL);
  } else if (me % size == size - 1) {
    die();
  } else {
    let_spares_be_counted(static_cast<int>(number("working", 2)), ranks - 1);
    CHECK_MPI(MPIX_Comm_replace(group, MPI_COMM_WORLD, &whole));
  }
  int leader = me;
  CHECK_MPI(MPI_Bcast(&leader, 1, MPI_INT, 0, whole));
  const std::vector<int> members = members_of(whole, "named by " + std::to_string(leader));
  for (int seat = 0; seat < size - 1; ++seat) CHECK_EQ(members[seat], leader + seat);
  CHECK(members.back() >= number("working", 2));
  // Ranks that have finished are spares too, so wait until no group needs one.
  if (me == leader) cue("whole" + std::to_string(me));
  for (int first = 0; first < number("working", 2); first += size)
    await("whole" + std::to_string(first));
  for (int again = 0; again < 3; ++again) CHECK(wait_as_spare() == MPI_COMM_NULL);
}

CASE(revoking_the_pool_ends_a_wait) {
  MPI_Comm pool = MPI_COMM_NULL;
  MPI_Comm whole = MPI_COMM_WORLD;
  CHECK_MPI(MPI_Comm_dup(MPI_COMM_WORLD, &pool));
  meet("duplicated");
  if (me == 0) {
    CHECK_CLASS(MPIX_Comm_replace(MPI_COMM_WORLD, MPI_COMM_SELF, &whole), MPI_ERR_COMM);
    for (int rank = 1; rank < ranks; ++rank) await_waiting(rank);
    CHECK_MPI(MPIX_Comm_revoke(pool));
  }
  CHECK_CLASS(MPIX_Comm_spare(pool, &whole), MPIX_ERR_REVOKED);
  CHECK(whole == MPI_COMM_NULL);
}
