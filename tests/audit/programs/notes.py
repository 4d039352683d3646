"""Reads the entries that notes.hpp writes."""

from collections import defaultdict
from types import SimpleNamespace

from audit import record
from audit.history import Roster

FACTS = {
    "worker": "threads epochs target",
    "state": "rank state",
    "lane": "window target lane attempted saved added unsure adding",
    "sight": "window target lane saved attempted added unsure count",
    "guard": "window target mode id before after others",
    "failure": "window target mode id first last",
    "census": "window target closing total strays reports",
    "call": "group generation call step wrong times",
    "saves": "group generation name first attempted saved",
    "restore": "group generation name after step least greatest",
    "replace": "group generation attempt",
    "spare": "group generation",
    "members": "group generation",
    "post": "peer attempted sent taken wrong unmarked",
    "volleys": "call peer wrong times",
    "turn": "group turn call step least greatest before after",
}
_TIMES = "result began ended waiting_since longest_wait".split()


def _parse(origin, body, details):
    kind = list(FACTS)[body[0]]
    facts = dict(zip(_TIMES + FACTS[kind].split(), body[1:]))
    return SimpleNamespace(kind=kind, origin=origin, **facts, details=sum(details, []))


def chunks(words, size):
    return list(zip(*[iter(words)] * size))


class Book(Roster):
    """All the notes of one run, by kind. Each rank's are in the order of writing."""

    def __init__(self, folder):
        super().__init__(record.read_folder(folder, _parse))
        self.notes = defaultdict(list)
        for diary in self.diaries.values():
            for note in diary.entries:
                self.notes[note.kind].append(note)

    def grouped(self, kind, *facts):
        groups = defaultdict(list)
        for note in self.notes[kind]:
            groups[tuple(getattr(note, fact) for fact in facts)].append(note)
        return groups
