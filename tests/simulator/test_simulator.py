"""A quick, fixed set of the simulator's seeds and scenarios."""

import re

import pytest

from harness.known_issues import KNOWN_ISSUE, require

pytestmark = [pytest.mark.computing, pytest.mark.cores(1)]


@pytest.fixture(autouse=True)
def short_stacks(monkeypatch):
    """Recording each allocation's stack doubles a sanitized run. Replay a seed to see them."""
    monkeypatch.setenv("ASAN_OPTIONS", "malloc_context_size=2")


def simulate(mpi, *arguments):
    """Returns the output of a run in which no seed broke a promise."""
    return mpi.spawn(mpi.program("simulator/simulator"), *arguments).wait(timeout=900).stdout


def figure(output, name, which=""):
    """A count, or the least, mean or most of a measurement."""
    line = re.search(rf"^{re.escape(name)}: (.*)$", output, re.MULTILINE)
    assert line, f"no {name!r} in:\n{output}"
    return float(line[1].partition(which)[2].split()[0] if which else line[1])


@pytest.mark.parametrize("first", [1, 273, 545, 817])
def test_random_faults_break_no_promise(mpi, first):
    """A thousand random stories, and the staged ones among their seeds."""
    output = simulate(mpi, "--seed", first, "--seeds", 272)
    for branch in [
        "reclaims",
        "reports with ranges checked",
        "reports in doubt",
        "LOCK_LOST",
        "LOCK_RECLAIMED",
        "UNREACHABLE",
        "PROC_FAILED",
        "live machines expelled",
        "expelled machines told",
        "news checked",
        "epochs that knew of a failure",
        "frames sent as datagrams",
        "trials passed",
    ]:
        assert figure(output, branch) > 0


@pytest.mark.parametrize("first", [1, 251])
def test_lock_all_beside_nested_locks_breaks_no_promise(mpi, first):
    output = simulate(mpi, "--nesting", "sound", "--seed", first, "--seeds", 250)
    for branch in [
        "waits for an intent",
        "reads of several targets",
        "updates of several targets",
        "overtaken ranks told",
        "reclaims",
    ]:
        assert figure(output, branch) > 0


@pytest.mark.parametrize(
    "mistake, finding",
    [("without-intents", "has been blocked since"), ("early-unlocks", "half an update")],
)
def test_the_checkers_notice_a_deadlock_and_half_an_update(mpi, mistake, finding):
    run = mpi.spawn(mpi.program("simulator/simulator"), "--nesting", mistake, "--seeds", 150)
    assert finding in run.wait(timeout=900, check=False).stdout


@pytest.mark.parametrize("first", [1, 301])
def test_faults_inside_gates_break_no_promise(mpi, first):
    """On two machines, many origins share their target's."""
    output = simulate(mpi, "--machines", 2, "--seed", first, "--seeds", 300)
    for branch in [
        "locks taken in a gate",
        "writes fenced in a gate",
        "puts cut short in a gate",
        "stores looked for by the engine",
        "reclaims",
    ]:
        assert figure(output, branch) > 0


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(6834, id="contact returns just after a cut-off"),
        pytest.param(2075, id="a few that are cut off from the start find each other"),
        pytest.param(1224097, id="unheard machines do not exit with 0 alone"),
        pytest.param(611583865, id="a pause does not postdate a first round trip"),
        pytest.param(770062062, id="a suspension does not use up the hold limit"),
        pytest.param(780083754, id="a suspension does not hasten an expulsion"),
        pytest.param(913406881, id="a woken machine abandons a dial whose answer a reset overtook"),
    ],
)
def test_seeds_that_once_failed(mpi, seed):
    """A change to the model can rob a seed of its story, so each also has a unit test."""
    assert figure(simulate(mpi, "--seed", seed), "failures") == 0


@pytest.mark.parametrize("seed", [914401512, 914413248])
def test_a_pause_of_the_last_machine_is_a_suspension_of_the_job(mpi, seed):
    assert figure(simulate(mpi, "--patient", "--seed", seed), "failures") == 0


def test_a_dead_ranks_last_messages_are_awaited_until_its_machine_is_expelled(mpi):
    output = simulate(mpi, "--seed", 930100823)
    assert figure(output, "last messages awaited from a machine that has gone") > 0


def test_a_death_that_was_never_gossiped_is_known_everywhere_after_the_expulsion(mpi):
    output = simulate(mpi, "unheard-death", "--machines", 4, "--seeds", 30)
    assert figure(output, "deaths known only from an End") > 0
    assert figure(output, "news checked") == 2 * 30


@pytest.mark.parametrize("machines", [3, 12])
@pytest.mark.parametrize("sickness", ["late-path", "lossy-path", "thin-path"])
def test_a_machine_that_cannot_carry_epochs_is_expelled_and_no_other(mpi, sickness, machines):
    for seeds in 25, 100:
        output = simulate(mpi, sickness, "--machines", machines, "--seeds", seeds)
        assert figure(output, "sick machine expelled after, s", "mean") < 15


@pytest.mark.unsanitized
def test_no_lucky_spell_keeps_a_machine_that_loses_half_its_packets(mpi):
    output = simulate(mpi, "lossy-path", "--machines", 3, "--loss", 50, "--seeds", 1000)
    assert figure(output, "sick machine expelled after, s", "most") < 55


@pytest.mark.parametrize("machines", [5, 16])
def test_an_uplink_that_other_machines_fill_is_no_fault(mpi, machines):
    output = simulate(mpi, "shared-link", "--machines", machines, "--seeds", 20)
    assert figure(output, "bulk messages") > 0 and "suspicions" not in output


@pytest.mark.parametrize("machines", [5, 16])
def test_a_link_that_the_job_fills_is_no_fault(mpi, machines):
    output = simulate(mpi, "full-link", "--machines", machines, "--seeds", 20)
    assert figure(output, "bulk messages") > 0 and "suspicions" not in output


def test_a_full_link_that_is_named_for_its_losses_gets_no_flood_of_copies(mpi):
    output = simulate(mpi, "full-link", "--machines", 9, "--seed", 62)
    assert figure(output, "frames sent as datagrams") < 100_000


def test_a_power_loss_behind_a_full_link_is_noticed_within_5_s_and_its_queue(mpi):
    output = simulate(mpi, "full-link-loss", "--machines", 5, "--seeds", 20)
    assert figure(output, "silence seen after, s", "most") < 5 + 3
    assert "live machines expelled" not in output


@pytest.mark.unsanitized
@KNOWN_ISSUE
def test_a_power_loss_behind_a_full_link_is_noticed_within_5_s(mpi):
    output = simulate(mpi, "full-link-loss", "--machines", 5, "--seeds", 20)
    require(figure(output, "silence seen after, s", "most") < 5, output)


def test_an_expulsion_does_not_wait_for_a_lowest_machine_that_slept(mpi):
    assert figure(simulate(mpi, "--patient", "--seed", 612007054), "failures") == 0


def test_a_majority_that_wakes_after_its_cut_off_expels_the_resigned_in_time(mpi):
    assert figure(simulate(mpi, "--patient", "--seed", 942002745), "live machines expelled") == 1


def test_machines_that_stay_after_an_abort_do_not_cut_each_other_off(mpi):
    assert figure(simulate(mpi, "--fatal-errors", "--seed", 943000067), "failures") == 0


def test_nor_do_those_that_stay_and_have_not_told_each_other(mpi):
    assert figure(simulate(mpi, "worlds", "--fatal-errors", "--seed", 7525865), "failures") == 0


@pytest.mark.parametrize("machines", [3, 5])
def test_a_machine_whose_end_nobody_heard_does_not_succeed_alone(mpi, machines):
    output = simulate(mpi, "unheard-end", "--machines", machines, "--seeds", 50)
    # Its stay ends at about the time of its expulsion, so either may come first.
    assert sum(map(int, re.findall(r"unheard ends of .*: (\d+)", output))) == 50
    assert figure(output, "unheard ends of expelled machines") > 0


def test_a_machine_that_wakes_after_its_cut_off_is_told_so(mpi):
    assert figure(simulate(mpi, "--seed", 710704284), "failures") == 0


@pytest.mark.unsanitized
@pytest.mark.parametrize("victims", [126, 120])
def test_the_last_few_of_a_silent_job_find_each_other_in_time(mpi, victims):
    output = simulate(mpi, "freeze", "--machines", 128, "--victims", victims, "--seeds", 5)
    assert figure(output, "suspicions") > 0 and "bystanders" not in output


@KNOWN_ISSUE
def test_the_last_few_find_each_other_where_new_paths_take_seconds_to_open(mpi):
    output = simulate(mpi, "freeze", "--machines", 257, "--victims", 250, "--seeds", 6)
    assert figure(output, "suspicions") > 0
    require("bystanders" not in output, output)


@pytest.mark.parametrize("victims, gap", [(1, 3), (3, 3), (3, 2), (3, 1)])
def test_faults_in_a_row_hold_no_call_up_for_over_5_s(mpi, victims, gap):
    options = ["--machines", 6, "--victims", victims, "--pause", gap, "--seeds", 20]
    output = simulate(mpi, "in-a-row", *options)
    assert figure(output, "reclaims") > 0
    assert figure(output, "longest call, s", "most") < 5, output


@KNOWN_ISSUE
@pytest.mark.parametrize(
    "story",
    [
        pytest.param([8, "--victims", 3, "--seeds", 20, "--nesting", "sound"], id="lock_all"),
        pytest.param(
            [70, "--victims", 30, "--seeds", 6, "--pause", 0.2],
            id="dozens",
            marks=pytest.mark.unsanitized,
        ),
    ],
)
def test_silent_waiters_hold_no_call_up_for_over_5_s(mpi, story):
    output = simulate(mpi, "in-a-row", "--machines", *story)
    require(figure(output, "longest call, s", "most") < 5, output)


@pytest.mark.parametrize("machines", [64, pytest.param(65, marks=KNOWN_ISSUE)])
def test_a_machine_that_is_silent_from_the_start_is_noticed_in_time(mpi, machines):
    run = mpi.spawn(mpi.program("simulator/simulator"), "silent-start", "--machines", machines)
    output = run.wait(timeout=900, check=False).stdout
    require("has not noticed the silence" not in output, output)
    assert figure(output, "failures") == 0 and figure(output, "UNREACHABLE") > 0


@pytest.mark.parametrize("stall", [4, 12, 25])
def test_a_machine_that_stalls_for_less_than_expel_after_at_a_time_stays(mpi, stall):
    output = simulate(mpi, "overload", "--machines", 8, "--pause", stall, "--seeds", 3)
    assert figure(output, "suspicions") > 0
    require("live machines expelled" not in output, output)


def test_a_machine_that_keeps_being_stopped_has_no_other_expelled_in_its_place(mpi):
    output = simulate(mpi, "stops", "--machines", 5, "--pause", 1.5, "--seeds", 100)
    assert figure(output, "live machines expelled") > 10


@pytest.mark.parametrize("first", range(1, 1001, 125))
def test_a_cut_between_one_pair_fails_calls_within_10_s(mpi, first):
    output = simulate(mpi, "cut-pair", "--machines", 4, "--seed", first, "--seeds", 125)
    assert figure(output, "UNREACHABLE") > 0
    assert 8 < figure(output, "longest call, s", "most") < 10


def test_a_first_connection_gets_as_long_as_a_silent_machine(mpi):
    output = simulate(mpi, "cut-pair", "--machines", 4, "--seeds", 125, "--pause", 40)
    assert 28 < figure(output, "first call to a machine, s", "most") < 30


@pytest.mark.unsanitized
@pytest.mark.parametrize("jump", [[], ["--pause", 0.26]])
def test_no_abandoned_request_lands_after_a_jump_of_its_origins_clock(mpi, jump):
    output = simulate(mpi, "clock-jump", "--machines", 3, "--seeds", 1500, *jump)
    assert figure(output, "UNREACHABLE") > 0


@pytest.mark.unsanitized
@pytest.mark.parametrize("jump", [0, 2])
def test_no_abandoned_request_lands_while_clock_rates_differ_by_15_percent(mpi, jump):
    output = simulate(mpi, "clock-rate", "--machines", 3, "--seeds", 1500, "--pause", jump)
    assert figure(output, "UNREACHABLE") > 0


@pytest.mark.unsanitized
def test_no_abandoned_write_lands_while_clock_rates_differ_by_40_percent(mpi):
    clocks = ["--lag", 40, "--pause", 0, "--late-gets"]
    output = simulate(mpi, "clock-rate", "--machines", 3, "--seeds", 1000, *clocks)
    assert figure(output, "UNREACHABLE") > 0


def test_no_abandoned_write_lands_on_a_woken_machine_that_has_heard_nothing_newer(mpi):
    arguments = ["clock-still", "--machines", 2, "--seeds", 200]
    assert figure(simulate(mpi, *arguments), "UNREACHABLE") > 0


def test_no_abandoned_write_lands_on_two_woken_machines_that_hear_only_each_other(mpi):
    arguments = ["clocks-still", "--machines", 3, "--seeds", 200]
    assert figure(simulate(mpi, *arguments), "UNREACHABLE") > 0


@pytest.mark.parametrize(
    "story", [["random"], ["clocks-still", "--machines", 3]], ids=lambda s: s[0]
)
def test_news_through_mpi_overtakes_no_write_that_waives_the_question(mpi, story):
    output = simulate(mpi, *story, "--outside-news", "none", "--seeds", 100)
    assert figure(output, "UNREACHABLE") > 0


def test_news_from_outside_overtakes_a_write_that_waives_the_question(mpi):
    arguments = ["clocks-still", "--machines", 3, "--outside-news", "denied", "--seeds", 100]
    run = mpi.spawn(mpi.program("simulator/simulator"), *arguments)
    assert "began after it had failed" in run.wait(timeout=900, check=False).stdout


def test_no_abandoned_request_lands_after_a_pause_that_stops_the_targets_clock(mpi):
    output = simulate(mpi, "clock-still", "--machines", 4, "--seeds", 150)
    assert figure(output, "UNREACHABLE") > 0


@pytest.mark.parametrize("fault", ["freeze", "cut", "cut-in", "cut-out", "cut-pair"])
def test_a_job_with_no_handler_on_a_window_waits_out_a_silence(mpi, fault):
    output = simulate(mpi, fault, "--machines", 5, "--seeds", 50, "--patient")
    assert figure(output, "suspicions") > 0
    assert not re.search("reclaims|UNREACHABLE|LOCK_LOST", output)


@pytest.mark.unsanitized
@pytest.mark.parametrize("cut", ["cut-in", "cut-out"])
def test_one_way_cuts_reach_the_report_of_an_abandoned_unlock(mpi, cut):
    output = simulate(mpi, cut, "--machines", 3, "--seeds", 500)
    assert figure(output, "abandoned unlocks reported") > 0


def test_a_seed_replays_exactly(mpi):
    def trace(seed):
        return simulate(mpi, "--seed", seed, "--seeds", 10, "--verbose")

    assert trace(7) == trace(7) != trace(8)


@pytest.mark.parametrize("machines, seeds", [(2, 3), (3, 3), (20, 3), (100, 1)])
def test_two_second_pauses_and_cuts_go_unnoticed(mpi, machines, seeds):
    output = simulate(mpi, "pauses", "--machines", machines, "--seeds", seeds)
    assert figure(output, "faults") == 10 * seeds
    assert not re.search("suspicions|reclaims|UNREACHABLE|LOCK_LOST", output)


@pytest.mark.unsanitized
def test_heartbeats_at_1000_machines_are_few_even_and_small(mpi):
    output = simulate(mpi, "quiet", "--machines", 1000)
    assert figure(output, "datagrams sent by a machine in a second", "least") >= 24
    assert figure(output, "datagrams sent by a machine in a second", "most") <= 26
    assert figure(output, "datagrams sent to a machine in a second", "most") <= 30
    assert figure(output, "largest payload of a datagram, bytes", "most") <= 1440
    assert figure(output, "job ended after, s", "most") < 0.02


@pytest.mark.unsanitized
def test_a_target_that_a_crowd_dials_at_once_is_slow_and_not_dead(mpi):
    output = simulate(mpi, "crowd", "--machines", 1000, "--pause", 0.5, "--seconds", 2)
    assert figure(output, "dials") < 3000
    assert "suspicions" not in output


@pytest.mark.parametrize("machines, victims", [(3, 1), (9, 2), (20, 1)])
def test_slow_machines_alone_are_named_within_10_seconds_until_they_recover(mpi, machines, victims):
    output = simulate(mpi, "slow", "--machines", machines, "--victims", victims, "--seeds", 60)
    for cause in "bandwidth", "delay", "loss", "other work", "quota", "stops":
        assert figure(output, f"{cause} named after, s", "least") > 4
    assert "suspicions" not in output


@pytest.mark.unsanitized
@pytest.mark.xfail(reason="a known issue", strict=True)
@pytest.mark.parametrize(
    "scenario, percent, seeds, complaint",
    [("lossy-path", 40, 30, "has not been expelled"), ("slow", 42, 400, "has been blocked")],
)
def test_heavy_loss_holds_nobody_up_for_long(mpi, scenario, percent, seeds, complaint):
    """Few seeds block a call, so it goes on until a set of them does."""
    for first in range(1, 20 * seeds, seeds):
        options = ["--machines", 3, "--loss", percent, "--seed", first, "--seeds", seeds]
        run = mpi.spawn(mpi.program("simulator/simulator"), scenario, *options)
        assert complaint not in run.wait(timeout=900, check=False).stdout


@pytest.mark.unsanitized
@KNOWN_ISSUE
def test_a_loss_of_15_percent_is_always_named_within_10_seconds(mpi):
    """Few seeds are late, so it goes on until a set of them is."""
    for first in range(1, 8000, 200):
        options = ["--machines", 3, "--loss", 15, "--seed", first, "--seeds", 200]
        run = mpi.spawn(mpi.program("simulator/simulator"), "slow", *options)
        output = run.wait(timeout=900, check=False).stdout
        require("is slow (loss)" not in output, output)


@pytest.mark.unsanitized
def test_an_abort_of_1000_machines_during_a_cut_raises_no_storm_of_datagrams(mpi):
    assert figure(simulate(mpi, "--fatal-errors", "--seed", 2886123679), "machines", "most") == 1000


def test_packets_that_overtake_each_other_get_no_machine_named_slow(mpi):
    assert figure(simulate(mpi, "worlds", "--seed", 2886129084), "failures") == 0


def test_relays_take_up_a_crowds_frames(mpi):
    """Ranks use only one machine, so every further connection is one to a relay."""
    assert figure(simulate(mpi, "crowd", "--machines", 64, "--seconds", 2), "dials") > 110
    few = simulate(mpi, "crowd", "--machines", 32, "--seconds", 2)
    assert figure(few, "dials to machines that are up") == 31  # one may dial as the target exits


@pytest.mark.unsanitized
def test_faults_among_relays_break_no_promise(mpi):
    assert figure(simulate(mpi, "relays", "--machines", 56, "--seeds", 6), "reclaims") > 0


@pytest.mark.unsanitized
def test_30_neighbours_of_1000_cost_one_detection(mpi):
    output = simulate(mpi, "power-loss", "--machines", 1000, "--victims", 30)
    assert figure(output, "silence seen after, s", "most") < 3.8
    assert figure(output, "expulsion seen after --expel-after and, s", "least") > 0
    assert figure(output, "largest payload of a datagram, bytes", "most") <= 1440


@pytest.mark.parametrize("fault", ["freeze", "cut", "cut-in", "cut-out"])
def test_an_outage_is_seen_everywhere_and_so_is_its_end(mpi, fault):
    output = simulate(mpi, fault, "--machines", 64, "--victims", 20)
    assert figure(output, "silence seen after, s", "most") < 3.8
    assert figure(output, "return seen after, s", "most") < 2


@pytest.mark.parametrize("fault", ["cut-in", "cut-out"])
def test_a_one_way_cut_fails_calls_without_waiting_out_a_promise(mpi, fault):
    shape = ["--machines", 6, "--victims", 2, "--pause", 4.4]
    assert figure(simulate(mpi, fault, *shape, "--seeds", 100), "longest call, s", "most") < 4.5


def test_three_deaths_under_load_cost_one_detection_each(mpi):
    output = simulate(mpi, "deaths", "--machines", 16, "--victims", 3, "--seeds", 3)
    assert figure(output, "dead machine's lock reclaimed after, s", "most") < 3.8
    assert "live machines expelled" not in output


def test_confirmed_crashes_are_known_everywhere_within_100_ms(mpi):
    output = simulate(mpi, "kill", "--machines", 256, "--victims", 8)
    assert figure(output, "crash seen after, s", "most") < 0.1
