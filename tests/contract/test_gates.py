"""Writes that ranks of the target's machine make by themselves."""

import platform

import pytest

from contract.matrix import each


@each("lock, rounds", [("shared", 1), ("all", 2), ("shared", 3000)])
def test_shared_writers_mark_a_dead_ones_ranges_as_rewritten(case, lock, rounds):
    name = "shared_writers_mark_a_dead_ones_ranges_as_rewritten"
    case(name, "together", lock=lock, rounds=rounds)


@each("lock", ["exclusive", "all"])
def test_report_is_exact_after_thousands_of_scattered_writes(case, lock):
    case("report_is_exact_after_thousands_of_scattered_writes", "together", lock=lock)


def test_holder_that_only_reads_is_not_idle(case):
    case("holder_that_only_reads_is_not_idle", "together", limit=2, options=["--hold-limit", 2])


@each("layout", ["together", "apart"])
def test_fence_marks_an_open_report_as_rewritten(case, layout):
    case("fence_marks_an_open_report_as_rewritten", layout)


@each("layout, window", [("together", "allocate"), ("apart", "allocate"), ("apart", "dynamic")])
def test_fetching_accumulate_takes_an_origin_shorter_than_its_target(case, layout, window):
    case("fetching_accumulate_takes_an_origin_shorter_than_its_target", layout, window=window)


def test_blocks_of_every_length_land_exactly(case):
    case("blocks_of_every_length_land_exactly", "together")


@each("rseq", ["own", "taken"])
@each(
    "name",
    ["blocks_of_every_length_land_exactly", "report_is_exact_after_thousands_of_scattered_writes"],
)
def test_without_the_c_librarys_restartable_sequences(case, name, rseq):
    case(name, "together", rseq=rseq, prefix=["env", "GLIBC_TUNABLES=glibc.pthread.rseq=0"])


@pytest.mark.skipif(platform.machine() != "x86_64", reason="elsewhere the engine makes every write")
@each("fault", ["kill", "wait"])
@each(
    "call, obstacle",
    [("put", "source"), ("put", "unreadable"), ("put", "window"), ("sum", "window")],
)
@each("shape", ["block", "columns", "shifted", "packed", "unlike"])
def test_interrupted_put(case, shape, call, obstacle, fault):
    name = "interrupted_put_is_reported_exactly_or_finished"
    case(name, "together", shape=shape, call=call, obstacle=obstacle, fault=fault)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="elsewhere the engine makes every write")
def test_no_store_splits_a_pair_or_a_field(case):
    case("no_store_splits_a_pair_or_a_field", "together")


@pytest.mark.skipif(platform.machine() != "x86_64", reason="elsewhere the engine makes every write")
def test_threads_that_begin_together_get_the_gate(case):
    case("threads_that_begin_together_get_the_gate", "together", threads=1)


def test_no_piece_ends_within_a_pair_of_like_halves(case):
    case("no_piece_ends_within_a_pair_of_like_halves", "together")
