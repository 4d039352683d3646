"""For each layout: find each peer's best configuration for each row, then take turns."""

import argparse
import sys
from collections import defaultdict
from dataclasses import replace
from pathlib import Path

from .measure import measure, runs_alone
from .rows import ALLOCATE, RAW_TCP, UNASSERTED, Row
from .runtimes import MPICH, OPEN_MPI, OtherBuild, Peer, Setup, tidelock
from .table import Results, Series, speed_text

HOPELESS = 2  # a peer this many times slower than the other in its trial is not run again

Entries = list[tuple[Row, Series]]


class Benchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.build: Path = options.build.resolve()
        self.peers = [
            Peer(name, getattr(options, key), self.build)
            for key, name in (("openmpi", OPEN_MPI), ("mpich", MPICH))
            if key in options.runtimes
        ]
        self.others = [OtherBuild(name, other, self.build) for name, other in options.also]
        # By a row's name: the runtimes and configurations that won in its first layout.
        self.winners: dict[str, set[tuple[str, str]]] = {}

    def cores(self, row: Row) -> list[int]:
        return list(self.options.cores[: row.layout.cores])

    def run_once(self, entries: Entries, seconds: float) -> None:
        jobs: dict[object, Entries] = defaultdict(list)
        for row, series in entries:
            if series.setup.runtime == ALLOCATE:
                row = replace(row, arguments=row.arguments.replace("--create", ""))
            if series.setup.runtime in (other.name for other in self.others):
                row = replace(row, arguments=row.arguments.replace(UNASSERTED, ""))
            jobs[series.setup, runs_alone(series.setup, row) and row].append((row, series))
        for job in jobs.values():
            setup, rows = job[0][1].setup, [row for row, _ in job]
            outcomes = measure(setup, rows, self.cores(rows[0]), seconds, self.options.verbose)
            for (row, series), outcome in zip(job, outcomes):
                if isinstance(outcome, str):
                    series.failures.append(text := outcome)
                else:
                    series.runs.append(outcome)
                    text = speed_text(row, outcome["speed"])
                where = f"{row.name} {row.layout}"
                print(f"{where:32} {setup.runtime} ({setup.label}): {text}", file=sys.stderr)

    def own_setups(self, row: Row) -> list[Setup]:
        setups = []
        if "tidelock" in self.options.runtimes:
            setups.append(tidelock(self.build, row.layout))
            if row.against == ALLOCATE:
                setups.append(replace(setups[0], runtime=ALLOCATE))
        return setups + [other.setup(row) for other in self.others]

    def rival_setups(self, row: Row) -> list[Setup]:
        if row.against == ALLOCATE:
            return []
        if row.against == RAW_TCP:
            return [Setup(RAW_TCP, mode, (), self.build) for mode in ("sleeping", "polling")]
        return [setup for peer in self.peers for setup in peer.setups(row, self.cores(row))]

    def hold_trials(self, rows: list[Row]) -> Entries:
        """Returns the trials of the hopeless peers, which stand for their runs."""
        trials = {row: [Series(setup) for setup in self.rival_setups(row)] for row in rows}
        entries = [(row, trial) for row in rows for trial in trials[row]]
        self.run_once(entries, self.options.seconds / 2)
        hopeless = []
        for row, found in trials.items():
            found.sort(key=Series.speed)
            self.winners[row.name] = set()
            for best in {trial.setup.runtime: trial for trial in found}.values():
                if HOPELESS * best.speed() < found[-1].speed() or row.workload == "launch":
                    hopeless.append((row, best))
                else:
                    self.winners[row.name].add((best.setup.runtime, best.setup.label))
        return hopeless

    def run_layout(self, rows: list[Row]) -> Results:
        hopeless = self.hold_trials([r for r in rows if r.name not in self.winners and not r.sweep])
        entries = [(row, Series(setup)) for row in rows for setup in self.own_setups(row)]
        entries += [
            (row, Series(setup))
            for row in rows
            for setup in self.rival_setups(row)
            if row.sweep or (setup.runtime, setup.label) in self.winners[row.name]
        ]
        for _ in range(self.options.runs):
            hopeful = [(row, s) for row, s in entries if s.runs or len(s.failures) < 2]
            self.run_once(hopeful, self.options.seconds)
        entries += hopeless
        return [(row, {s.setup.runtime: s for r, s in entries if r is row}) for row in rows]
