"""What each loss of a storm cost, from the events of its machines and teams."""

from collections import defaultdict
from dataclasses import dataclass, field

from storm_times import Record

LOSSES = "machine_crashed", "machine_expelled"


@dataclass
class Loss:
    kind: str
    began: float
    hosts: list[str] = field(default_factory=list)
    settled: float | None = None  # when the job knew that the last of its machines had failed
    restarts: list[Record] = field(default_factory=list)

    def until_all_compute(self) -> float | None:
        return max((each["time"] - self.began for each in self.restarts), default=None)


def losses_of(struck: list[Record], events: list[Record]) -> list[Loss]:
    """A restart is charged to the first loss of a machine that the attempt before it had."""
    losses: dict[int, Loss] = {}
    by_host = defaultdict(list)
    for each in sorted(struck, key=lambda each: float(each["time"])):
        loss = losses.setdefault(each["loss"], Loss(each["kind"], each["time"]))
        loss.hosts.append(each["host"])
        by_host[each["host"]].append(loss)

    def latest(host: str, time: float) -> list[Loss]:
        return [loss for loss in by_host[host] if loss.began <= time][-1:]

    events = sorted(events, key=lambda each: float(each["time"]))
    failed_at: dict[int, float] = {}
    attempts: dict[tuple[int, int], list[Record]] = defaultdict(list)
    for event in events:
        if event["event"] in LOSSES and event["machine"] not in failed_at:
            failed_at[event["machine"]] = event["time"]
            for loss in latest(event["host"], event["time"]):
                loss.settled = event["time"]
        elif event["event"] in ("team_started", "team_ended"):
            attempts[event["team"], event["attempt"]].append(event)
            for host in event["hosts"] if event.get("cause") == "stalled" else []:
                for loss in latest(host, event["time"]):
                    loss.settled = loss.settled or event["time"]
    for restart in (each for each in events if each["event"] == "restarted"):
        if not (last := attempts[restart["team"], restart["attempt"] - 1]):
            continue
        causes = [loss for host in last[0]["hosts"] for loss in latest(host, last[-1]["time"])]
        causes = [loss for loss in causes if (loss.settled or 0) >= last[0]["time"]]
        if causes:
            min(causes, key=lambda loss: loss.began).restarts.append(restart)
    return list(losses.values())


def lost_team_seconds(events: list[Record], until: float) -> dict[str, float]:
    """By what took them, over the restarts and saves that were done by then."""
    sums: dict[str, float] = defaultdict(float)
    for event in (each for each in events if each["time"] <= until):
        if event["event"] == "save":
            sums["saving"] += event["pause"]
        elif event["event"] == "restarted":
            sums["silence"] += event.get("silent_for", 0)
            sums["restart"] += event["seconds"] - event.get("silent_for", 0)
            sums["again"] += 0 if event.get("at_most") else event["seconds_lost"]
    return sums
