#!/usr/bin/python3
"""Runs the ensemble while machines are lost and join again, and compares it with calm runs.

The defaults are the dense job's storm, which needs 138 hosts. Without --hosts it uses stand-ins.
It first times the bare program on the same hosts. No folder need be shared, except for --disk.
"""

import argparse
import json
import random
import sys
import time
from pathlib import Path

from storm_errands import gather, lacks_bound, measure_bound
from storm_job import Job, part_of
from storm_plan import plan_strikes
from storm_table import compare

STAGES = ["plan", "bound", "calm", "storm", "calm-again", "gather", "compare"]
BY_HAND = """with --self, losses that you cause yourself, as the stage `plan` lists them: cut the
host off for --away, or cut its power and then give it the command again, from the stage `storm`"""

# 16 teams with 256 MiB of noise in each rank, for hosts of eight cores and 32 GiB.
FULL: dict[str, object] = {"slots": 32, "team_size": 256, "team_span": 0, "spare_machines": 4}
FULL |= {"rack": 0, "slow_at": 0, "stop_at": 3, "twice_at": 6}
FULL |= {"model": "--tile 625 --noise --steps 400 --members 32"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("build", type=Path)
    add("--full", action="store_true", help=f"take the defaults of the job with full data: {FULL}")
    add("--results", type=Path, help="a new folder, on each host; None for one in results/")
    add("--hosts", nargs="+", help="the names of the machines, and then of the spare ones")
    add("--self", help="this host's name, where a scheduler gives the command to every host")
    add("--key-file", type=Path, help="for --self, as for mpiexec")
    add("--stages", nargs="+", choices=STAGES, default=STAGES[1:], help="what to do")
    add("--machines", type=int, default=128, help="those that start with ranks")
    add("--spare-machines", type=int, default=10, help="those that start empty")
    add("--slots", type=int, default=128, help="ranks on each machine")
    add("--team-size", type=int, default=16, help="as for mpiexec")
    add("--team-span", type=int, help="as for mpiexec; None for the most, and 0 for the least")
    add("--model", default="--steps 400 --members 12288", help="the ensemble's options")
    add("--mpiexec", default="", help="further options for mpiexec")
    add("--bound", default="", help="further options for the bare program, bench/bound")
    add("--mending", metavar="20s", help="run tests/mending, which has no teams, and save so often")
    add("--disk", action="store_true", help="also save to disk, under --results")
    add("--time-limit", type=float, default=1800, help="seconds, for each run")
    add("--interval", type=float, default=60, help="seconds between losses")
    add("--first-at", type=float, help="seconds until the first loss; None for --interval")
    add("--random", action="store_true", help="draw the gaps and kinds; else they take turns")
    add("--only", choices=["kill", "silence"], help="the kind of every loss")
    add("--away", type=float, default=60, help="seconds until a lost machine comes back")
    add("--losses", type=int, default=10000, help="the most of them")
    add("--rack", type=int, default=8, help="neighbours that crash together, as the third loss")
    add("--slow-at", type=int, default=6, help="the loss at which a machine also turns slow")
    add("--stop-at", type=int, default=0, help="the loss after which a rank is stopped for good")
    add("--twice-at", type=int, default=0, help="the loss that strikes the last one's replacement")
    add("--twice-after", type=float, default=10, help="seconds between those two")
    add("--by-hand", type=int, nargs="+", default=[], metavar="LOSS", help=BY_HAND)
    add("--seed", type=int, help="chooses the victims; None for a fresh one")
    if parser.parse_args().full:
        parser.set_defaults(**FULL)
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
    if settings.by_hand and not settings.self and settings.stages != ["plan"]:
        parser.error("--by-hand needs --self")
    if min(settings.interval, settings.away, settings.time_limit) <= 0:
        parser.error("--interval, --away and --time-limit must be above 0")
    if settings.seed is None:
        settings.seed = random.randrange(1 << 31)
    if settings.team_span is None:
        settings.team_span = settings.team_size
    settings.results = (settings.results or Path(time.strftime("results/storm-%F-%T"))).resolve()
    settings.build = settings.build.resolve()
    for stage in settings.stages:
        if part_of(settings, stage).exists() and not (stage == "storm" and lost_power(settings)):
            parser.error(f"{settings.results / stage} holds a run already")
    return settings


def lost_power(settings: argparse.Namespace) -> bool:
    record = part_of(settings, "storm") / "record.json"
    return bool(settings.by_hand) and "end" not in json.loads(record.read_text())


def main() -> int:
    settings = parse_arguments()
    strikes = plan_strikes(settings)
    if "plan" in settings.stages:
        for each in strikes:
            host = settings.hosts[each.host] if settings.hosts else each.host
            print(f"loss {each.loss} at {each.at:.1f} s: {each.kind} {host}")
    else:
        print(f"Logs and events are in {settings.results}", flush=True)
    if "bound" in settings.stages and not lacks_bound(settings):
        measure_bound(settings)
    for stage in "calm", "storm", "calm-again":
        if stage in settings.stages:
            Job(settings, stage).run(strikes if stage == "storm" else [])
    if "gather" in settings.stages and settings.hosts:
        gather(settings)
    if "compare" not in settings.stages or (settings.self and settings.self != settings.hosts[0]):
        return 0
    return 0 if compare(settings) else 1


if __name__ == "__main__":
    sys.exit(main())
