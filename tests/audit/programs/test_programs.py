"""A short run of each program through faults, and proof that each of their rules can fail."""

import copy
import math

import pytest

from audit import faults
from audit.judge import judge
from audit.limits import SECOND, Limits
from audit.programs import check, relay, rivals, states, stores
from audit.programs.notes import Book
from audit.record import LOCK_LOST, LOCK_RECLAIMED, PROC_FAILED
from audit.run import run
from audit.sabotage import run_sabotaged
from audit.trials import Trial

PATIENT = Limits(longest=30, expel_after=30)  # audit.run holds the real bound


def broken(book, struck=(), limits=PATIENT):
    return {promise for promise, _, _ in check.violations(book, list(struck), limits)}


def passing_run(mpi, folder, trial):
    assert not run(mpi, trial, seed=1, folder=folder).missed
    passed, text = judge(trial.words.split()[0], folder, PATIENT)
    assert passed, text
    book = Book(folder)
    return book, faults.read(folder, book)


def assert_doctored_records_fail(book, struck, doctors):
    for doctor, promise in doctors:
        forged = copy.deepcopy(book)
        doctor(forged)
        assert promise in broken(forged, struck), doctor.__name__


@pytest.mark.cores(8)
def test_threads_keep_the_promises_through_deaths(mpi, tmp_path):
    trial = Trial(6, 2, 3, "kill kill", rest=100, kib=9000, program="stores threads=2")
    book, struck = passing_run(mpi, tmp_path, trial)
    victim = struck[0].ranks[0]
    watch = next(note for note in book.notes["state"] if book.survived(note.origin))
    watch.began, watch.ended = 0, math.inf  # as if it had watched for as long as the bound

    def never_told(book):
        book.notes["state"] = [n for n in book.notes["state"] if n.ended or n.rank != victim]

    def falsely_paused(book):
        note = copy.copy(watch)
        note.rank, note.state, note.began, note.ended = note.origin, states.PAUSED, 1, 0
        book.notes["state"].append(note)

    doctors = [(never_told, "rank states"), (falsely_paused, "rank states")]
    assert_doctored_records_fail(book, struck, doctors)


@pytest.mark.cores(8)
def test_mates_and_remote_ranks_keep_the_promises_through_deaths(mpi, tmp_path):
    trial = Trial(6, 2, 3, "kill kill", rest=100, kib=9000, program="stores")
    book, struck = passing_run(mpi, tmp_path, trial)

    def first_lane(book):
        """A closing census, with a lane whose first run holds a saved write and is in no report."""
        rounds = stores.Rounds(book)
        for census in (note for note in book.notes["census"] if note.closing and not note.reports):
            seen = next(stores.lanes_seen(census), None)
            key = seen and (census.window, census.target, seen.origin, seen.lane)
            if seen and seen.runs[0][2] and rounds.fate(key, seen.runs[0][2]) == 0:
                return census, seen

    def saved_but_reported(book):
        first_lane(book)[0].details[7] = 0

    def gap_reported(book):
        first_lane(book)[0].strays = 1

    def lost_but_unreported(book):
        census, seen = first_lane(book)
        failure = copy.copy(census)
        failure.origin, failure.mode, failure.id, failure.first = seen.origin, 0, 0, 0
        failure.last, failure.details = LOCK_LOST, [
            census.target,
            seen.lane,
            seen.runs[0][2],
            LOCK_LOST,
        ]
        book.notes["failure"].append(failure)

    doctors = saved_but_reported, gap_reported, lost_but_unreported
    assert_doctored_records_fail(book, struck, [(doctor, "exact reports") for doctor in doctors])


@pytest.mark.cores(8)
def test_groups_resume_with_spares_through_deaths(mpi, tmp_path):
    words = "relay spares=2 files={folder} words=3000"
    trial = Trial(6, 3, 6, "kill kill kill", rest=1000, kib=9000, program=words)
    book, struck = passing_run(mpi, tmp_path, trial)

    def of_survivor(book, kind):
        return [note for note in book.notes[kind] if book.survived(note.origin)]

    def regroup(book, team):
        note = copy.copy(book.notes["members"][0])
        latest = max(book.notes["members"], key=lambda note: note.generation)
        note.generation, note.details = latest.generation + 1, team(latest.details)
        book.notes["members"].append(note)

    def survivors_renumbered(book):
        regroup(book, lambda team: team[1:] + team[:1])

    def dismissed_early(book):
        next(note for note in of_survivor(book, "spare") if not note.generation).ended = 0

    def refused_though_waiting(book):
        call = copy.copy(of_survivor(book, "spare")[0])
        call.group, call.generation, call.attempt, call.result = 0, 2, 9, relay.NO_SPARE
        call.began = call.ended = 3 * SECOND
        book.notes["replace"].append(call)
        for rank in range(book.ranks):
            book.diaries[rank].ending = 1
            wait = copy.copy(call)
            wait.origin, wait.result, wait.began, wait.ended = rank, 0, 0, math.inf
            book.notes["spare"].append(wait)

    def saved_on_some_ranks(book):
        note = copy.copy(next(note for note in book.notes["saves"] if note.saved))
        note.origin = of_survivor(book, "spare")[0].origin
        note.attempted, note.result = note.saved, PROC_FAILED
        book.notes["saves"].append(note)

    doctors = [(survivors_renumbered, "spares"), (dismissed_early, "spares")]
    doctors += [(refused_though_waiting, "spares"), (saved_on_some_ranks, "same results")]
    assert_doctored_records_fail(book, struck, doctors)


def test_doctored_messages_are_rejected(mpi, tmp_path):
    mpi.run("audit/rally", f"folder={tmp_path}", "seconds=0", "bursts=5", "game=0", machines=2)

    def post(book):
        return book.notes["post"][0]

    def last_one_lost(book):
        post(book).taken -= 1

    def one_invented(book):
        post(book).taken += 1

    def write_overtaken(book):
        post(book).unmarked = 1

    def false_death(book):
        book.notes["volleys"][0].result = PROC_FAILED

    doctors = [(last_one_lost, "kept messages"), (one_invented, "true messages")]
    doctors += [(write_overtaken, "saved writes"), (false_death, "true causes")]
    assert not broken(Book(tmp_path))
    assert_doctored_records_fail(Book(tmp_path), (), doctors)


def test_doctored_turns_are_rejected(mpi, tmp_path):
    mpi.run("audit/rivals", f"folder={tmp_path}", "seconds=0", "bursts=30", "words=9", ranks=3)

    def turn(book, call):
        turns = book.grouped("turn", "turn").values()
        return next(t for t in turns if rivals.CALLS[t[0].call] == call and not t[0].result)

    def saved_with_a_report(book):
        turn(book, "save")[0].before = 1

    def refused_without_one(book):
        for note in turn(book, "save"):
            note.result = LOCK_RECLAIMED

    def report_outlived_a_restore(book):
        turn(book, "restore")[0].after = 1

    doctors = saved_with_a_report, refused_without_one, report_outlived_a_restore
    assert not broken(Book(tmp_path))
    assert_doctored_records_fail(Book(tmp_path), (), [(d, "open reports") for d in doctors])


DEFECTS = {
    "stores none": None,
    "stores lock_shared": "exclusion",
    "stores lost_put": "saved writes",
    "stores filled_gaps": "untouched bytes",
    "stores applied_twice": "whole elements",
    "stores refused_but_applied": "refused epochs",
    "stores flush_fails_alone": "lasting errors",
    "stores false_death": "true causes",
    "stores false_silence": "live ranks",
    "stores long_wait": "bounded waits",
    "relay none": None,
    "relay wrong_broadcast": "right data",
    "relay short_file": "right data",
    "relay lost_put": "right data",
    "relay stale_checkpoint": "kept checkpoints",
    "relay lost_checkpoint": "kept checkpoints",
    "relay undropped": "kept checkpoints",
    "relay torn_checkpoint": "whole checkpoints",
    "relay long_wait": "bounded waits",
    "rally none": None,
    "rally wrong_message": "true messages",
    "rally wrong_gather": "right data",
    "rivals none": None,
    "rivals stale_checkpoint": "kept checkpoints",
    "rivals lost_checkpoint": "kept checkpoints",
    "rivals undropped": "kept checkpoints",
    "rivals torn_checkpoint": "whole checkpoints",
}


@pytest.mark.parametrize("case", DEFECTS)
def test_the_checker_finds_a_planted_defect(mpi, tmp_path, case):
    program, defect = case.split()
    words = {
        "stores": "bursts=1500 windows=1",
        "relay": f"bursts=80 spares=0 words=99 files={tmp_path}",
        "rally": "bursts=60 game=0",
        "rivals": "bursts=200 words=99",
    }
    run_sabotaged(mpi, f"{program}_sabotaged", defect, tmp_path, *words[program].split())
    limits = Limits(longest=1.5 if defect == "long_wait" else PATIENT.longest, one_clock=True)
    found = broken(Book(tmp_path), limits=limits)
    assert DEFECTS[case] in found if DEFECTS[case] else not found, found


@pytest.mark.parametrize("gap, excused", [(20, True), (45, False)])
def test_only_a_quick_second_loss_excuses_a_lost_checkpoint(gap, excused):
    losses = [faults.Fault("freeze", range(1), time * SECOND, math.inf) for time in (0, gap)]
    assert relay.may_lose_checkpoints(losses, Limits(5, 30), math.inf) == excused
