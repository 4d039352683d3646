"""The rules for the record of stores.cpp."""

from collections import Counter, defaultdict, namedtuple

from audit import common_rules, record
from audit.faults import serious
from audit.limits import SKEW
from audit.programs.notes import chunks
from audit.record import IN_DOUBT, LOCK_LOST, LOCK_RECLAIMED, NOTHING, PROC_FAILED, SUCCESS, units

EXCLUSIVE, ALL, UNREPORTED = 0, 2, 255
Seen = namedtuple("Seen", "origin lane count gaps runs")  # runs are (start, end, round, flags)


def lanes_seen(census):
    words, at = census.details, 2 * census.reports
    while at < len(words):
        *head, count = words[at : at + 5]
        runs = chunks(words[at + 5 : at + 5 + 3 * count], 3)
        starts = [0] + [end for end, _, _ in runs]
        yield Seen(*head, [(start, *run) for start, run in zip(starts, runs)])
        at += 5 + 3 * count


class Rounds:
    """What became of each write, as its origin was told."""

    def __init__(self, book):
        self.lanes = {(n.window, n.target, n.origin, n.lane): n for n in book.notes["lane"]}
        self._failed = {
            (note.window, target, note.origin, lane, round_): result
            for note in book.notes["failure"]
            for target, lane, round_, result in chunks(note.details, 4)
            if round_
        }

    def fate(self, key, round_):
        lane = self.lanes.get(key)
        if round_ > (lane.attempted if lane else 0):
            return "never sent"
        saved = not round_ or round_ <= lane.saved
        return self._failed.get((*key, round_), SUCCESS if saved else NOTHING)

    def impossible(self, key, round_):
        fate = self.fate(key, round_)
        if fate == "never sent":
            yield "untouched bytes", f"round {round_} was never sent there"
        if fate == LOCK_RECLAIMED:
            yield "refused epochs", f"round {round_} was refused, but applied"


def sights(book, rounds):
    for key, notes in book.grouped("sight", "window", "target", "origin", "lane").items():
        extra = unsure = 0  # additions that failed but were applied; those that might have been
        for note in notes:
            if note.details:
                least, greatest, gaps = note.details
                if least < note.saved:
                    yield "saved writes", note, "a saved write is missing"
                if gaps or greatest > note.attempted:
                    yield "untouched bytes", note, "it holds what was not yet sent"
                for round_ in {least, greatest}:
                    yield from ((rule, note, why) for rule, why in rounds.impossible(key, round_))
            if note.count != NOTHING:
                now = units(note.count) - note.added
                if not extra <= now <= extra + note.unsure - unsure:
                    yield "whole elements", note, f"the count is off by {now - extra}"
                extra, unsure = now, note.unsure


def contents(book, rounds):
    for census in book.notes["census"]:
        for seen in lanes_seen(census):
            key = census.window, census.target, seen.origin, seen.lane
            if seen.gaps:
                yield "untouched bytes", census, f"a gap was written: {seen}"
            for _, _, round_, _ in seen.runs if seen.origin in book.diaries else []:
                for rule, why in rounds.impossible(key, round_):
                    yield rule, census, f"{why}: {seen}"


def closing(book, rounds):
    by_place = book.grouped("lane", "window", "target")
    for census in (note for note in book.notes["census"] if note.closing and note.details):
        found = {(seen.origin, seen.lane): seen for seen in lanes_seen(census)}
        lanes = by_place[census.window, census.target]
        for lane in lanes:
            seen = found.get((lane.origin, lane.lane), Seen(0, 0, 0, 0, [(0, 0, 0, 0)]))
            if min(run[2] for run in seen.runs) < lane.saved:
                yield "saved writes", lane, f"at the end it held {seen}"
            if not 0 <= units(seen.count) - lane.added <= lane.unsure + lane.adding:
                yield "whole elements", lane, f"at the end its count was {units(seen.count)}"
        slack = sum(lane.unsure + lane.adding for lane in lanes)
        difference = units(census.total) - sum(units(seen.count) for seen in found.values())
        if all(origin in book.diaries for origin, _ in found) and abs(difference) > slack:
            yield "whole elements", census, f"the total is off by {difference}"


def reports(book, rounds):
    covered, owed = defaultdict(list), []
    for census in book.notes["census"]:
        if census.strays:
            yield "exact reports", census, "it lists words that its origin never writes"
        for origin, cause in chunks(census.details[: 2 * census.reports], 2):
            if record.CAUSES[cause] == "failed" and book.survived(origin):
                if book.survived(census.target):
                    yield "true causes", census, f"rank {origin} did not fail"
        for seen in (seen for seen in lanes_seen(census) if seen.origin in book.diaries):
            key = census.window, census.target, seen.origin, seen.lane
            torn = len({run[2] for run in seen.runs}) > 1 and max(run[2] for run in seen.runs)
            for start, end, round_, flags in seen.runs:
                fate = rounds.fate(key, round_)
                if flags != UNREPORTED:
                    covered[key, round_].append((start, end))
                elif fate == LOCK_LOST or (torn and round_ == torn):
                    owed.append((census, key, round_, start, end))
                if flags == 0 and fate == SUCCESS:
                    yield "exact reports", census, f"a saved or unwritten word is listed: {seen}"
                if flags == IN_DOUBT and book.share_a_machine(seen.origin, census.target):
                    yield "exact reports", census, f"a mate's write is in doubt: {seen}"
    # Another thread's flush may have saved a round unseen, and a lost diary may hold a repair.
    if len(book.diaries) == book.ranks and book.notes["worker"][0].threads == 1:
        for census, key, round_, start, end in owed:
            if not any(low <= start and end <= high for low, high in covered[key, round_]):
                yield "exact reports", census, f"round {round_} of {key} is in no report"


def exclusion(book, _):
    failed = {note.id for note in book.notes["failure"]}
    for note in book.notes["guard"]:
        if note.after != (note.id if note.mode == EXCLUSIVE else note.before):
            yield "exclusion", note, "the token changed under the lock"
        elif note.mode == EXCLUSIVE and note.others:
            yield "exclusion", note, "another rank added under an exclusive lock"
        elif note.before and note.before not in failed and book.survived((note.before >> 40) - 1):
            yield "exclusion", note, "it saw the middle of an epoch that succeeded"


def outcomes(book, faults, limits):
    faults = serious(faults)
    for note in book.notes["failure"]:
        errors = {note.first, note.last} - {SUCCESS}
        if note.first and (not note.last or (note.mode != ALL and note.first != note.last)):
            yield "lasting errors", note, "the unlock did not repeat the error"
        past = [fault for fault in faults if fault.began - SKEW < note.began]
        allowed = {LOCK_RECLAIMED, PROC_FAILED} if past else set()
        for fault in (fault for fault in past if not fault.killed):
            if note.origin in fault.ranks and not book.survived(note.origin):
                allowed = set(record.RESULTS)
            if note.began < fault.settled(limits):
                allowed = set(record.RESULTS)
        if not errors <= allowed:
            yield "live ranks", note, "an error that no fault explains"
        results = [(target, result) for target, _, _, result in chunks(note.details, 4)]
        for target, result in results + [(note.target, note.last)] * (note.mode != ALL):
            if result == PROC_FAILED and book.survived(target) and book.survived(note.origin):
                yield "true causes", note, "the target did not fail"
    yield from common_rules.waits(book, book.notes["worker"], limits)


def violations(book, faults, limits):
    rounds = Rounds(book)
    rules = sights, contents, closing, reports, exclusion
    return [v for rule in rules for v in rule(book, rounds)] + list(outcomes(book, faults, limits))


def counts(book):
    tally = Counter(epochs=sum(note.epochs for note in book.notes["worker"]))
    for lane in book.notes["lane"]:
        near = "mate" if book.share_a_machine(lane.origin, lane.target) else "remote"
        tally["rounds"] += lane.saved
        tally[f"rounds {'own' if lane.origin == lane.target else near}"] += lane.saved
    for note in book.notes["failure"]:
        tally[f"ended {record.RESULTS.get(note.last, note.last)}"] += 1
    for census in book.notes["census"]:
        tally["reports read"] += census.reports
        for seen in lanes_seen(census):
            tally["reported lanes"] += any(run[3] != UNREPORTED for run in seen.runs)
    return +tally
