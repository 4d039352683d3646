"""Rules about what ranks read. Each yields (promise, burst, what is wrong)."""

import bisect
from itertools import accumulate

from audit import record
from audit.limits import SKEW
from audit.record import COUNT, LOCK_RECLAIMED, NOTHING, PROC_FAILED, SUCCESS, lane_of, units


def exclusion(history):
    """Outside a census, nobody sees part of an exclusive round, or one inside its own epoch."""
    for burst in history.bursts:
        for round_, sight in burst.sights():
            if sight.entered != sight.left or sight.board_least != sight.board_greatest:
                yield "exclusion", burst, f"round {round_} saw half of another"
            if sight.if_held not in (NOTHING, sight.entered):
                yield "exclusion", burst, f"another holder came in before round {round_}"
            if history.lost_its_lock(burst.place, sight.board_least):
                yield "fencing", burst, "saw a lost holder's write without being told"


def _tickets(burst):
    return [units(sight.entered) for _, sight in burst.sights() if sight.entered != NOTHING]


def order(history):
    """No two exclusive rounds draw one ticket, and tickets never go back in time."""
    for bursts in history.by_place.values():
        drawn = set()
        done = sorted(
            (b.ended, max(_tickets(b)) + b.exclusive) for b in bursts if b.ended and _tickets(b)
        )
        floors = list(accumulate((ticket for _, ticket in done), max))
        for burst in bursts:
            at = bisect.bisect_left(done, (burst.began - SKEW,))
            for ticket in _tickets(burst):
                if ticket >= 2**40:
                    yield "whole elements", burst, "a counter is torn"
                elif at and ticket < floors[at - 1]:
                    yield "saved writes", burst, f"ticket {ticket} came after {floors[at - 1]}"
                if burst.exclusive and ticket in drawn:
                    yield "exclusion", burst, f"ticket {ticket} was drawn twice"
                if burst.exclusive:
                    drawn.add(ticket)


def own_lanes(history):
    """Replays each lane, which only its origin writes. A census settles a failed round for good."""
    for (_, origin), bursts in history.by_pair.items():
        count, halves, open_round, base = 0, [0, 0], None, lane_of(origin)
        for burst in bursts:
            if burst.snapshot:
                found = [burst.snapshot.word(base + index) for index in range(7)]
                extra = units(found[COUNT]) - count
                allowed = [{halves[index // 3]} for index in range(6)]
                if open_round:
                    for index in range(3):
                        allowed[open_round % 2 * 3 + index].add(record.stamp_of(origin, open_round))
                if extra not in ((0, 1) if open_round else (0,)):
                    promise = "saved writes" if extra < 0 else "fencing"
                    yield promise, burst, f"its count is off by {extra}"
                if any(word not in words for word, words in zip(found, allowed)):
                    yield "saved writes", burst, f"its lane should hold {allowed}"
                count, halves, open_round = count + extra, [found[0], found[3]], None
            if burst.kind == "census":
                continue
            for round_, sight in burst.sights():
                earlier = round_ - burst.first_round
                half = record.stamp_of(origin, round_ - 1) if earlier else halves[(round_ + 1) % 2]
                if (sight.half_least, sight.half_greatest) != (half, half):
                    yield "saved writes", burst, f"round {round_} should have read {half:x}"
                if sight.count != NOTHING and units(sight.count) != count + earlier:
                    yield "saved writes", burst, f"round {round_} should count {count + earlier}"
            count += burst.rounds_saved
            for round_ in range(max(burst.first_round, burst.saved - 1), burst.saved + 1):
                halves[round_ % 2] = record.stamp_of(origin, round_)
            if burst.result not in (SUCCESS, LOCK_RECLAIMED):
                open_round = burst.attempted


def others_lanes(history):
    """A census finds every round that was saved before it began, and none that was not sent."""
    for census in history.censuses:
        for origin in census.snapshot.lanes():
            if origin not in history.diaries:
                continue
            least = most = newest = 0
            for burst in history.by_pair.get((census.place, origin), []):
                if burst.kind == "census" or burst.began > (census.ended or NOTHING) + SKEW:
                    continue
                most += burst.rounds_saved + (burst.result not in (SUCCESS, LOCK_RECLAIMED))
                if 0 < burst.ended < census.began - SKEW or _is_closing(history, census):
                    least, newest = least + burst.rounds_saved, max(newest, burst.saved)
            count = units(census.snapshot.word(lane_of(origin) + COUNT))
            if not least <= count <= most:
                yield "saved writes", census, f"{origin} counts {count}, not {least} to {most}"
            half = census.snapshot.word(lane_of(origin) + newest % 2 * 3)
            if newest and half < record.stamp_of(origin, newest):
                yield "saved writes", census, f"round {newest} of {origin} is missing"


def failed_lanes(history):
    """No census finds more of a rank's rounds than one that began knowing of its failure."""
    told = {}
    for burst in history.bursts:
        if burst.result == PROC_FAILED:
            pair = burst.origin, burst.target
            told[pair] = min(burst.ended, told.get(pair, NOTHING))
    counts, final = [], {}
    for census in history.censuses:
        for origin in census.snapshot.lanes() if census.result == SUCCESS else ():
            lane, count = (census.place, origin), census.snapshot.word(lane_of(origin) + COUNT)
            counts.append((census, lane, units(count)))
            if told.get((census.origin, origin), NOTHING) < census.began:
                final[lane] = min(units(count), final.get(lane, NOTHING))
    for census, lane, count in counts:
        if count > final.get(lane, NOTHING):
            yield "fencing", census, f"a round of {lane[1]} landed after its failure was known"


def _is_closing(history, census):
    """Whether the survivors had met, so that no clock is needed."""
    last = history.by_pair[census.place, census.origin][-1]
    return census is last and census.target == census.origin and history.survived(census.origin)


def stamps_read(burst):
    """Every stamp in a burst's record, from failed reads too."""
    sights = [burst.first, burst.last] if burst.result != NOTHING else []
    stamps = {word for sight in sights for word in sight[3:7]}
    if burst.snapshot:
        for start, end, value in burst.snapshot.runs:
            counter = start < 4 or (start >= record.LANES and (start - record.LANES) % 8 >= COUNT)
            if not counter and not _cut_short(burst.snapshot, start, end):
                stamps.add(value)
    return stamps - {0, NOTHING}


def _cut_short(snapshot, start, end):
    """Whether this is one word in which a reported put stopped."""
    edges = [at + size for report in snapshot.reports for at, size, _ in report.ranges]
    return end == start + 1 and any(edge % 8 and edge // 8 == start for edge in edges)


def provenance(history):
    """Whatever is read was written, and by no epoch that was refused."""
    for burst in history.bursts:
        for stamp in stamps_read(burst):
            fate = history.fate(burst.place, stamp)
            if fate == "never sent":
                yield "no made-up bytes", burst, f"read {stamp:x}"
            if fate == LOCK_RECLAIMED:
                yield "refused epochs", burst, f"read {stamp:x}"


RULES = [exclusion, order, own_lanes, others_lanes, failed_lanes, provenance]
