"""The rules for the record of rivals.cpp: the name must act as one register for all groups."""

import math
from bisect import bisect_left
from collections import Counter, namedtuple
from itertools import accumulate

from audit import common_rules
from audit.faults import serious
from audit.limits import SKEW
from audit.programs.relay import NO_CHECKPOINT, RESULTS, REVOKED, SCRIBBLE, may_lose_checkpoints
from audit.record import LOCK_RECLAIMED, NOTHING, PROC_FAILED, SUCCESS, UNREACHABLE

CALLS = "save restore drop".split()
ANSWERS = SUCCESS, LOCK_RECLAIMED, NO_CHECKPOINT

# It took effect, if at all, between `began` and `ended`. A `step` of None is no checkpoint.
Act = namedtuple("Act", "call step began ended result note")


def _acts(book, skew):
    for notes in book.grouped("turn", "group", "turn").values():
        answered = [note for note in notes if note.result in ANSWERS]
        note = min(answered, key=lambda note: note.ended) if answered else notes[0]
        step = None if CALLS[note.call] == "drop" or note.result == NO_CHECKPOINT else note.step
        began = min(note.began for note in notes) - skew
        ended = note.ended + skew if answered else math.inf
        yield Act(CALLS[note.call], step, began, ended, note.result, note)


def register(book, faults, limits):
    acts = sorted(_acts(book, 0 if limits.one_clock else SKEW), key=lambda act: act.ended)
    writes = [act for act in acts if act.call != "restore" and act.result != LOCK_RECLAIMED]
    reads = [act for act in acts if act.call == "restore" and act.result in ANSWERS]
    saves = {act.step: act for act in writes if act.call == "save"}
    for read in reversed(reads):  # an interrupted save that was seen can take no later effect
        if read.step in saves and read.ended < saves[read.step].ended:
            saves[read.step] = saves[read.step]._replace(ended=read.ended)
    drops = [act for act in writes if act.call == "drop"]
    done = sorted([*saves.values(), *drops], key=lambda act: act.ended)
    ends = [act.ended for act in done]
    latest_start = [-math.inf, *accumulate((act.began for act in done), max)]
    for read in reads:
        # Whatever had ended by then was replaced before this restore began.
        replaced_by = latest_start[bisect_left(ends, read.began)]
        if read.step is None:
            dropped = any(d.began < read.ended and d.ended >= replaced_by for d in drops)
            excused = dropped or may_lose_checkpoints(faults, limits, read.ended)
            if replaced_by > 0 and not excused:
                yield "kept checkpoints", read.note, "a save succeeded, and nobody dropped it"
        elif read.step not in saves or saves[read.step].began > read.ended:
            yield "kept checkpoints", read.note, "that step was refused, or not yet saved"
        elif saves[read.step].ended < replaced_by:
            yield "kept checkpoints", read.note, "a later save or drop had replaced that step"


def turns(book, faults, _):
    # An epoch that was abandoned in a silence is reported only when contact returns.
    late_reports = any(fault.machine for fault in serious(faults))
    for notes in book.grouped("turn", "group", "turn").values():
        told = [n for n in notes if book.survived(n.origin)]
        told = [n for n in told if n.result not in (REVOKED, UNREACHABLE)]
        if len({(note.result, note.result or note.step) for note in told}) > 1:
            yield "same results", notes, "the survivors' results differ"
        for note in (note for note in notes if note.result in ANSWERS):
            if (
                not note.least
                == note.greatest
                == (SCRIBBLE if note.result == NO_CHECKPOINT else note.step)
            ):
                yield "whole checkpoints", note, "the segment is not that of its step"
        call, results = CALLS[notes[0].call], {note.result for note in notes}
        before, after = (
            any(0 < getattr(note, when) < NOTHING for note in notes) for when in ("before", "after")
        )
        if call == "save" and before and SUCCESS in results:
            yield "open reports", notes, "a window with an open report was saved"
        if results == {LOCK_RECLAIMED} and not after and len(told) == _size(book):
            yield "open reports", notes, "it was refused, yet no report is open"
        if call == "restore" and results == {SUCCESS} and after and not late_reports:
            yield "open reports", notes, "a restore left a report open"


def _size(book):
    return book.ranks // len(book.grouped("members", "group"))


def outcomes(book, faults, limits):
    teams = book.grouped("members", "group")
    for note in book.notes["turn"]:
        allowed = {SUCCESS, NOTHING}
        allowed |= {"save": {LOCK_RECLAIMED}, "restore": {NO_CHECKPOINT}}.get(
            CALLS[note.call], set()
        )
        if not all(book.survived(member.origin) for member in teams[(note.group,)]):
            allowed |= {PROC_FAILED, REVOKED}
        if note.result not in allowed and (book.survived(note.origin) or not serious(faults)):
            yield "true causes", note, "an error that no fault explains"
    yield from common_rules.waits(book, book.notes["turn"], limits, waited_out=faults)


def violations(book, faults, limits):
    return [found for rule in (register, turns, outcomes) for found in rule(book, faults, limits)]


def counts(book):
    tally = Counter(rounds=len(book.notes["turn"]))
    for act in _acts(book, 0):
        tally[f"{act.call} {RESULTS.get(act.result, act.result)}"] += 1
        foreign = act.call == "restore" and act.result == SUCCESS
        tally["restores of another group's save"] += (
            foreign and act.step >> 28 != act.note.group + 1
        )
    return tally
