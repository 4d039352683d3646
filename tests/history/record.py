"""Reads what workload.cpp wrote into epochs and batches."""

import json
import math
from dataclasses import dataclass, field

PROC_FAILED, UNREACHABLE, LOCK_LOST, LOCK_RECLAIMED = 101, 104, 105, 106
IN_DOUBT, REWRITTEN = 1, 2

# The window's layout, in cells of 8 bytes.
DATA = range(2, 18)
NAMES = 32
BULK = NAMES + (1 << 17) + 1
BULK_ADDEND = 0x0001010101010101
UNREAD = -1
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
    origin: int
    cause: int
    ranges: list  # of (offset, length, flags)


@dataclass(eq=False)
class Batch:
    epoch: "Epoch" = field(repr=False)
    begin: float
    mark: int
    name: int
    value: int
    writes: list
    by: str
    end: float = math.inf
    error: int | None = None  # None if the rank died first
    ticket: int | None = None  # the ticket cell's value just before this batch, if it was read
    reads: dict = field(default_factory=dict)
    # What the checker works out.
    position: int | None = None  # among the target's batches, if any of it was applied
    reported: list | None = None  # the byte spans that a report says were applied
    perhaps_only_ticket: bool = False

    @property
    def saved(self):
        return self.error == 0

    def cells(self):
        """Yields (cell, whether it is added to) for all but the bulk write."""
        for how, first in self.writes:
            for step in FOOTPRINTS.get(how, ()):
                yield first + step, how == "add"

    def __str__(self):
        return f"batch {self.name} (error {self.error}) of {self.epoch}"


@dataclass(eq=False)
class Epoch:
    origin: int
    target: int
    kind: str
    begin: float
    end: float = math.inf
    error: int | None = None
    batches: list = field(default_factory=list)
    counted: list | None = None  # the reports, if it asked straight after locking
    times: list = field(default_factory=list)  # of each of its lines

    @property
    def exclusive(self):
        return self.kind == "exclusive"

    @property
    def positions(self):
        return [batch.position for batch in self.batches if batch.position is not None]

    def __str__(self):
        return f"rank {self.origin}'s {self.kind} epoch on {self.target} at {self.begin:.6f}"


@dataclass
class RankRecord:
    rank: int
    ranks: int = 0
    machine: str = ""
    bulk: int = 0
    epochs: list = field(default_factory=list)
    finished: bool = False

    def take(self, line):
        event, time = line["is"], line["us"] / 1e6
        if event == "start":
            self.ranks, self.machine, self.bulk = line["ranks"], line["machine"], line["bulk"]
        elif event == "end":
            self.finished = True
        elif event == "lock":
            self.epochs.append(Epoch(self.rank, line["target"], line["kind"], time, times=[time]))
        else:
            _extend(self.epochs[-1], event, time, line)


def _extend(epoch, event, time, line):
    epoch.times.append(time)
    if event == "closed":
        epoch.end, epoch.error = time, line["error"]
    elif event == "count" and line["error"] == 0:
        epoch.counted = [Report(*report) for report in line["reports"]]
    elif event == "batch":
        fields = (line["name"], line["value"], line["writes"], line["by"])
        epoch.batches.append(Batch(epoch, time, line["mark"] % WORD, *fields))
    elif event == "result":
        batch = epoch.batches[-1]
        batch.end, batch.error = time, line["error"]
        if line["ticket"] != UNREAD:
            batch.ticket = line["ticket"] % WORD
        for first, values in line["reads"]:
            # A failed read may leave its buffer alone, but whatever it put there must be true.
            read = {first + i: v % WORD for i, v in enumerate(values) if batch.saved or v != UNREAD}
            batch.reads.update(read)


def read_records(folder):
    """Returns {rank: RankRecord} for the files in and below the folder."""
    records = {}
    for path in folder.rglob("[0-9]*.jsonl"):
        record = records[int(path.stem)] = RankRecord(int(path.stem))
        for line in path.read_text().split("\n")[:-1]:  # the last is empty, or was cut short
            record.take(json.loads(line))
    return records
