"""Reads what workload.cpp wrote into epochs and batches."""

import math
from dataclasses import dataclass, field

from audit import record
from audit.record import NOTHING, SUCCESS

LOCKS = "exclusive shared all".split()
WRITES = "put strided add replace swap mismatch bulk".split()
COMPLETIONS = "flush unlock repair".split()
COUNT, BATCH, RESULT, CLOSED = range(4)

# The window's layout, in cells of 8 bytes.
DATA = range(2, 18)
NAMES = 32
BULK = NAMES + (1 << 17) + 1
BULK_ADDEND = 0x0001010101010101
WORD = 1 << 64
TICKET_COUNT = 1 << 24  # a ticket's low bits count batches, and its high bits add up their marks

# The cells that each kind of write changes, from its first.
FOOTPRINTS = {
    "put": (0, 1),
    "strided": (0, 2),
    "replace": (0, 2),
    "add": (0,),
    "swap": (0,),
    "mismatch": (),
}


@dataclass(eq=False)
class Report:
    """Each sighting is one of its own, however like another."""

    origin: int
    cause: str
    ranges: list  # of (offset, length, flags)


@dataclass(eq=False)
class Batch:
    epoch: "Epoch" = field(repr=False)
    began: int
    mark: int
    name: int
    value: int
    writes: list
    by: str
    ended: float = math.inf
    result: int | None = None  # None if the rank died first
    ticket: int | None = None  # the ticket cell's value just before this batch, if it was read
    reads: dict = field(default_factory=dict)
    # What the checker works out.
    position: int | None = None  # among the target's batches, if any of it was applied
    reported: list | None = None  # the byte spans that a report says were applied
    perhaps_only_ticket: bool = False

    @property
    def saved(self):
        return self.result == 0

    def cells(self):
        """Yields (cell, whether it is added to) for all but the bulk write."""
        for how, first in self.writes:
            for step in FOOTPRINTS.get(how, ()):
                yield first + step, how == "add"

    def __str__(self):
        return f"batch {self.name} (error {self.result}) of {self.epoch}"


@dataclass(eq=False)
class Epoch:
    origin: int
    target: int
    kind: str
    began: int
    waiting_since: int
    longest_wait: int
    ended: float = math.inf
    result: int | None = None
    batches: list = field(default_factory=list)
    counted: list | None = None  # the reports, if it asked straight after locking
    times: list = field(default_factory=list)  # of its start and each of its events

    @property
    def exclusive(self):
        return self.kind == "exclusive"

    @property
    def saved(self):
        return self.result == SUCCESS

    @property
    def positions(self):
        return [batch.position for batch in self.batches if batch.position is not None]

    def __str__(self):
        return f"rank {self.origin}'s {self.kind} epoch on {self.target} at {self.began}"


def _extend(epoch, base, event, time, *words):
    epoch.times.append(time)
    if event == CLOSED:
        epoch.ended, epoch.result, epoch.target = time, *words
    elif event == COUNT and words[0] == SUCCESS:
        epoch.counted = [
            Report(origin, cause, [(at - base, size, flags) for at, size, flags in ranges])
            for origin, cause, ranges in record.parse_reports(words, 2, words[1])[0]
        ]
    elif event == BATCH:
        writes = [(WRITES[how], cell) for how, cell in zip(words[4::2], words[5::2])]
        epoch.batches.append(Batch(epoch, time, *words[:3], writes, COMPLETIONS[words[3]]))
    elif event == RESULT:
        batch = epoch.batches[-1]
        batch.ended, batch.result = time, words[0]
        batch.ticket = None if words[1] == NOTHING else words[1]
        # A failed read may leave its buffer alone, but whatever it put there must be true.
        reads = zip(words[2::2], words[3::2])
        batch.reads = {cell: value for cell, value in reads if batch.saved or value != NOTHING}


def parse(origin, body, details):
    """A record's first entry gives the number of bulk cells, and each other an Epoch."""
    if len(body) == 2:
        return body[1]
    target, lock, base, began, *waits = body
    epoch = Epoch(origin, target, LOCKS[lock], began, *waits, times=[began])
    for words in details:
        _extend(epoch, base, *words)
    return epoch
