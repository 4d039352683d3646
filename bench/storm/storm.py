#!/usr/bin/python3
"""Runs the ensemble while machines are lost and join again, and compares it with a calm run.

The defaults are the full storm, which needs 138 hosts. Without --hosts it uses stand-ins.
It first times the bare program on the same hosts. No folder need be shared, except for --disk.
"""

import argparse
import random
import sys
import time
from pathlib import Path

from storm_errands import gather, lacks_bound, measure_bound
from storm_job import Job
from storm_plan import plan_strikes
from storm_table import Outcome, compare

STAGES = ["bound", "calm", "storm", "gather", "compare"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("build", type=Path)
    add("--results", type=Path, help="a new folder, on each host; None for one in results/")
    add("--hosts", nargs="+", help="the names of the machines, and then of the spare ones")
    add("--self", help="this host's name, where a scheduler gives the command to every host")
    add("--key-file", type=Path, help="for --self, as for mpiexec")
    add("--stages", nargs="+", choices=STAGES, default=STAGES, help="what to do")
    add("--machines", type=int, default=128, help="those that start with ranks")
    add("--spare-machines", type=int, default=10, help="those that start empty")
    add("--slots", type=int, default=128, help="ranks on each machine")
    add("--model", default="--group 16 --steps 600 --members 5120", help="the ensemble's options")
    add("--bound", default="", help="further options for the bare program, bench/bound")
    add("--time-limit", type=float, default=1800, help="seconds, for each run")
    add("--tick", default="2", help="seconds in a row of the timeline")
    add("--save-every", default="20s", help="as the ensemble's --checkpoint-every")
    add("--disk", action="store_true", help="also save to disk, under --results")
    add("--interval", type=float, default=60, help="seconds between losses")
    add("--losses", type=int, default=2000, help="the most of them; 0 shows what saves cost")
    add("--expel-after", type=float, default=10, help="as for mpiexec")
    add("--rack", type=int, default=8, help="neighbours that crash together, as the third loss")
    add("--slow-at", type=int, default=6, help="the loss at which a machine also turns slow")
    add("--seed", type=int, help="chooses the victims; None for a fresh one")
    settings = parser.parse_args()
    count = settings.machines + settings.spare_machines
    if settings.hosts and len(settings.hosts) != count:
        parser.error(f"--hosts needs {count} names, and has {len(settings.hosts)}")
    if settings.losses >= 3 and 2 * (max(settings.rack, 1) + 1) >= count:
        parser.error(f"--rack {settings.rack} leaves no majority of {count} machines")
    if settings.self and settings.self not in (settings.hosts or []):
        parser.error("--self must be one of --hosts")
    if settings.self and None in (settings.key_file, settings.results, settings.seed):
        parser.error("--self needs --key-file, --results and --seed")
    if settings.seed is None:
        settings.seed = random.randrange(1 << 31)
    settings.results = (settings.results or Path(time.strftime("results/storm-%F-%T"))).resolve()
    settings.build = settings.build.resolve()
    for stage in settings.stages:
        if (settings.results / stage / "hosts" / (settings.self or "all")).exists():
            parser.error(f"{settings.results / stage} holds a run already")
    return settings


def main() -> int:
    settings = parse_arguments()
    calm, storm = settings.results / "calm", settings.results / "storm"
    print(f"Logs, events and timelines are in {settings.results}", flush=True)
    if "bound" in settings.stages and not lacks_bound(settings):
        measure_bound(settings)
    if "calm" in settings.stages:
        Job(settings, calm, saves=False).run_through([])
    if "storm" in settings.stages:
        Job(settings, storm, saves=True).run_through(plan_strikes(settings))
    if "gather" in settings.stages and settings.hosts:
        gather(settings)
    if "compare" not in settings.stages or (settings.self and settings.self != settings.hosts[0]):
        return 0
    return 0 if compare(settings, Outcome(settings, calm), Outcome(settings, storm)) else 1


if __name__ == "__main__":
    sys.exit(main())
