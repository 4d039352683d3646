"""The rules for the record of rally.cpp."""

from collections import Counter

from audit import common_rules
from audit.faults import serious
from audit.limits import SKEW
from audit.record import NOTHING, PROC_FAILED, RESULTS, SUCCESS

CALLS = "send receive collective agree".split()


def messages(book, faults, _):
    posts = {(note.origin, note.peer): note for note in book.notes["post"]}
    lost_machines = {r for f in serious(faults) if f.machine for r in f.ranks}
    for (receiver, sender), note in posts.items():
        if note.wrong:
            yield "true messages", note, "one was damaged, repeated, missing or out of order"
        if note.unmarked:
            yield "saved writes", note, "a message overtook the saved write that it told of"
        theirs = posts.get((sender, receiver))
        if theirs and note.taken > theirs.attempted:
            yield "true messages", note, f"only {theirs.attempted} were sent"
        owed = book.survived(sender) or sender not in lost_machines
        if theirs and owed and book.survived(receiver) and note.taken < theirs.sent:
            yield "kept messages", note, f"{theirs.sent} were sent, by a machine that lives"


def outcomes(book, faults, limits):
    for note in book.notes["volleys"]:
        if note.wrong:
            yield "right data", note, "a collective succeeded with wrong words"
        struck = {r for f in serious(faults) if f.began - SKEW < note.ended for r in f.ranks}
        dead = {rank for rank in struck if not book.survived(rank)}
        needed = {note.peer} if CALLS[note.call] in ("send", "receive") else dead
        explained = note.origin in dead or (note.result == PROC_FAILED and needed & dead)
        if note.result not in (SUCCESS, NOTHING) and not explained:
            yield "true causes", note, "an error that no fault explains"
    yield from common_rules.waits(book, book.notes["volleys"], limits, waited_out=faults)


def violations(book, faults, limits):
    return [found for rule in (messages, outcomes) for found in rule(book, faults, limits)]


def counts(book):
    tally = Counter()
    for note in book.notes["volleys"]:
        tally["rounds"] += note.times
        tally[CALLS[note.call]] += note.times
        if note.result not in (SUCCESS, NOTHING):
            tally[f"{CALLS[note.call]} {RESULTS.get(note.result, note.result)}"] += 1
    return tally
