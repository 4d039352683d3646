"""What a checker has counted and found, for each group of promises."""

from collections import Counter, defaultdict
from itertools import pairwise


def grouped(records, *fields):
    groups = defaultdict(list)
    for each in records:
        key = tuple(getattr(each, field) for field in fields)
        groups[key if len(fields) > 1 else key[0]].append(each)
    return groups


class Verdict:
    def __init__(self):
        self.counts = Counter()  # by group and promise, as is the next
        self.broken = defaultdict(list)

    def check(self, group, promise, held, *evidence):
        self.counts[group, promise] += 1
        if not held:
            self.broken[group, promise].append(str(evidence)[:900])

    def count(self, what, times=1):
        self.counts["exercised", what] += times

    def add(self, other):
        self.counts.update(other.counts)
        for key, evidence in other.broken.items():
            self.broken[key] += evidence

    def problems(self):
        return [f"{key[1]} ({len(found)} times): {found[0]}" for key, found in self.broken.items()]

    def __str__(self):
        lines = []
        for group in sorted({group for group, _ in self.counts}):
            held = "FAILED" if any(key[0] == group for key in self.broken) else "HELD"
            lines.append(group if group == "exercised" else f"{held} {group}")
            lines += [
                f"{n:10} {key[1]}" for key, n in sorted(self.counts.items()) if key[0] == group
            ]
        return "\n".join(lines)


def check_machines(verdict, by):
    """The promises that hold for a job of any kind. `by` has its records by their `what`."""

    def about(record, *kinds):
        return [
            e for kind in kinds for e in by[kind] if (e.job, e.host) == (record.job, record.host)
        ]

    def check(*arguments):
        verdict.check("machines", *arguments)

    ends = {each.job: each.start for each in by["end"]}
    for lost in by["machine_crashed"] + by["machine_expelled"] + by["machine_cut_off"]:
        struck = about(lost, "crash", "silence") or lost.end > ends[lost.job]
        check("only a machine that was struck is lost", struck, lost)
    for fault in by["crash"] + by["silence"]:
        told = about(fault, "machine_crashed", "machine_expelled", "machine_retired")
        check("each loss has an event", told, fault)
    for added in by["add"]:
        check("each join has an event", about(added, "machine_joined"), added)
    for drain in by["drain"]:
        check("a drained machine retires", about(drain, "machine_retired", "crash"), drain)
    for retired in by["machine_retired"]:
        check("only a drained machine retires", about(retired, "drain"), retired)
    for slow in by["slow"]:
        named = [e for e in about(slow, "machine_slow") if 0 < e.end - slow.start < 10]
        verdict.check("health", "a slow machine is named within 10 s", named, slow)
    for named in by["machine_slow"]:
        if named.cause != "other_work":  # of which the host may really have had too much
            verdict.check("health", "no sound machine is named", about(named, "slow"), named)
    for kind in "kill", "crash", "silence", "pause", "add", "drain", "slow", "end":
        verdict.count(f"faults and commands: {kind}", len(by[kind]))


def check_slots(verdict, group, firsts, records):
    """`firsts` has a record with the slot of each process."""
    last = {each.process: each.start for each in records}
    for users in grouped(firsts, "job", "host", "slot").values():
        for one, other in pairwise(users):
            held = last[one.process] <= other.end
            verdict.check(group, "no two processes share a slot", held, one, other)
