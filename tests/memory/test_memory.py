"""Ranks are kept from each other's memory, and windows work under a site's limits or name them."""

import os

import pytest

from harness.cases import everyone, passed

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")


def under(setup):
    return ["bash", "-c", f'{setup} && exec "$@"', "-"]


def passes(mpi, program, *arguments, ranks=3, dead=(), **settings):
    result = mpi.run(f"memory/{program}", *arguments, ranks=ranks, **settings)
    assert passed(result) == everyone(ranks, but=dead), str(result)
    return result


@pytest.mark.unsanitized
@pytest.mark.parametrize("step", [1, -1, 3 << 20, -3 << 20])
@pytest.mark.parametrize("origin", ["array", "window"])
def test_overrun(mpi, origin, step):
    case = "an_overrun_reaches_no_other_window"
    passes(mpi, "isolation", case, f"from={origin}", f"step={step}", dead=[2])


@pytest.mark.parametrize("step", [1, -1, 100000, -100000])
def test_overrun_of_a_shared_segment(mpi, step):
    case = "an_overrun_stops_at_the_end_of_a_noncontiguous_segment"
    passes(mpi, "isolation", case, f"step={step}", dead=[1])


@pytest.mark.unsanitized
@pytest.mark.parametrize("setup", ["true", "ulimit -s hard"])
def test_places_and_core_files(mpi, setup):
    passes(mpi, "isolation", "others_memory_is_distant_and_not_in_a_core_file", prefix=under(setup))


@pytest.mark.unsanitized
def test_engine_is_killed_last(mpi):
    case = "the_engine_is_the_last_choice_when_memory_runs_out"
    passes(mpi, "isolation", case, ranks=2, machines=2)


def test_reader_is_not_killed_first(mpi):
    passes(mpi, "isolation", "a_reader_is_not_blamed_for_the_pages_of_others", ranks=2)


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("case", ["many_regions_are_served_at_once", "no_put_lands_after_a_detach"])
def test_regions(mpi, case, machines):
    passes(mpi, "regions", case, ranks=2, machines=machines)


def test_memory_of_the_dead(mpi):
    passes(mpi, "isolation", "a_dead_ranks_memory_is_freed", dead=[1])


@pytest.mark.parametrize(
    "case",
    [
        "pieces_outnumber_mappings",
        "pieces_never_overlap_and_their_memory_goes_back",
        "large_pieces_of_any_size_reuse_pages",
        "memory_goes_back_from_between_pieces",
        "only_a_live_piece_can_be_freed",
    ],
)
def test_alloc_mem(mpi, case):
    passes(mpi, "allocation", case, ranks=1)


def test_alignment(mpi):
    passes(mpi, "allocation", "memory_is_aligned_as_asked")


@pytest.mark.unsanitized
def test_windows_outgrow_the_address_limit_together(mpi):
    settings = ["window=untouched", "mib=256", "spare=900"]
    passes(
        mpi, "allocation", "windows_work", *settings, ranks=16, prefix=under("ulimit -v 2097152")
    )


@pytest.mark.parametrize("window", ["allocate", "alloc_mem", "malloc"])
def test_windows_outgrow_the_file_size_limit(mpi, window):
    settings = [f"window={window}", "mib=16"]
    passes(mpi, "allocation", "windows_work", *settings, prefix=under("ulimit -f 200000"))


@pytest.mark.unsanitized
@pytest.mark.parametrize(
    "limit, window", [("ulimit -v 2097152", "allocate"), ("ulimit -f 2097152", "shared")]
)
def test_refusal_names_the_limit(mpi, limit, window):
    settings = [f"window={window}", "mib=3000"]
    result = passes(mpi, "allocation", "a_window_is_refused", *settings, prefix=under(limit))
    assert result.stdout.count(limit) == 3


def test_no_room_for_mailboxes(mpi):
    result = mpi.run(
        "memory/allocation", "windows_work", prefix=under("ulimit -f 999"), check=False
    )
    assert result.returncode != 0 and "ulimit -f is 999" in result.stderr


@needs_root
def test_strict_overcommit(mpi, tmp_path):
    """Only this job is shown the setting, since it holds for a whole host."""
    (tmp_path / "mode").write_text("2\n")
    setup = under(f"mount --bind {tmp_path}/mode /proc/sys/vm/overcommit_memory")
    case = "a_windows_pages_exist_from_the_start"
    passes(mpi, "allocation", case, prefix=["unshare", "--mount", *setup])


@pytest.mark.parametrize("error", ["EPERM", "ENOSYS"])
def test_engine_may_not_touch_its_ranks(mpi, error):
    without = [mpi.program("memory/without"), error, "process_vm_readv", "process_vm_writev", "--"]
    result = passes(mpi, "allocation", "only_windows_that_the_engine_maps_work", prefix=without)
    assert result.stdout.count("kernel.yama.ptrace_scope") == 6


@needs_root
@pytest.mark.parametrize("window", ["allocate", "malloc", "dynamic"])
def test_a_pid_namespace_for_each_rank(mpi, window):
    options = ["unshare", "--pid", "--fork", "--mount-proc"]
    passes(mpi, "allocation", "windows_work", f"window={window}", options=options)
