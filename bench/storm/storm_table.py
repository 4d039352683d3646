"""Compares the folders of a storm and of the calm runs around it."""

import argparse
import json
import sys
from collections import Counter
from collections.abc import Callable
from statistics import mean, median

from storm_errands import bound_of, has_pods, lacks_bound, model_of
from storm_losses import LOSSES, losses_of, lost_team_seconds
from storm_times import Times

PHASES = {
    "initialized": "Ranks are in MPI",
    "began_work": "First exchange",
    "ended_work": "Last work",
    "ranks_ended": "Ranks have ended",
}
CORES = {
    "ranks": "Computing: ranks",
    "engine": "Engines in user mode",
    "engine_in_kernel": "Sending: engines in the kernel",
    "rest": "Sending: interrupts and tunnels, with all other work",
    "for_disk": "On disk",
    "stolen": "Taken by the hypervisor",
    "idle": "Idle",
}
RANKS = {
    "computing": "Computing",
    "at_windows": "Waiting for locks and unlocks",
    "for_messages": "Waiting for messages",
    "in_collectives": "Waiting in collectives",
    "rest": "Waiting for strips, or otherwise",
    "waiting_for_core": "Waiting for a core",
    "saving": "Saving",
    "recovering": "Recovering",
}
LOST = {
    "silence": "Waiting for a silent machine",
    "restart": "Starting again and restoring",
    "again": "Computing steps again",
    "saving": "Paused for saves",
}
FIGURES = {
    "longest_epoch_seconds": "Longest epoch, s",
    "longest_stall_seconds": "Longest wait between two steps, s",
}
RATE, WHOLE = "goodput_steps_per_second", "whole_seconds"
TIME_LIMIT_STATUS = 124


class Outcome:
    def __init__(self, settings: argparse.Namespace, stage: str) -> None:
        folder, self.title = settings.results / stage, stage.capitalize().replace("-", " ")
        records = [json.loads(path.read_text()) for path in folder.glob("hosts/*/record.json")]
        is_late = any(record.get("status") == TIME_LIMIT_STATUS for record in records)
        if is_late or not (folder / "summary.json").exists():
            why = "reached --time-limit" if is_late else "has no summary.json"
            sys.exit(f"{folder} {why}; see the logs under it, and `tidelock report` of its events")
        if settings.self and len(records) < len(settings.hosts):
            sys.exit(f"{folder} has the records of only {len(records)} hosts")
        self.summary = json.loads((folder / "summary.json").read_text())
        self.summary.setdefault("steps", model_of(settings).steps)
        self.answers = self.summary.get("answers_of_first_members", {})
        self.answers[str(self.summary["members"])] = self.summary["answer"]
        events = [
            json.loads(line)
            for path in folder.glob("hosts/*/events")
            for line in path.read_text().splitlines()
        ]
        strikes = [strike for record in records for strike in record["struck"]]
        self.struck = Counter(strike["host"] for strike in strikes)
        stops = [stop for record in records for stop in record.get("stopped", [])]
        self.losses = losses_of(strikes + stops, events)
        slowed = {name for record in records for name in record["slowed"]}
        sick = slowed | set(self.struck) | {stop["host"] for stop in stops}
        # A host that was struck saw little, and may have come back to a job that had ended.
        whole = [record for record in records if not record["struck"]] or records
        self.status = max(abs(record["status"]) for record in whole)
        self.launched = max(record["launch"] for record in records)
        self.summary[WHOLE] = max(record["end"] for record in whole) - self.launched
        self.times = Times(events, self.launched, settings.machines, not settings.hosts)
        self.saves = [event for event in events if event["event"] == "save"]
        teams = settings.machines * settings.slots / settings.team_size
        busy = self.summary["busy_seconds"]
        lost_seconds = lost_team_seconds(events, self.summary["start_time"] + busy)
        self.lost_shares = {name: lost_seconds[name] / (teams * busy) for name in LOST}
        lost = {event["machine"]: event["host"] for event in events if event["event"] in LOSSES}
        unslowed = Counter(host for host in lost.values() if host not in slowed)
        self.healthy_machines_lost = (unslowed - self.struck).total()
        # A rank of a struck team may exit with its call's error before it is killed.
        failed = [
            event
            for event in events
            if event["event"] == "rank_failed"
            and (settings.mending or not event.get("cause", "").startswith("exited"))
        ]
        self.healthy_ranks_lost = len(self.summary.get("dropped_survivors", [])) + len(
            {event["rank"] for event in failed if event["host"] not in sick}
        )
        ends = [event for event in events if event["event"] == "team_ended"]
        self.healthy_teams_ended = sum(
            end["cause"] != "done" and sick.isdisjoint(end["hosts"]) for end in ends
        )
        self.checkpoints_lost = len(
            {(each["name"], each["step"]) for each in events if each["event"] == "checkpoint_lost"}
        )

    def is_clean(self) -> bool:
        unjust = self.healthy_machines_lost + self.healthy_ranks_lost + self.healthy_teams_ended
        return not self.status and not unjust


def print_table(settings: argparse.Namespace, runs: list[Outcome]) -> None:
    def row(title: str, cell: Callable[[Outcome], str], note: str = "") -> None:
        print(f"| {title} | {' | '.join(map(cell, runs))} | {note} |")

    def figure(title: str, name: str) -> None:
        if all(name in run.summary for run in runs):
            row(title, lambda run: f"{run.summary[name]:.1f}")

    def heading(title: str) -> None:
        row(f"*{title}*", lambda run: "")

    def typical_save(run: Outcome) -> str:
        figures = ([save[name] for save in run.saves] for name in ("pause", "seconds"))
        return ", ".join(f"{median(each):.3f}" for each in figures if each)

    def goodput(run: Outcome) -> float:
        calm = mean(each.summary[RATE] for each in runs if each.title != "Storm")
        return float(run.summary[RATE] / calm)

    print()
    row("", lambda run: run.title)
    print("|---|" + "--:|" * len(runs) + "---|")
    figure("**The whole run, s**", WHOLE)
    figure("Steps a second that count, while all teams have work", RATE)
    row("**Goodput**", lambda run: f"{goodput(run):.1%}", "over the calm runs' mean")
    if bound := bound_of(settings):
        limits = {run: run.summary["members"] * run.summary["steps"] / bound for run in runs}
        how = f"all steps at the bare program's {bound:.0f} a second"
        how += "" if has_pods(settings) else ", with nothing sent"
        row("The limit, s", lambda run: f"{limits[run]:.1f}", how)
        row("Run over limit", lambda run: f"{run.summary[WHOLE] / limits[run]:.2f}")
        row("Rate over the bound's", lambda run: f"{run.summary[RATE] / bound:.0%}")
    else:
        row("The limit, s", lambda run: "none", lacks_bound(settings) or "it was not measured")
    heading("Half, 90% and the last of the machines, s from the launch")
    for name, title in PHASES.items():
        row(title, lambda run: ", ".join(f"{each:.1f}" for each in run.times.phase(name)))
    figure("From the first idle team to the last step, s", "tail_seconds")
    if all("p99_us" in run.summary for run in runs):
        row(
            "An epoch: median and slowest 1%, ms",
            lambda run: ", ".join(
                f"{run.summary[us] / 1000:.3g}" for us in ("median_us", "p99_us")
            ),
        )
    heading("Share of the cores up to the 90%, in %")
    for name, title in CORES.items():
        row(title, lambda run: f"{100 * run.times.core_shares()[name]:.1f}")
    heading("A rank's time up to the 90%, in %")
    for name, title in RANKS.items():
        row(title, lambda run: f"{100 * run.times.rank_shares()[name]:.1f}")
    if not settings.mending:
        heading("What the teams' time was lost to, while all had work, in %")
        for name, title in LOST.items():
            row(title, lambda run: f"{100 * run.lost_shares[name]:.1f}")
        row(
            "The rest of the gap to the calm rate",
            lambda run: f"{100 * (1 - goodput(run) - sum(run.lost_shares.values())):.1f}",
            "slower steps, and waits of teams that run",
        )
    heading("Single figures")
    row("Saves", lambda run: str(len(run.saves)))
    row("A typical save: its pause, and until it is safe, s", typical_save)
    for name, title in FIGURES.items():
        figure(title, name)
    print("\nWhy the last were last.")
    for run in runs:
        print(f"{run.title}: {run.times.why_last()}")


def print_losses(storm: Outcome) -> None:
    def spread(seconds: list[float]) -> str:
        return f"{min(seconds):.1f}, {median(seconds):.1f}, {max(seconds):.1f}" if seconds else ""

    print("\n| Loss | Count | With teams | Until it is final | Until all its teams have restored |")
    print("|---|--:|--:|--:|--:|")
    for kind, count in sorted({(loss.kind, len(loss.hosts)) for loss in storm.losses}):
        alike = [loss for loss in storm.losses if (loss.kind, len(loss.hosts)) == (kind, count)]
        final = [loss.settled - loss.began for loss in alike if loss.settled]
        restored = [seconds for loss in alike if (seconds := loss.until_all_compute())]
        title = kind if count == 1 else f"{kind}, of {count} together"
        print(
            f"| {title} | {len(alike)} | {len(restored)} | {spread(final)} | {spread(restored)} |"
        )
    print("\nThose are the least, the median and the most seconds from the fault.")


def compare(settings: argparse.Namespace) -> bool:
    storm = Outcome(settings, "storm")
    runs = [Outcome(settings, "calm"), storm]
    if (settings.results / "calm-again").exists():
        runs.append(Outcome(settings, "calm-again"))
    print_table(settings, runs)
    if storm.losses:
        print_losses(storm)
    spares = settings.spare_machines / (settings.machines + settings.spare_machines)
    print(f"\nSpare machines were {spares:.1%} of all. The seed was {settings.seed}.")
    print(f"Machines struck: {storm.struck.total()}. Checkpoints lost: {storm.checkpoints_lost}.")
    print(f"Healthy machines lost: {sum(run.healthy_machines_lost for run in runs)}.", end=" ")
    print(f"Healthy ranks lost: {sum(run.healthy_ranks_lost for run in runs)}.", end=" ")
    print(f"Healthy teams ended or moved: {sum(run.healthy_teams_ended for run in runs)}.")
    # A calm run may be shorter. It then shows only a part of the answer, or none.
    shared = [
        (int(count), answer == storm.answers[count])
        for run in runs
        for count, answer in run.answers.items()
        if run is not storm and run.summary["steps"] == storm.summary["steps"]
        if count in storm.answers
    ]
    is_right = bool(shared) and all(is_same for _, is_same in shared)
    verdict = "the same" if is_right else "DIFFERENT" if shared else "NOT COMPARABLE"
    if 0 < (checked := max((count for count, _ in shared), default=0)) < storm.summary["members"]:
        verdict += f" for the first {checked} of {storm.summary['members']} members"
    print(f"The answers are {verdict},", end=" ")
    print(f"and the statuses {', '.join(str(run.status) for run in runs)}.")
    return is_right and all(run.is_clean() for run in runs)
