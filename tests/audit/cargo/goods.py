"""The records of goods.hpp, and a slot's contents as sorted runs of (end, stamp)."""

from dataclasses import dataclass

from audit.record import NOTHING, parse_reports

KINDS = "put add fetch_add get survey dump send receive sum fork told".split()
WRITES, EPOCHS = KINDS[:3], KINDS[:5]
UNREAD = 2**63
_PER_STAMP, _PER_WORD = 0x9E3779B97F4A7C15, 0xD1B54A32D192ED03
_INVERSE = pow(_PER_STAMP, -1, 2**64)


def stamp_of(origin, window, route, number):
    return (origin + 1) << 40 | window << 36 | route << 32 | number


@dataclass(slots=True)
class Trip:
    origin: int
    kind: str
    window: int
    route: int
    peer: int
    number: int  # for a dump, the slot's origin
    start: int
    stop: int
    flush_result: int
    unlock_result: int
    result: int
    report_count: int
    slot_at: int
    began: int
    ended: int
    waiting_since: int
    longest_wait: int
    read: list = None
    reports: list = None

    @property
    def stamp(self):
        return stamp_of(self.origin, self.window, self.route, self.number)


def parse(rank, body, details):
    trip = Trip(rank, KINDS[body[0]], *body[1:])
    if details:
        trip.read = list(zip(details[0][::2], details[0][1::2]))
    if len(details) > 1 and trip.report_count != NOTHING:
        trip.reports, _ = parse_reports(details[1], 0, trip.report_count)
    return trip


def _bytes_of(stamp, index):
    return ((stamp * _PER_STAMP + index * _PER_WORD) % 2**64).to_bytes(8, "little")


def _stamp_at(runs, index):
    return next(stamp for end, stamp in runs if end > index)


def overlay(runs, start, stop, stamp):
    """The runs after a write of whole words."""
    if start >= stop:
        return runs
    before = [run for run in runs if run[0] < start]
    before += [(start, _stamp_at(runs, start - 1))] if start else []
    return [*before, (stop, stamp), *(run for run in runs if run[0] > stop)]


def overlay_bytes(runs, start, stop, stamp):
    """The same for a write that may begin or end inside a word."""
    for index in {edge // 8 for edge in (start, stop) if edge % 8}:
        old, new = _bytes_of(_stamp_at(runs, index), index), _bytes_of(stamp, index)
        mixed = bytes((new if start <= 8 * index + i < stop else old)[i] for i in range(8))
        word = int.from_bytes(mixed, "little")
        runs = overlay(runs, index, index + 1, (word - index * _PER_WORD) * _INVERSE % 2**64)
    return overlay(runs, (start + 7) // 8, stop // 8, stamp)


def stray(read, start, choices):
    """Describes the first word that was read and whose bytes are in none of the choices."""
    for end, stamp in read:
        while start < end:
            ahead = [next(run for run in runs if run[0] > start) for runs in choices]
            stop = min(end, *(run[0] for run in ahead))
            if all(stamp != run[1] for run in ahead):
                columns = zip(_bytes_of(stamp, start), *(_bytes_of(run[1], start) for run in ahead))
                if stop > start + 1 or any(byte not in others for byte, *others in columns):
                    wanted = " or ".join(f"{run[1]:x}" for run in ahead)
                    return f"words {start} to {stop} have {stamp:x}, not {wanted}"
            start = stop
    return None
