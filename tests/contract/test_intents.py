"""MPI_Win_lock_all beside exclusive locks."""

from contract.matrix import LAYOUTS, SILENCES, each

KINDS = ["exclusive", "all"]


@each("layout", ["together", "holder_with_target", "apart"])
@each("order, threads", [("up", 0), ("down", 0), ("up", 1)])
def test_readers_of_all_meet_nested_writers(case, layout, order, threads):
    case("readers_of_all_meet_nested_writers", layout, order=order, threads=threads)


@each("layout", LAYOUTS)
@each("held", KINDS)
@each("rule", ["the_two_kinds_take_turns", "a_newcomer_joins_its_kind_ahead_of_the_other"])
def test_rule(case, rule, held, layout):
    case(rule, layout, held=held)


@each("held, mixed", [("exclusive", 0), ("exclusive", 1), ("all", 1)])
def test_one_kind_of_epoch_needs_no_arbiter(case, held, mixed):
    case("one_kind_of_epoch_needs_no_arbiter", fault="freeze", held=held, mixed=mixed)


def test_a_first_use_waits_for_no_other_target(case):
    case("a_first_use_waits_for_no_other_target", fault="freeze")


@each("victim", [0, 1])
@each("held", KINDS)
@each("fault", ["kill", "crash", "pause", "freeze", "isolate"])
def test_a_lost_holder_makes_way_for_the_other_kind(case, fault, held, victim):
    case("a_lost_holder_makes_way_for_the_other_kind", fault=fault, held=held, victim=victim)


def test_a_holder_learns_of_its_loss_though_the_arbiter_is_lost_first(case):
    name = "a_lost_holder_makes_way_for_the_other_kind"
    case(name, fault="isolate", held="all", victim=1, and_arbiter=1)


@each("fault", ["kill", "crash", "freeze"])
def test_a_survivor_writes_files_without_the_arbiter(case, fault):
    case("a_survivor_writes_files_without_the_arbiter", fault=fault)


@each("layout", ["together", "apart"])
def test_a_deadlock_with_an_overtaken_rank_ends(case, layout):
    case("a_deadlock_with_an_overtaken_rank_ends", layout, fault="pause")


@each("held", KINDS)
def test_a_wait_for_the_other_kind_ends_at_a_revocation(case, held):
    case("a_wait_for_the_other_kind_ends_at_a_revocation", held=held)


@each("layout, fault", [("together", "pause"), ("apart", "pause"), *SILENCES])
def test_an_overtaken_reader_sees_no_half_update(case, layout, fault):
    case("an_overtaken_reader_sees_no_half_update", layout, fault=fault)


@each("layout, fault", [("together", "pause"), ("apart", "freeze")])
def test_an_overtaken_reader_saves_nothing_at_a_new_target(case, layout, fault):
    case("an_overtaken_reader_saves_nothing_at_a_new_target", layout, fault=fault)


@each("layout, by", [("apart", "unlock_all"), ("apart", "flush_all"), ("together", "flush")])
def test_a_reader_that_loses_a_lock_before_its_next_grant_saves_nothing(case, layout, by):
    name = "a_reader_that_loses_a_lock_before_its_next_grant_saves_nothing"
    case(name, layout, by=by, threads=1, options=["--hold-limit", 2])


@each("fault", ["kill", "crash", "freeze"])
def test_a_reader_outlives_a_target_that_it_has_flushed(case, fault):
    case("a_reader_outlives_a_target_that_it_has_flushed", fault=fault)


def test_a_thread_joins_its_ranks_epochs_ahead_of_the_other_kind(case):
    case("a_thread_joins_its_ranks_epochs_ahead_of_the_other_kind", threads=1)


def test_a_newcomer_joins_its_kind_beside_a_silent_rank(case):
    case("a_newcomer_joins_its_kind_beside_a_silent_rank", fault="freeze")


@each("layout", ["together", "apart"])
def test_overlapping_threads_let_the_other_kind_in(case, layout):
    case("overlapping_threads_let_the_other_kind_in", layout, threads=1)


def test_long_overlapping_epochs_of_threads_let_the_other_kind_in(case):
    case("long_overlapping_epochs_of_threads_let_the_other_kind_in", threads=1)


@each("fault", ["pause", "freeze"])
def test_nobody_is_held_back_for_a_waiter_that_has_stopped(case, fault):
    case("nobody_is_held_back_for_a_waiter_that_has_stopped", fault=fault, threads=1)


def test_an_idle_holder_of_the_other_kind_loses_its_lock(case):
    name = "an_idle_holder_of_the_other_kind_loses_its_lock"
    case(name, limit=4, options=["--hold-limit", 4])


@each("held", KINDS)
def test_the_arbiter_and_a_holder_are_lost_together(case, held):
    case(
        "the_arbiter_and_a_holder_are_lost_together", ranks=5, machines=5, fault="freeze", held=held
    )
