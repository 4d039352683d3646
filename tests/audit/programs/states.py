"""The rules for what MPIX_Comm_rank_state showed."""

from audit.faults import serious
from audit.limits import SECOND, SKEW

LIVE, PAUSED, UNREACHABLE, FAILED = range(4)


def _expected(fault, bound):
    """Yields (time, the states allowed then)."""
    if fault.ended - fault.began > bound + 2 * fault.slack and fault.kind != "half":
        silent = {UNREACHABLE if fault.machine else PAUSED, FAILED}
        yield fault.began + fault.slack + bound, {FAILED} if fault.killed else silent
    yield fault.ended + bound, {LIVE}


def violations(book, faults, limits):
    faults, bound = serious(faults), limits.longest * SECOND

    def struck(rank, time, but=None):
        others = (fault for fault in faults if fault is not but and rank in fault.ranks)
        return any(f.began - SKEW < time < f.ended + bound + SKEW for f in others)

    for (origin,), (watch, *changes) in book.grouped("state", "origin").items():
        if not book.survived(origin):
            continue
        for note in changes:
            if note.state == FAILED and book.survived(note.rank):
                yield "rank states", note, "the rank did not fail"
            explained = struck(note.rank, note.began) or struck(origin, note.began)
            if note.state in (PAUSED, UNREACHABLE) and not explained:
                yield "rank states", note, "no fault explains it"
        for fault in faults:
            for time, allowed in _expected(fault, bound):
                for rank in fault.ranks:
                    unclear = struck(origin, time) or struck(rank, time, but=fault)
                    unclear |= LIVE in allowed and not book.survived(rank)
                    if unclear or not watch.began < time < watch.ended:
                        continue
                    seen = [n.state for n in changes if n.rank == rank and n.began <= time]
                    since = {
                        n.state for n in changes if n.rank == rank and fault.began < n.began < time
                    }
                    # Its end is listed only once the last host has been healed.
                    healing = 0 < fault.ended - time < SKEW and since & allowed
                    if [LIVE, *seen][-1] not in allowed and not healing:
                        yield "rank states", watch, f"it saw {seen} of rank {rank} after {fault}"
