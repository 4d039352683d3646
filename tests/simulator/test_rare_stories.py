"""Known issues that few seeds meet. Each test repeats one seed's faults until the issue shows."""

import pytest

from harness.known_issues import KNOWN_ISSUE, require
from simulator.test_simulator import figure

pytestmark = [pytest.mark.computing, pytest.mark.cores(1), pytest.mark.unsanitized]


def require_never(mpi, complaint, story, *options):
    for seed in range(story, story + 200):
        arguments = *options, "--story", story, "--seed", seed
        run = mpi.spawn(mpi.program("simulator/simulator"), *arguments)
        output = run.wait(timeout=900, check=False).stdout
        assert figure(output, "seeds") == 1
        require(complaint not in output, output)


@KNOWN_ISSUE
def test_paused_machines_meet_new_ones_after_all_who_knew_both_have_crashed(mpi):
    require_never(mpi, "for no reason", 70378, "team-silences")


@KNOWN_ISSUE
def test_a_machine_that_cannot_send_notices_the_silence_in_time(mpi):
    require_never(mpi, "has not noticed the silence", 70291, "teams", "--saves")


@KNOWN_ISSUE
def test_no_call_waits_long_on_a_machine_that_wakes_in_a_minority(mpi):
    require_never(mpi, "has been blocked", 70570, "worlds", "--saves", "--mirrors")


@KNOWN_ISSUE
def test_no_checkpoint_call_takes_long_where_few_packets_are_lost(mpi):
    require_never(mpi, "a checkpoint call of rank", 91276, "worlds", "--saves", "--mirrors")


@KNOWN_ISSUE
def test_no_mirrored_call_hangs_after_all_others_crash_while_hosts_join(mpi):
    require_never(mpi, " hangs", 5072, "joins", "--saves", "--mirrors")
