"""Finds the order in which one target applied batches, and checks that locks permit it."""

import bisect
import itertools
import math

from audit.record import LOCK_RECLAIMED
from audit.tickets.epochs import TICKET_COUNT, WORD

SEARCH_LIMIT = 200_000
UNKNOWN = None  # a step made of batches that cannot be identified


def _explain(count, total, candidates):
    """Returns `count` candidates whose marks add up to `total`, and whether all were tried."""
    # A call that failed at once was most likely refused before it left, so those come last.
    slow = [batch for batch in candidates if batch.ended - batch.began > 20_000]
    for pool in (slow, candidates):
        if math.comb(len(pool), count) > SEARCH_LIMIT:
            return None, False
        for chosen in itertools.combinations(pool, count):
            if sum(batch.mark for batch in chosen) % WORD == total:
                return list(chosen), True
    return None, True


def find_steps(batches, book):
    """Returns steps in the order applied: each a list of batches of unknown order, or UNKNOWN.

    A batch that read its ticket places itself. The tickets between two such batches went to
    batches that failed or whose ranks died, and their marks tell which.
    """
    placed = sorted(
        (b for b in batches if b.ticket is not None), key=lambda b: b.ticket % TICKET_COUNT
    )
    doubtful = [b for b in batches if b.ticket is None and b.result not in (0, LOCK_RECLAIMED)]
    for batch in batches:
        book.expect(
            batch.ticket is not None or not batch.saved, "true reads", "no ticket in", batch
        )
        book.expect(
            batch.ticket is None or batch.result != LOCK_RECLAIMED, "told once", "applied", batch
        )
    steps, expected, latest_begin = [], 0, -math.inf
    for batch in placed:
        count = batch.ticket % TICKET_COUNT - expected % TICKET_COUNT
        if count < 0 or (count == 0 and batch.ticket != expected):
            book.violation(
                "saved writes", "the previous ticket was lost or drawn twice, before", batch
            )
            steps.append(UNKNOWN)
        elif count > 0:
            # Nothing may be applied after an epoch that began after its error.
            candidates = [
                other
                for other in doubtful
                if other.position is None
                and other.began - book.skew < batch.ended
                and other.ended + book.skew > latest_begin
            ]
            found, exhaustive = _explain(count, (batch.ticket - expected) % WORD, candidates)
            if found is None and exhaustive and book.complete:
                book.violation("fencing", f"{count} batches landed late or twice, before", batch)
            book.tally["gaps explained" if found else "gaps left unknown"] += 1
            for other in found or ():
                other.position = len(steps)
            steps.append(found)
        book.expect(
            batch.ended + book.skew > latest_begin, "saved writes", "applied too late:", batch
        )
        latest_begin = max(latest_begin, batch.epoch.began)
        batch.position = len(steps)
        steps.append([batch])
        expected = (batch.ticket + batch.mark) % WORD
    return steps


def check_exclusion(epochs, steps, book):
    """No batch lands inside another's epoch, unless both hold shared locks."""
    exclusive = [
        position
        for position, step in enumerate(steps)
        if step and any(batch.epoch.exclusive for batch in step)
    ]
    for epoch in epochs:
        if len(positions := epoch.positions) < 2:
            continue
        first, last = positions[0], positions[-1]
        book.expect(
            positions == sorted(positions), "saved writes", "batches out of order in", epoch
        )
        if epoch.exclusive:
            alone = last - first == len(positions) - 1
        else:
            alone = bisect.bisect_right(exclusive, first) == bisect.bisect_left(exclusive, last)
        book.expect(alone, "fencing", "another epoch's batch landed inside", epoch)
