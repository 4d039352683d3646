"""Runs the workloads through seeded faults on one host, and judges them: python3 -m audit.run."""

import argparse
import contextlib
import random
import shutil
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from audit import faults as fault_list
from audit.job import Job, stand_ins
from audit.judge import judge
from audit.trials import TRIALS
from harness.launcher import Launcher
from harness.network import Network
from harness.switch import SwitchedNetwork


def run(launcher, trial, seed, folder, kind=Job):
    """Leaves the records in `folder`, and checks that the job exits 0."""
    network = SwitchedNetwork if trial.switched else Network
    with network(trial.machines, trial.mtu) if trial.hosts else contextlib.nullcontext() as net:
        job = kind(launcher, net, trial, seed, folder)
        try:
            for fault in trial.faults.split():
                time.sleep(job.random.uniform(0.4, 0.8))
                job.strike(fault.split("+"))
            job.wait(trial.seconds + 40)
        finally:
            output = "".join(process.output for process in job.processes)
            (folder / "output").write_text(output)
    if "a death failed the first barrier" in output:
        assert "killed" in (folder / fault_list.FILE).read_text(), output
    if trial.aimed and "jinx=" not in trial.words:
        assert not job.missed, f"these faults missed: {job.missed}"
    return job


def run_and_judge(launcher, trial, seed, folder):
    if trial.staged:
        words = f"audit/{trial.staged} seed={seed}".split()
        layout = stand_ins(trial, random.Random(seed))
        result = launcher.run(*words, ranks=trial.ranks, **layout)
        return True, f"{result.stdout}PASS"
    run(launcher, trial, seed, folder)
    return judge(trial.words.split()[0], folder, trial.limits)


def attempt(name, seed):
    trial, folder = TRIALS[name], Path(tempfile.mkdtemp(prefix=f"audit-{name}-{seed}-"))
    try:
        with Launcher() as launcher:
            passed, text = run_and_judge(launcher, trial, seed, folder)
    except AssertionError as error:
        passed, text = False, f"{str(error)[-3000:]}\nFAIL"
    if passed:
        shutil.rmtree(folder)
    where = f"{trial.machines} {'namespaces' if trial.hosts else 'stand-ins'} on one host"
    return passed, f"== {name}, seed {seed}, {where}: {text}" + (
        "" if passed else f", kept in {folder}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"default: {' '.join(TRIALS)}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=1, help="how many, counting from --seed")
    parser.add_argument("--jobs", type=int, default=3, help="trials at a time")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.seeds)
    work = [(name, seed) for seed in seeds for name in options.names or TRIALS]
    failures = 0
    with ProcessPoolExecutor(options.jobs) as pool:
        for passed, text in pool.map(attempt, *zip(*work)):
            print(text, flush=True)
            failures += not passed
    print(f"{len(work) - failures} of {len(work)} trials passed")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
