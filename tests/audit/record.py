"""Reads the files that diary.hpp writes, and names the words of the window in round.hpp."""

from array import array
from collections import namedtuple
from dataclasses import dataclass, field
from pathlib import Path

NOTHING = 2**64 - 1
SUCCESS, PROC_FAILED, UNREACHABLE, LOCK_LOST, LOCK_RECLAIMED = 0, 101, 104, 105, 106
RESULTS = {0: "success", 101: "PROC_FAILED", 104: "UNREACHABLE", 105: "LOCK_LOST"}
RESULTS |= {106: "LOCK_RECLAIMED", NOTHING: "never returned"}
KINDS = "plain fetching strided large direct shared shared_large all census".split()
CAUSES = "failed paused unreachable held_too_long".split()
IN_DOUBT, REWRITTEN = 1, 2
UNFINISHED, AGREED = 0, 1

ENTERED, LEFT, TOTAL = 0, 1, 2
BOARDS = [range(4, 12), range(12, 20), range(20, 36, 2), range(36, 6036)]
GAPS = [3, *range(21, 36, 2)]
LANES, COUNT, CENSUS_ROUNDS = 6036, 6, 2**39
UNIT = 0x0101010101010101
_PER_UNIT = pow(UNIT, -1, 2**64)

Sight = namedtuple(
    "Sight", "entered left count board_least board_greatest half_least half_greatest if_held"
)
Report = namedtuple("Report", "origin cause ranges")


def lane_of(origin):
    return LANES + 8 * origin


def stamp_of(origin, round_):
    return (origin + 1) << 40 | round_


def split_stamp(stamp):
    return (stamp >> 40) - 1, stamp & (2**40 - 1)


def units(word):
    """How many additions made this sum. A torn one gives a huge number."""
    return word * _PER_UNIT % 2**64


@dataclass
class Snapshot:
    sum_of_counts: int
    reports: list
    runs: list  # (start, end, value)

    def word(self, index):
        return next((value for start, end, value in self.runs if start <= index < end), None)

    def lanes(self):
        return sorted({(start - LANES) // 8 for start, _, _ in self.runs if start >= LANES})


@dataclass
class Burst:
    origin: int
    window: int
    target: int
    kind: str
    rounds_per_epoch: int
    first_round: int
    attempted: int
    saved: int
    result: int
    unlock_result: int
    began: int
    ended: int
    waiting_since: int
    longest_wait: int
    first: Sight
    last: Sight
    snapshot: Snapshot = None

    @property
    def place(self):
        return self.window, self.target

    @property
    def exclusive(self):
        return KINDS.index(self.kind) <= KINDS.index("direct")

    @property
    def rounds_saved(self):
        return self.saved - self.first_round + 1 if self.saved else 0

    def sights(self):
        """Yields (round, sight) for the recorded reads that succeeded."""
        if self.saved:
            yield self.first_round, self.first
        if self.saved > self.first_round and self.result == SUCCESS:
            yield self.saved, self.last


@dataclass
class Diary:
    rank: int
    ranks: int
    machine: int
    pid: int
    running_time: int
    ending: int
    entries: list = field(default_factory=list)


def parse_reports(words, at, number):
    """Gives the reports that start at a word, and the word after them."""
    reports = []
    for _ in range(number):
        origin, cause, count = words[at : at + 3]
        ranges = [tuple(words[at + 3 * i : at + 3 * i + 3]) for i in range(1, count + 1)]
        reports.append(Report(origin, CAUSES[cause], ranges))
        at += 3 + 3 * count
    return reports, at


def _snapshot(words):
    reports, at = parse_reports(words, 2, words[1])
    pairs = zip(words[at::2], words[at + 1 :: 2])
    return Snapshot(words[0], reports, [(key >> 32, key % 2**32, value) for key, value in pairs])


def _burst(rank, body, details):
    sights = Sight(*body[13:21]), Sight(*body[21:29])
    return Burst(rank, *body[:2], KINDS[body[2]], *body[3:13], *sights, *map(_snapshot, details))


def read_header(path):
    with open(path, "rb") as file:
        rank, ranks, machine, pid, used, running_time, ending = array("Q", file.read(56))
    return Diary(rank, ranks, machine, pid, running_time, ending), used


def read_diary(path, parse):
    diary, used = read_header(path)
    with open(path, "rb") as file:
        words, at = array("Q", file.read(8 * used)), 7
    entries = []
    while at < used:
        kind, length = divmod(words[at], 2**32)
        body = words[at + 1 : at + 1 + length].tolist()
        if kind == 1:
            entries.append((body, []))
        else:
            assert kind == 2, f"{path} is damaged at word {at}"
            entries[-1][1].append(body)
        at += 1 + length
    diary.entries = [parse(diary.rank, *entry) for entry in entries]
    return diary


def read_folder(folder, parse=_burst):
    """Gives each rank's diary. Of two for one rank, as after a replacement, the longer counts."""
    diaries = [read_diary(path, parse) for path in sorted(Path(folder).rglob("*.audit"))]
    return {diary.rank: diary for diary in sorted(diaries, key=lambda diary: len(diary.entries))}
