"""Compares the folders of a calm run and of a storm."""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path


class Outcome:
    def __init__(self, folder: Path) -> None:
        if not (folder / "summary.json").exists():
            sys.exit(f"{folder} has no summary.json; see the logs under it")
        self.summary = json.loads((folder / "summary.json").read_text())
        records = [json.loads(path.read_text()) for path in folder.glob("hosts/*/record.json")]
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


def compare(settings: argparse.Namespace, calm: Outcome, storm: Outcome) -> bool:
    def row(title: str, name: str, note: str = "") -> None:
        print(f"| {title} | {calm.summary[name]:.1f} | {storm.summary[name]:.1f} | {note} |")

    print("\n| | Calm | Storm | |\n|---|--:|--:|---|")
    rate, whole = "goodput_steps_per_second", "whole_seconds"
    goodput = storm.summary[rate] / calm.summary[rate]
    row("Steps a second that count", rate, f"goodput {goodput:.1%}")
    row("Whole run, s", whole, f"ratio {calm.summary[whole] / storm.summary[whole]:.1%}")
    row("Start-up, s", "start_up_seconds")
    row("Longest creation of a window, s", "longest_window_creation_seconds")
    row("Longest epoch, s", "longest_epoch_seconds")
    row("Longest wait between two steps, s", "longest_stall_seconds")
    row("Final gathering, s", "gathering_seconds")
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
