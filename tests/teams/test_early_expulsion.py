"""When a silent machine is expelled after 4 s, and when only after --expel-after."""

import signal
import time

import pytest

from harness.process import eventually, state

PATIENT = "--expel-after 600"
FIVE = "-n 4 --team-size 1 --machines 5 --spare-machines 1"
SIX = f"-n 6 --team-size 1 --machines 6 {PATIENT}"
EARLY = 6  # by when a machine is gone that is expelled after 4 s


def freeze(teams, *places):
    began = time.time()
    for place in places:
        teams.signal_machine(place, signal.SIGSTOP)
    return began


def outlast_early_expulsion(teams, began, *places):
    time.sleep(max(0, began + EARLY + 1 - time.time()))
    assert not teams.events("machine_expelled")
    for place in places:
        teams.signal_machine(place, signal.SIGCONT)


def start_saved(teams, options, count):
    """Team 1 saves step 7. Its second copy lies half the job away."""
    teams.start(options, teams.program, "offers=0")
    places = [teams.places(team)[0] for team in range(count)]
    teams.order("save 7", 1)
    return places


@pytest.mark.parametrize("machine", [0, 2])
def test_one_silent_machine_is_expelled_after_four_seconds(teams, machine):
    teams.start(f"{FIVE} {PATIENT}")
    silent = [teams.places(team)[0] for team in range(4)][machine]
    began = freeze(teams, silent)
    assert teams.machines(machine, 2) == [4]
    assert 4 <= teams.await_event("machine_expelled")["time"] - began <= EARLY
    teams.cue("abort 9", machine)  # which the expelled attempt may still get to obey
    teams.signal_machine(silent, signal.SIGCONT)
    eventually(lambda: state(silent.pid) == "Z")
    teams.finish()


def test_a_pause_of_two_seconds_costs_nothing(teams):
    teams.start(FIVE)
    silent = [teams.places(team)[0] for team in range(4)][1]
    freeze(teams, silent)
    time.sleep(2)
    teams.signal_machine(silent, signal.SIGCONT)
    teams.order("go on", 1)
    teams.cue("finish", 1)
    teams.finish()
    assert teams.attempts() == {0: 1, 1: 1, 2: 1, 3: 1}


def test_two_silent_machines_get_the_whole_time(teams):
    teams.start(f"{FIVE} {PATIENT}")
    silent = [teams.places(team)[0] for team in range(4)][1:3]
    began = freeze(teams, *silent)
    outlast_early_expulsion(teams, began)
    teams.signal_machine(silent[0], signal.SIGCONT)
    assert teams.machines(2, 2) == [4], "the other is now the only one"
    teams.finish()


def test_silences_that_are_waited_out_hold_up_no_save_and_no_other_expulsion(teams):
    """Two have both copies of a save, and a third falls silent beside them."""
    places = start_saved(teams, f"-n 8 --team-size 1 --machines 8 {PATIENT}", 8)
    for step, silent in enumerate([[1, 5], [3]]):
        began = freeze(teams, *(places[team] for team in silent))
        for team in (0, 2, 4, 6, 7):
            teams.order(f"save {step}", team)
        assert time.time() - began < EARLY
        eventually(lambda: len(teams.events("machine_unreachable")) >= step + 2)
    assert teams.await_event("machine_expelled")["time"] - began <= EARLY
    assert [each["machine"] for each in teams.events("machine_expelled")] == [3]


def test_two_silent_machines_that_share_no_save_are_both_expelled_early(teams):
    places = start_saved(teams, SIX, 6)
    began = freeze(teams, places[1], places[2])
    for machine in (1, 2):
        assert 4 <= teams.await_event("machine_expelled", machine=machine)["time"] - began <= EARLY
    for team in (0, 3):
        teams.cue("finish", team)
    assert teams.restored_step(1, 2) == 7
    teams.finish()


@pytest.mark.parametrize("saves", [True, False])
def test_machines_that_return_one_after_the_other_both_stay(teams, saves):
    if saves:
        start_saved(teams, SIX, 6)
    else:
        teams.start(SIX)
    places = [teams.places(team)[0] for team in range(6)]
    outlast_early_expulsion(teams, freeze(teams, places[1], places[4]), places[1])
    teams.await_event("machine_live", machine=1)
    time.sleep(1.5)
    assert not teams.events("machine_expelled")
    teams.signal_machine(places[4], signal.SIGCONT)
    teams.await_event("machine_live", machine=4)
    teams.cue("finish", 1)
    teams.finish()
    assert not teams.events("machine_expelled")


def test_a_silent_machine_stays_if_the_other_holder_has_yet_to_be_found_silent(teams):
    places = start_saved(teams, SIX, 6)
    began = freeze(teams, places[4])
    time.sleep(1.5)
    freeze(teams, places[1])
    outlast_early_expulsion(teams, began, places[4])
    teams.crash(places[1])
    teams.cue("finish", 0)
    assert teams.restored_step(1, 2) == 7
    teams.finish()


def test_a_suspension_does_not_join_the_silences_on_both_its_sides(teams):
    teams.start(f"-n 4 --team-size 1 --machines 4 {PATIENT}")
    *others, late = (teams.places(team)[0] for team in range(4))
    freeze(teams, late)
    time.sleep(2)
    freeze(teams, *others)
    time.sleep(2)
    for place in others:
        teams.signal_machine(place, signal.SIGCONT)
    time.sleep(2.8)  # it also has to hear that the job has resumed
    teams.signal_machine(late, signal.SIGCONT)
    teams.finish()
    assert teams.attempts() == {0: 1, 1: 1, 2: 1, 3: 1}


@pytest.mark.parametrize(
    ("domains", "is_early"), [("abbcc", True), ("abcbc", False), ("aaaaa", False)]
)
def test_silent_machines_of_one_domain_of_several_are_expelled_early(
    teams, network, domains, is_early
):
    net = network(5)
    lines = (f"{address} domain={domain}\n" for address, domain in zip(net.addresses, domains))
    net.hostfile.write_text("".join(lines))
    for host in net.hosts:
        teams.start_share(net, host, f"-n 5 --team-size 1 {PATIENT}")
    silent = [teams.places(team)[0] for team in range(5)][1:3]
    began = freeze(teams, *silent)
    if is_early:
        for place in silent:
            assert (
                4 <= teams.await_event("machine_expelled", host=place.host)["time"] - began <= EARLY
            )
    else:
        outlast_early_expulsion(teams, began)


def test_a_silent_machine_that_may_have_the_last_copy_gets_the_whole_time(teams):
    places = start_saved(teams, SIX, 6)
    began = freeze(teams, places[4])
    teams.crash(places[1])
    outlast_early_expulsion(teams, began, places[4])
    teams.cue("finish", 0)
    assert teams.restored_step(1, 2) == 7
    teams.finish()


def test_a_job_without_teams_expels_early_only_for_an_eviction(teams):
    teams.start(f"-n 3 --machines 3 {PATIENT}", teams.program, "errors=return")
    silent = teams.places(0)[2]
    teams.order("part", 0)
    outlast_early_expulsion(teams, freeze(teams, silent))
    teams.cue("evict 2", 0)
    teams.await_event("machine_expelled", host=silent.host)
    teams.cue("finish", 0)
    teams.end(0)


def test_an_eviction_that_took_effect_costs_a_later_silence_nothing(teams):
    teams.start(f"-n 6 --machines 3 {PATIENT}", teams.program, "errors=return")
    silent = teams.places(0)[4]
    teams.order("part", 0)
    teams.cue("evict 5", 0)
    teams.await_event("rank_failed", rank=5)
    time.sleep(2)
    outlast_early_expulsion(teams, freeze(teams, silent), silent)
    teams.cue("finish", 0)
    teams.end(0)


def test_an_expelled_host_joins_again_and_waits_longer_each_time(teams):
    teams.start(f"-n 3 --team-size 1 --machines 3 {PATIENT}")
    teams.places(0), teams.places(1)
    waits = []
    for attempt, machine in [(1, 2), (2, 3)]:
        silent = teams.places(2, attempt)[0]
        freeze(teams, silent)
        teams.await_event("machine_expelled", machine=machine)
        teams.signal_machine(silent, signal.SIGCONT)
        woke = time.time()
        waits.append(teams.await_event("machine_joined", machine=machine + 1)["time"] - woke)
        assert state(silent.pid) == "Z"
        assert teams.places(2, attempt + 1)[0].host == silent.host
    assert waits[0] >= 1 and waits[1] >= 4
    assert waits[0] < 10, "it stayed as a machine does whose ranks still run"
    asked = [teams.mpi.build / "bin/tidelock", "status", "--host", silent.host]
    eventually(lambda: teams.mpi.spawn(*asked, env=teams.env).wait(check=False).returncode == 0)
    teams.finish()


def test_a_host_stays_drained_if_it_joins_by_itself_and_not_if_it_is_added(teams):
    teams.start(f"-n 3 --team-size 1 --machines 3 {PATIENT}")
    silent = [teams.places(team)[0] for team in range(3)][2]
    teams.tool("drain", 2)
    teams.await_event("machine_draining", machine=2)
    freeze(teams, silent)
    teams.await_event("machine_expelled", machine=2)
    teams.signal_machine(silent, signal.SIGCONT)
    teams.await_event("machine_retired", machine=3)
    assert teams.attempts()[2] == 1
    teams.tool("add", silent.host)
    assert teams.places(2, 2)[0].host == silent.host
    teams.finish()


def test_a_host_with_its_own_mpiexec_joins_again_when_its_cut_heals(teams, network):
    net = network(3)
    shares = [teams.start_share(net, host, f"-n 3 --team-size 1 {PATIENT}") for host in net.hosts]
    old = [teams.places(team)[0] for team in net.hosts][0]
    net.isolate(0)
    teams.await_event("machine_expelled", machine=0)
    net.heal()
    assert teams.places(0, 2)[0].host == old.host
    assert state(old.pid) == "Z"
    teams.finish()
    for share in shares:
        share.wait()


def test_a_host_that_wakes_after_the_job_does_not_wait_to_join(teams, network):
    net = network(3)
    options = "-n 2 --team-size 1 --spare-machines 1 --expel-after 5"
    shares = [teams.start_share(net, host, options) for host in net.hosts]
    silent = [teams.places(team)[0] for team in (0, 1)][1]
    freeze(teams, silent)
    teams.places(1, 2)
    teams.finish()
    teams.signal_machine(silent, signal.SIGCONT)
    assert shares[1].wait(check=False).returncode != 0
