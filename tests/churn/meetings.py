"""Counts how often a run met some rare paths. Most need a build with journal/paths/probes.patch."""

from itertools import pairwise
from types import SimpleNamespace

from churn.taker_rules import HARMLESS_SECONDS
from churn.verdict import Verdict, grouped


def count_after(faults: list[SimpleNamespace], events: list[SimpleNamespace], within: float) -> int:
    return sum(any(0 < fault.start - each.end < within for each in events) for fault in faults)


def count(verdict: Verdict, records: list[SimpleNamespace]) -> None:
    by = grouped(records, "what")
    crashes = [each for each in by["fault"] if each.kind == "crash"]

    def met(what: str, times: int) -> None:
        verdict.count(f"met: {what}", times)

    asides = {}
    for each in by["aside"] + by["aside_too"]:
        asides.setdefault((each.job, *each.values), each)
    several = [each for each in asides.values() if each.what == "aside_too"]
    met("a machine set aside", len(asides))
    met("a machine set aside beside another", len(several))
    met("a crash within 2 s of that", count_after(crashes, several, 2))

    changes = []
    for same in grouped(by["window_placed"], "job", "name").values():
        steps = sorted({each.step: each for each in reversed(same)}.items())
        changes += [
            new for (_, old), (_, new) in pairwise(steps) if {*old.holders} - {*new.holders}
        ]
    left_out = []
    for faults in grouped(by["fault"], "job", "round").values():
        if faults[0].kind != "pause" and 0 < faults[0].seconds <= HARMLESS_SECONDS:
            short = [each for each in faults if 0 < each.seconds <= HARMLESS_SECONDS]
            until = min([e.start for e in faults if e not in short] + [faults[0].end + 3])
            left_out += [each for each in changes if faults[0].start < each.end < until][-1:]
            met("a machine paused for up to 2 s", len(short))
    met("a round in which such a pause left a holder out", len(left_out))
    met("a crash within 2 s of that holder's leaving", count_after(crashes, left_out, 2))

    met("an old first copy sent away", len(by["clearing"]))
    met("a crash within 0.2 s of that order", count_after(crashes, by["clearing"], 0.2))

    halves = [each for each in by["team_ended"] if each.reason.endswith("is crowded")]
    met("a team that left a crowded machine", len({(e.job, e.team, e.attempt) for e in halves}))
    met("a fault within 2 s of the order for that", count_after(by["fault"], by["halving"], 2))
