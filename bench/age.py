#!/usr/bin/env python3
"""Ages a job with teams on this host as fast as it can take losses, and prints its costs by age.

Each round adds a machine and kills the oldest, which strikes every team. It may then kill a rank
of each team some more times. Memory is a process's own, with the shared memory for an engine.
"""

import argparse
import os
import signal
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

COLUMNS = "machines attempts ranks restart_ms join_ms mpiexec_kib agent_kib engine_kib "
COLUMNS += "old_engine_kib shared_kib rank_kib"


def children_of(pid: int) -> list[int]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(each) for path in lists for each in path.read_text().split()]


def own_kib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().partition("RssAnon:")[2].split()[0])


def shared_kib(engine: int) -> int:
    files = Path(f"/proc/{engine}/fd").iterdir()
    return max(each.stat().st_blocks // 2 for each in files if "memfd" in str(each.resolve()))


class Job:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.bin = options.build / "bin"
        self.environment = os.environ | {"TIDELOCK_RUN_DIR": str(folder / "run")}
        self.stop = folder / "stop"
        self.attempts = [0] * options.teams
        self.leaders = [0] * options.teams  # their first ranks' processes
        self.machines = [f"{os.uname().nodename}-m{i}" for i in range(options.machines)]
        words = [self.bin / "mpiexec", "-n", options.teams * options.size]
        words += ["--team-size", options.size, "--team-span", options.machines]
        words += ["--machines", options.machines]
        words += ["--checkpoint-dir", folder / "saves"] * options.folder
        words += [options.build / "bench/aging", self.stop]
        with open(options.notes, "w") as notes:
            self.process = subprocess.Popen(
                list(map(str, words)),
                stdout=subprocess.PIPE,
                stderr=notes,
                text=True,
                env=self.environment,
            )
        self.await_teams()

    def await_teams(self) -> None:
        assert self.process.stdout
        waiting = set(range(len(self.attempts)))
        while waiting:
            line = self.process.stdout.readline()
            if not line:
                raise SystemExit(f"the job ended with {self.process.wait()}; see --notes")
            team, attempt, leader = map(int, line.split()[1:])
            self.attempts[team], self.leaders[team] = attempt, leader
            waiting.discard(team)

    def tool(self, *words: str) -> str:
        command = [str(self.bin / "tidelock"), *words]
        return subprocess.check_output(command, text=True, env=self.environment)

    def add_machine(self) -> float:
        began = time.monotonic()
        self.machines.append(self.tool("add").split()[1])
        return time.monotonic() - began

    def lose_machine(self, index: int) -> float:
        began = time.monotonic()
        self.tool("fault", "kill", "--machine", self.machines.pop(index))
        self.await_teams()
        return time.monotonic() - began

    def kill_teams(self) -> None:
        for leader in self.leaders:
            os.kill(leader, signal.SIGKILL)
        self.await_teams()

    def memory(self) -> list[int]:
        """The first machine is never lost, and the last has just joined."""
        agents = children_of(self.process.pid)
        first, last = (children_of(agents[index])[0] for index in (0, -1))
        rank = statistics.median_low(map(own_kib, self.leaders))
        own = map(own_kib, [self.process.pid, agents[0], last, first])
        return [*own, shared_kib(first), rank]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path(__file__).parents[1] / "build")
    parser.add_argument("--teams", type=int, default=8)
    parser.add_argument("--size", type=int, default=16, help="ranks in a team")
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--losses", type=int, default=1080, help="of machines")
    parser.add_argument("--kills", type=int, default=0, help="of all teams, after each loss")
    parser.add_argument("--rows", type=int, default=8)
    parser.add_argument("--rest", type=float, default=12, help="seconds before each row")
    parser.add_argument("--folder", action="store_true", help="give the job a checkpoint folder")
    parser.add_argument("--notes", default=os.devnull, help="a file for mpiexec's messages")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        job = Job(options, Path(folder))
        try:
            age(job, options)
            job.stop.touch()
            print("status", job.process.wait())
        finally:
            job.process.terminate()


def age(job: Job, options: argparse.Namespace) -> None:
    print(COLUMNS, flush=True)
    joins, restarts = [], []
    for lost in range(1, options.losses + 1):
        joins.append(job.add_machine())
        restarts.append(job.lose_machine(1))
        for _ in range(options.kills):
            job.kill_teams()
        if lost % max(options.losses // options.rows, 1) != 0:
            continue
        time.sleep(options.rest)
        attempts = sum(job.attempts)
        times = (round(1000 * statistics.median(each[-20:])) for each in (restarts, joins))
        row = [lost, attempts, attempts * options.size, *times, *job.memory()]
        print(*(f"{x:{len(name)}}" for x, name in zip(row, COLUMNS.split())), flush=True)


if __name__ == "__main__":
    main()
