"""The rules for the record of relay.cpp."""

from collections import Counter
from itertools import combinations

from audit import common_rules, record
from audit.faults import serious
from audit.limits import SECOND, SKEW
from audit.record import LOCK_LOST, LOCK_RECLAIMED, NOTHING, PROC_FAILED, SUCCESS, UNREACHABLE

REVOKED, NO_CHECKPOINT, NO_SPARE = 103, 107, 108
RESULTS = record.RESULTS | {
    REVOKED: "REVOKED",
    NO_CHECKPOINT: "NO_CHECKPOINT",
    NO_SPARE: "NO_SPARE",
}
CALLS = "allreduce bcast allgather alltoall scan ring fence sums crossfire post await".split()
CALLS += ["file", "set_up", "vote"]
SCRAP, SCRIBBLE = 2, 1


def generation_of(step):
    return step >> 28


def _teams(book):
    return {
        key: notes[0].details
        for key, notes in book.grouped("members", "group", "generation").items()
    }


def may_lose_checkpoints(faults, limits, before):
    """Whether a second machine was lost before the first one's copies could be made again."""
    losses = [fault for fault in faults if fault.loses_machine(limits) and fault.began < before]
    pairs = combinations(sorted(losses, key=lambda fault: fault.began), 2)
    return any(second.began < first.settled(limits) for first, second in pairs)


def data(book, *_):
    for note in book.notes["call"]:
        if note.wrong:
            yield "right data", note, f"{CALLS[note.call]} succeeded with wrong words"


def restores(book, faults, limits):
    saves = book.grouped("saves", "group", "name")
    for key, notes in book.grouped("restore", "group", "name").items():
        for note in notes:
            # The ranks' own order decides which saves came before, not their clocks.
            earlier = [save for save in saves[key] if save.first <= note.after]
            floor = max((min(save.saved, note.after) for save in earlier), default=0)
            restored = [n for n in notes if n.generation < note.generation and n.result == SUCCESS]
            floor = max([floor] + [n.step for n in restored])
            if note.result == NO_CHECKPOINT:
                if (
                    floor
                    and note.name != SCRAP
                    and not may_lose_checkpoints(faults, limits, note.ended)
                ):
                    yield "kept checkpoints", note, f"step {floor:#x} was saved"
                if not floor or note.name == SCRAP:
                    if (note.least, note.greatest) != (SCRIBBLE, SCRIBBLE):
                        yield "whole checkpoints", note, "a missing checkpoint changed the window"
            if note.result != SUCCESS:
                continue
            if note.name == SCRAP:
                yield "kept checkpoints", note, "it was dropped"
            if not note.least == note.step == note.greatest:
                yield "whole checkpoints", note, "the segment is not that of its step"
            if note.step < floor:
                yield "kept checkpoints", note, f"step {floor:#x} was saved"
            if any(
                n.step != note.step and generation_of(note.step) < n.generation for n in restored
            ):
                yield "kept checkpoints", note, "an interrupted save took effect after a restore"


def same_results(book, *_):
    def differ(notes, outcome):
        told = [
            n for n in notes if book.survived(n.origin) and n.result not in (REVOKED, UNREACHABLE)
        ]
        return len(set(map(outcome, told))) > 1

    for notes in book.grouped("restore", "group", "generation", "name", "after").values():
        if differ(notes, lambda note: (note.result, note.result or note.step)):
            yield "same results", notes, "the survivors' restores differ"
    for notes in book.grouped("saves", "group", "generation", "name").values():
        for note in notes:
            failed = note.result not in (SUCCESS, REVOKED, UNREACHABLE) and book.survived(
                note.origin
            )
            if failed and any(other.saved >= note.attempted for other in notes):
                yield "same results", note, "it succeeded on another rank"
    for notes in book.grouped("replace", "group", "generation", "attempt").values():
        if differ(notes, lambda note: note.result):
            yield "same results", notes, "the survivors' replacements differ"
    for notes in book.grouped("members", "group", "generation").values():
        if len({tuple(note.details) for note in notes if book.survived(note.origin)}) > 1:
            yield "same results", notes, "they disagree about the members"


def spares(book, faults, limits):
    teams, joined = _teams(book), book.grouped("members", "group", "generation")
    for (group, generation), team in teams.items():
        old, notes = teams.get((group, generation - 1)), joined[group, generation]
        if old and (len(team) != len(old) or len(set(team)) != len(team)):
            yield "spares", notes[0], f"it is no replacement for {old}"
        if any(was != now and book.survived(was) for was, now in zip(old or [], team)):
            yield "spares", notes[0], f"a survivor of {old} lost its number"
        told = {note.origin for note in notes}
        if any(map(book.survived, told)) and any(map(book.survived, set(team) - told)):
            yield "spares", notes[0], "a member was never told"
    waits = [note for note in book.notes["spare"] if book.survived(note.origin)]
    for note in (note for note in book.notes["replace"] if note.result == NO_SPARE):
        needed = sum(not book.survived(rank) for rank in teams[note.group, note.generation - 1])
        first = min(n.began for n in book.notes["replace"] if vars(n).items() >= _call_of(note))
        troubled = {
            r for f in faults if f.began < note.ended and first < f.settled(limits) for r in f.ranks
        }
        idle = [n for n in waits if n.began + SECOND + SKEW < first and note.ended + SKEW < n.ended]
        if len({n.origin for n in idle} - troubled) >= needed and book.survived(note.origin):
            yield "spares", note, "enough spares were waiting"
    last = [note for note in waits if not note.generation]
    for note in last:
        if note.ended + SKEW < max(other.began for other in last):
            yield "spares", note, "it was dismissed while a rank still worked"


def _call_of(note):
    return {fact: getattr(note, fact) for fact in ("group", "generation", "attempt")}.items()


def outcomes(book, faults, limits):
    teams = _teams(book)
    for kind in "call", "saves", "restore", "replace", "spare":
        for note in book.notes[kind]:
            allowed = {SUCCESS, NOTHING, {"restore": NO_CHECKPOINT, "replace": NO_SPARE}.get(kind)}
            past = [fault for fault in serious(faults) if fault.began - SKEW < note.ended]
            if past and kind in ("call", "saves", "restore"):
                allowed.add(REVOKED)
                if not all(map(book.survived, teams[note.group, note.generation])):
                    allowed.add(PROC_FAILED)
                if kind == "call" and CALLS[note.call] == "await":
                    allowed |= {UNREACHABLE, LOCK_LOST, LOCK_RECLAIMED}
            if past and not book.survived(note.origin):
                allowed |= set(RESULTS)
            if note.result not in allowed:
                yield "true causes", note, "an error that no fault explains"
        yield from common_rules.waits(book, book.notes[kind], limits, waited_out=faults)


def violations(book, faults, limits):
    rules = data, restores, same_results, spares, outcomes
    return [found for rule in rules for found in rule(book, faults, limits)]


def counts(book):
    tally = Counter(generations=len(_teams(book)))
    for note in book.notes["call"]:
        tally["rounds"] += note.times
        tally[CALLS[note.call]] += note.times
    for note in book.notes["saves"]:
        tally["saves"] += note.saved and note.saved - note.first + 1
    tally["spares taken"] = sum(bool(note.generation) for note in book.notes["spare"])
    for kind in "call", "saves", "restore", "replace":
        for note in book.notes[kind]:
            if note.result not in (NOTHING, SUCCESS) or kind in ("restore", "replace"):
                tally[f"{kind} {RESULTS.get(note.result, note.result)}"] += 1
    return tally
