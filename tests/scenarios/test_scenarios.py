"""Small versions of the scenarios, held to the contract's bounds. run.py has the full ones."""

import os
import re

import pytest

from scenarios import absences, deaths, large, redials, soak, traffic
from scenarios.run import CHOICES, PHASES

each = pytest.mark.parametrize
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


@each("choice", CHOICES)
@each("kind", ["kill", "crash", "freeze"])
@pytest.mark.cores(8)
def test_queue_stalls_for_one_detection(mpi, kind, choice):
    deaths.queue(mpi, kind, choice, origins=41, machines=21, dead=9)


@each("kind", ["kill", "crash", "freeze"])
@pytest.mark.cores(8)
def test_origins_blocked_in_flush_fail(mpi, kind):
    deaths.flush(mpi, kind, origins=18, machines=10)


@each("network", [False, pytest.param(True, marks=needs_root)])
@pytest.mark.cores(12)
def test_two_second_pauses_at_peak_load(mpi, network):
    absences.short_pauses(mpi, rounds=3, network=network)


@needs_root
def test_streams_resume_between_short_cuts(mpi):
    absences.flapping(mpi, away=1.8, back=0.2, rounds=10)


@needs_root
@each("one_way", [False, True])
def test_hurried_dials_hold_few_descriptors_and_give_them_back(mpi, one_way):
    redials.cut_pair(mpi, one_way)


@needs_root
def test_a_stuck_link_shows_that_the_network_lost_its_dials(mpi):
    seen = redials.stuck_link(mpi, lambda net: net.cut([0], [1]))
    assert re.search(r"; [1-9]\d* dials, [01] answered by its kernel and [01] by its engine", seen)
    assert re.search("no connection|is timing out", seen)


@needs_root
def test_a_stuck_link_shows_that_only_its_frames_were_lost(mpi):
    rule = "add rule ip faults loss ip saddr {} meta l4proto tcp meta length > 200 drop"
    seen = redials.stuck_link(mpi, lambda net: net.nft(1, rule.format(net.addresses[0])))
    assert re.search(r"and [1-9]\d* by its engine", seen)
    assert re.search(r"TCP has [1-9]\d* bytes unacknowledged|no connection", seen)


@each("kind, machines", [("pause", 1), ("pause", 3), ("freeze", 3)])
def test_holder_wakes_mid_write(mpi, kind, machines):
    absences.sleeper(mpi, kind, machines, seconds=6)


@needs_root
@each("ranks_each", [1, 3])
def test_heartbeats(mpi, ranks_each):
    traffic.heartbeats(mpi, machines=16, ranks_each=ranks_each, seconds=5)


@needs_root
@each(
    "direction, heal",
    [("both", "before"), ("both", "never"), ("inward", "after"), ("outward", "after")],
)
def test_partition(mpi, direction, heal):
    absences.partition(mpi, direction, heal)


@pytest.mark.cores(8)
def test_suspension(mpi):
    absences.suspension(mpi, seconds=7)


@needs_root
@each("cut_another", [False, True])
def test_restarted_machine_is_a_stranger(mpi, cut_another):
    absences.restart(mpi, cut_another)


@each("signal, jobs", [("kill", 8), ("stop", 2)])
@pytest.mark.cores(8)
def test_fault_at_a_random_instruction(mpi, signal, jobs):
    assert deaths.random_instruction(mpi, signal, jobs, pairs=25)["reports"] > 0


@each("machines, cells", [(1, 1), (1, 2000), (2, 100)])
@pytest.mark.cores(8)
def test_interrupted_short_epochs_stay_whole(mpi, machines, cells):
    absences.jostle(mpi, machines, cells, seconds=2)


@each("machines, cells", [(1, 1), (2, 2000)])
@pytest.mark.cores(8)
def test_interrupted_accumulates_are_added_once(mpi, machines, cells):
    absences.jostle(mpi, machines, cells, seconds=2, case="jostle_sums")


@each("phase", PHASES)
@pytest.mark.cores(8)
def test_death_during_a_collective_phase(mpi, phase):
    for seed in range(16):
        deaths.lifecycle(mpi, phase, seed)


def test_a_crash_as_the_first_rank_starts_is_known_for_a_crash(mpi):
    script = 'if [ "$TIDELOCK_RANK" = 0 ]; then kill -KILL 0; fi'
    for _ in range(40):
        result = mpi.run("/bin/sh", "-c", script, ranks=64, machines=4, check=False)
        assert "was lost when that machine crashed" in result.stderr, result


@needs_root
def test_strangers_change_nothing(mpi):
    traffic.strangers(mpi, seconds=4)


@pytest.mark.cores(32)
def test_holders_die_in_windows_of_256_mib(mpi):
    large.windows(mpi, ranks=32, every=8)


@pytest.mark.cores(8)
def test_soak(mpi):
    soak.soak(mpi, seconds=20)
