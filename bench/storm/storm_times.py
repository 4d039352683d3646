"""Where a run's time went, from the `time_spent` records of its machines."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from statistics import median
from typing import Any

Record = dict[str, Any]
KINDS = ["computing", "waiting", "waiting_for_core", "saving", "recovering"]
HOST_TIMES = ["busy", "idle", "for_disk", "stolen"]


class Machine:
    def __init__(self, records: list[Record], launched: float) -> None:
        self.records = sorted(records, key=lambda record: float(record["seconds"]))
        self.last = self.records[-1]
        self.start: float = self.last["time"] - self.last["seconds"] - launched

    def reached(self, milestone: str) -> float | None:
        """In seconds from the launch."""
        seconds: float | None = self.last.get("reached", {}).get(milestone)
        return None if seconds is None else self.start + seconds

    def until(self, seconds: float, field: str) -> dict[str, float]:
        """The totals of `spent` or `cores` so many seconds after the launch."""
        ages = [0.0] + [record["seconds"] for record in self.records]
        totals = [{}] + [record[field] for record in self.records]
        age = min(max(seconds - self.start, 0), ages[-1])
        after = max(bisect_left(ages, age), 1)
        part = (age - ages[after - 1]) / max(ages[after] - ages[after - 1], 1e-9)
        return {
            name: totals[after - 1].get(name, 0) * (1 - part) + total * part
            for name, total in totals[after].items()
        }

    def share(self, field: str, name: str, names: list[str]) -> float:
        totals: dict[str, float] = self.last[field]
        return totals[name] / max(sum(totals[each] for each in names), 1e-9)


class Times:
    def __init__(self, events: list[Record], launched: float, first: int, one_host: bool) -> None:
        """The `first` machines started with ranks. Stand-ins have `one_host`."""
        by_machine = defaultdict(list)
        for event in events:
            if event["event"] == "time_spent":
                by_machine[event["machine"]].append(event)
        self.machines = {number: Machine(own, launched) for number, own in by_machine.items()}
        losses = "machine_crashed", "machine_expelled"
        self.lost = {event["machine"] for event in events if event["event"] in losses}
        self.slow = {each["host"] for each in events if each["event"] == "machine_slow"}
        self.first, self.one_host = first, one_host
        self.mostly_done = (self.phase("ended_work") or [math.inf] * 3)[1]

    def finishers(self, milestone: str) -> list[tuple[float, Machine]]:
        """The start is that of the first machines, and the end that of the survivors."""
        is_start = milestone in ("initialized", "began_work")
        found = [
            (seconds, machine)
            for number, machine in self.machines.items()
            if (number < self.first if is_start else number not in self.lost)
            and (seconds := machine.reached(milestone)) is not None
        ]
        return sorted(found, key=lambda each: each[0])

    def phase(self, milestone: str) -> list[float]:
        """When half of the machines, 90% and the last had reached it."""
        found = self.finishers(milestone)
        return [found[math.ceil(part * len(found)) - 1][0] for part in (0.5, 0.9, 1) if found]

    def sums(self, field: str) -> dict[str, float]:
        """Up to the 90%. Stand-ins all see the same cores."""
        sums: dict[str, float] = defaultdict(float)
        for machine in self.machines.values():
            for name, seconds in machine.until(self.mostly_done, field).items():
                is_shared = self.one_host and name in HOST_TIMES
                sums[name] = max(sums[name], seconds) if is_shared else sums[name] + seconds
        return sums

    def core_shares(self) -> dict[str, float]:
        sums = self.sums("cores")
        whole = max(sum(sums[name] for name in HOST_TIMES), 1e-9)
        sums["rest"] = sums["busy"] - sums["ranks"] - sums["engine"] - sums["engine_in_kernel"]
        return defaultdict(float, {name: max(each, 0) / whole for name, each in sums.items()})

    def rank_shares(self) -> dict[str, float]:
        sums = self.sums("spent")
        whole = max(sum(sums[kind] for kind in KINDS), 1e-9)
        parts = sums["at_windows"] + sums["for_messages"] + sums["in_collectives"]
        sums["rest"] = sums["waiting"] - parts
        return defaultdict(float, {name: max(each, 0) / whole for name, each in sums.items()})

    def why_last(self) -> str:
        """Among the machines that ended after the 90%, the busiest sets the pace of the rest."""
        found = self.finishers("ended_work")
        if not found:
            return "No machine recorded its work."
        if found[-1][0] - found[(len(found) - 1) // 2][0] <= max(0.02 * found[-1][0], 2):
            return "Half of the machines and the last ended their work together."
        everyone = [machine for _, machine in found]
        late = [machine for seconds, machine in found if seconds >= self.mostly_done]
        reasons = Counter(self.reason(machine, everyone) for machine in late)
        busiest = min(late, key=lambda machine: machine.share("spent", "waiting", KINDS))

        def beside_median(field: str, name: str, names: list[str]) -> str:
            typical = median(each.share(field, name, names) for each in everyone)
            return f"{busiest.share(field, name, names):.0%} (median {typical:.0%})"

        return (
            f"Of the last {len(late)} machines, "
            + ", ".join(f"{count} {reason}" for reason, count in reasons.most_common())
            + f". The ranks of {busiest.last['host']} waited least for others,"
            + f" {beside_median('spent', 'waiting', KINDS)}."
            + f" Its cores were idle for {beside_median('cores', 'idle', HOST_TIMES)},"
            + f" and the hypervisor took {beside_median('cores', 'stolen', HOST_TIMES)}."
        )

    def reason(self, machine: Machine, everyone: list[Machine]) -> str:
        def excess(field: str, name: str, names: list[str]) -> float:
            typical = median(each.share(field, name, names) for each in everyone)
            return machine.share(field, name, names) - typical

        if machine.last["host"] in self.slow or excess("cores", "stolen", HOST_TIMES) > 0.05:
            return "ran slower"
        if excess("spent", "recovering", KINDS) > 0.01:
            return "recovered from a fault"
        if excess("spent", "waiting", KINDS) < -0.1:
            return "had more work, or slower cores"
        return "waited for others"
