"""Compares the folders of a calm run and of a storm."""

import argparse
import json
import sys
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from statistics import median

from storm_errands import bound_of, lacks_bound, model_of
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
TIME_LIMIT_STATUS = 124


class Outcome:
    def __init__(self, settings: argparse.Namespace, folder: Path) -> None:
        records = [json.loads(path.read_text()) for path in folder.glob("hosts/*/record.json")]
        # On SIGTERM the ensemble may still write a summary, of the part that it has done.
        is_late = any(record["status"] == TIME_LIMIT_STATUS for record in records)
        if is_late or not (folder / "summary.json").exists():
            why = "reached --time-limit" if is_late else "has no summary.json"
            sys.exit(f"{folder} {why}; see the logs under it, and `tidelock report` of its events")
        if settings.self and len(records) < len(settings.hosts):
            sys.exit(f"{folder} has the records of only {len(records)} hosts")
        self.summary = json.loads((folder / "summary.json").read_text())
        events = [
            json.loads(line)
            for path in folder.glob("hosts/*/events")
            for line in path.read_text().splitlines()
        ]
        self.struck = Counter(name for record in records for name in record["struck"])
        sick = {name for record in records for name in record["slowed"]} | set(self.struck)
        # A host that was struck saw little, and may have come back to a job that had ended.
        whole = [record for record in records if not record["struck"]] or records
        self.status = max(abs(record["status"]) for record in whole)
        launched = max(record["start"] for record in records)
        self.summary["whole_seconds"] = max(record["end"] for record in whole) - launched
        self.summary["start_up_seconds"] = self.summary["start_time"] - launched
        self.times = Times(events, launched, settings.machines, not settings.hosts)
        self.saves = [event for event in events if event["event"] == "save"]
        lost = {
            event["machine"]: event["host"]
            for event in events
            if event["event"] in ("machine_crashed", "machine_expelled")
        }
        self.healthy_machines_lost = (Counter(lost.values()) - self.struck).total()
        failed = [event for event in events if event["event"] == "rank_failed"]
        self.healthy_ranks_lost = len(self.summary["dropped_survivors"]) + len(
            {event["rank"] for event in failed if event["host"] not in sick}
        )


def print_table(settings: argparse.Namespace, calm: Outcome, storm: Outcome) -> None:
    def row(title: str, cell: Callable[[Outcome], str], note: str = "") -> None:
        print(f"| {title} | {cell(calm)} | {cell(storm)} | {note} |")

    def figure(title: str, name: str, note: str = "") -> None:
        row(title, lambda run: f"{run.summary[name]:.1f}", note)

    def heading(title: str) -> None:
        row(f"*{title}*", lambda run: "")

    def typical_save(run: Outcome) -> str:
        figures = ([save[name] for save in run.saves] for name in ("pause", "seconds"))
        return ", ".join(f"{median(each):.3f}" for each in figures if each)

    print("\n| | Calm | Storm | |\n|---|--:|--:|---|")
    rate, whole = "goodput_steps_per_second", "whole_seconds"
    figure("**The whole run, s**", whole, f"ratio {calm.summary[whole] / storm.summary[whole]:.1%}")
    goodput = storm.summary[rate] / calm.summary[rate]
    figure("Steps a second that count", rate, f"goodput {goodput:.1%}")
    if bound := bound_of(settings):
        steps = model_of(settings).steps
        limits = {run: run.summary["members"] * steps / bound for run in (calm, storm)}
        how = f"all steps at the bare program's {bound:.0f} a second"
        row("The limit, s", lambda run: f"{limits[run]:.1f}", how)
        row("Run over limit", lambda run: f"{run.summary[whole] / limits[run]:.2f}")
        row("Rate over the bound's", lambda run: f"{run.summary[rate] / bound:.0%}")
    else:
        row("The limit, s", lambda run: "none", lacks_bound(settings) or "it was not measured")
    heading("Half, 90% and the last of the machines, s from the launch")
    for name, title in PHASES.items():
        row(title, lambda run: ", ".join(f"{each:.1f}" for each in run.times.phase(name)))
    figure("From the first idle group to the last step, s", "tail_seconds")
    row(
        "An epoch: median and slowest 1%, ms",
        lambda run: f"{run.summary['median_us'] / 1000:.3g}, {run.summary['p99_us'] / 1000:.3g}",
    )
    heading("Share of the cores up to the 90%, in %")
    for name, title in CORES.items():
        row(title, lambda run: f"{100 * run.times.core_shares()[name]:.1f}")
    heading("A rank's time up to the 90%, in %")
    for name, title in RANKS.items():
        row(title, lambda run: f"{100 * run.times.rank_shares()[name]:.1f}")
    heading("Single figures")
    row("A typical save: its pause, and until it is safe, s", typical_save)
    figure("Start-up, s", "start_up_seconds")
    figure("Longest creation of a window, s", "longest_window_creation_seconds")
    figure("Longest epoch, s", "longest_epoch_seconds")
    figure("Longest wait between two steps, s", "longest_stall_seconds")
    figure("Final gathering, s", "gathering_seconds")
    print(f"\nWhy the last were last. Calm: {calm.times.why_last()}")
    print(f"Storm: {storm.times.why_last()}")


def compare(settings: argparse.Namespace, calm: Outcome, storm: Outcome) -> bool:
    print_table(settings, calm, storm)
    spares = settings.spare_machines / (settings.machines + settings.spare_machines)
    print(f"\nSpare machines were {spares:.1%} of all. The seed was {settings.seed}.")
    print(f"Machines struck: {storm.struck.total()}.", end=" ")
    print(f"Healthy machines lost: {storm.healthy_machines_lost}.", end=" ")
    print(f"Healthy ranks lost: {storm.healthy_ranks_lost}.")
    is_right: bool = calm.summary["answer"] == storm.summary["answer"]
    print("The answers are", "the same," if is_right else "DIFFERENT,", end=" ")
    print(f"and the statuses {calm.status} and {storm.status}.")
    return is_right and not any(
        run.status or run.healthy_machines_lost or run.healthy_ranks_lost for run in (calm, storm)
    )
