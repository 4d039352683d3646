"""Examines the records of a cargo run."""

from collections import Counter, defaultdict

from audit import common_rules, faults, record
from audit.cargo import goods
from audit.cargo.goods import EPOCHS, UNREAD, stamp_of, stray
from audit.cargo.slots import Slot
from audit.common_rules import Findings
from audit.history import Roster
from audit.record import NOTHING, PROC_FAILED, SUCCESS, UNREACHABLE


class Ledger(Roster):
    def __init__(self, folder, slack):
        super().__init__(record.read_folder(folder, goods.parse))
        self.faults = faults.read(folder, self, slack)
        self.trips = [trip for diary in self.diaries.values() for trip in diary.entries]
        self.words = max(trip.stop for trip in self.trips if trip.kind in ("survey", "dump"))
        self.series = defaultdict(list)  # (kind, origin, window, route): in the order of issue
        for trip in self.trips:
            kind = "epoch" if trip.kind in EPOCHS else trip.kind
            origin = {"dump": trip.number, "receive": trip.peer}.get(kind, trip.origin)
            self.series[kind, origin, trip.window, trip.route].append(trip)

    def each(self, kind):
        return [(key[1:], trips) for key, trips in self.series.items() if key[0] == kind]


def slots(ledger):
    for key, trips in ledger.each("epoch"):
        slot = Slot(*key, ledger.words)
        for trip in trips:
            yield from slot.replay(trip)
        for dump in ledger.series.get(("dump", *key), []):
            if dump.result != NOTHING:
                yield from slot.glance(dump) if dump.reports is None else slot.settle(dump)


def messages(ledger):
    """Each is received once, whole and in order. A failed receive holds part of it at most."""
    for key, receives in ledger.each("receive"):
        sent = {send.number: send for send in ledger.series.get(("send", *key), [])}
        for trip in (trip for trip in receives if trip.result != NOTHING):
            blank = [(ledger.words, UNREAD)]
            length = sent[trip.number].stop if trip.number in sent else 0
            if key[0] not in ledger.diaries:
                length = trip.stop
            elif trip.result == SUCCESS and (trip.number not in sent or trip.stop != length):
                yield "messages", trip, f"{length} words were sent"
            whole = goods.overlay(blank, 0, length, stamp_of(*key, trip.number))
            if problem := stray(
                trip.read, 0, [whole] if trip.result == SUCCESS else [whole, blank]
            ):
                yield "messages", trip, problem


def sums(ledger):
    for (_, window, _), trips in ledger.each("sum"):
        base = sum(stamp_of(rank, window, 0, 0) for rank in range(ledger.ranks))
        for trip in trips:
            if trip.result == SUCCESS and trip.read != [
                (trip.stop, base + ledger.ranks * trip.number)
            ]:
                yield "sums", trip, "it is not the sum of what the ranks gave"


def _is_explained(ledger, trip, limits):
    """Messages and sums ride out all but a loss."""
    if trip.kind in ("dump", "fork"):
        return False
    if not ledger.survived(trip.origin):
        return trip.result in record.RESULTS
    if trip.kind in EPOCHS:
        return trip.result in record.RESULTS and not (
            trip.result == PROC_FAILED and ledger.survived(trip.peer)
        )
    needed = range(ledger.ranks) if trip.kind == "sum" else [trip.peer]
    if all(map(ledger.survived, needed)):
        return False
    if trip.result == UNREACHABLE:
        return any(
            faults.may_give_up(ledger.faults, limits, trip.origin, peer, trip.ended)
            for peer in needed
            if not ledger.survived(peer)
        )
    return trip.result == PROC_FAILED


def outcomes(ledger, limits):
    told = {trip.origin: trip for trip in ledger.trips if trip.kind == "told"}
    for trip in ledger.trips:
        if trip.result not in (SUCCESS, NOTHING):
            if limits.gentle or not _is_explained(ledger, trip, limits):
                yield "true causes", trip, "an error that no fault explains"
            if trip.flush_result not in (NOTHING, SUCCESS, trip.result):
                yield "lasting errors", trip, "the unlock did not repeat the error"
        elif trip.result == SUCCESS and trip.flush_result not in (NOTHING, SUCCESS):
            yield "lasting errors", trip, "the unlock succeeded after a failed flush"
        if trip.origin in told and trip.began > told[trip.origin].ended:
            if trip.result == SUCCESS and trip.kind in (*EPOCHS, "send"):
                yield "expulsion", trip, "a call succeeded after the rank was told"
        if trip.kind == "told" and trip.result not in (UNREACHABLE, record.LOCK_LOST):
            yield "expulsion", trip, "it was told with the wrong error"
    yield from common_rules.waits(ledger, ledger.trips, limits)


def counts(ledger):
    tally, reports = Counter(), {}
    for trip in ledger.trips:
        if trip.result == SUCCESS:
            tally[trip.kind] += 1
            tally["rounds"] += trip.kind in EPOCHS
            if trip.kind in (*EPOCHS, "receive"):
                near = "mate" if ledger.share_a_machine(trip.origin, trip.peer) else "remote"
                tally[f"MB {near}"] += 8 * (trip.stop - trip.start)
            tally["outcasts' dumps"] += trip.kind == "dump" and trip.reports is None
        else:
            label = "epoch" if trip.kind in EPOCHS else trip.kind
            tally[f"{label} {record.RESULTS.get(trip.result, trip.result)}"] += 1
            if trip.kind in EPOCHS and trip.read:
                tally["failed reads with data"] += any(run[1] != UNREAD for run in trip.read)
        for index, report in enumerate(trip.reports or []):
            reports[trip.window, trip.peer, index] = report
    for _, cause, ranges in reports.values():
        tally[f"reports {cause}"] += 1
        tally["reports with ranges"] += bool(ranges)
        tally["reports in doubt"] += any(flags & record.IN_DOUBT for _, _, flags in ranges)
    for near in "MB mate", "MB remote":
        tally[near] //= 10**6
    return +tally


def examine(folder, limits):
    ledger = Ledger(folder, limits.slack)
    broken = [*slots(ledger), *messages(ledger), *sums(ledger), *outcomes(ledger, limits)]
    return Findings(ledger, ledger.trips, broken, counts(ledger))
