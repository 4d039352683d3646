"""Records jobs whose ranks and machines come and go, and judges them: python3 -m churn.run."""

import argparse
import shutil
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from churn import (
    ensemble,
    keeper_rules,
    keepers,
    leftovers,
    meetings,
    model,
    orders,
    overlaps,
    remnants,
    rules,
    surge,
    taker_rules,
    takers,
    turnover,
    turns,
)
from churn.job import read_all
from churn.verdict import Verdict
from harness.launcher import Launcher

LOADS = {
    "model": (model.run, rules.judge),
    "ensemble": (ensemble.run, ensemble.judge),
    "teams": (takers.run_teams, taker_rules.judge),
    "teams-on-hosts": (takers.run_teams_on_hosts, taker_rules.judge),
    "lone-takers": (takers.run_lone_takers, taker_rules.judge),
    "keepers": (keepers.run, keeper_rules.judge),
    "lone-keepers": (keepers.run_alone, keeper_rules.judge),
    "old-keepers": (keepers.run_old, keeper_rules.judge),
    "large-keepers": (keepers.run_large, keeper_rules.judge),
    "members": (keepers.run_members, keeper_rules.judge),
    "surge": (surge.run, surge.judge),
    "stutters": (overlaps.run_stutters, taker_rules.judge),
    "stutters-on-hosts": (overlaps.run_stutters_on_hosts, taker_rules.judge),
    "halves": (overlaps.run_halves, taker_rules.judge),
    "hushed-keepers": (overlaps.run_hushed_keepers, keeper_rules.judge),
    "tight-keepers": (overlaps.run_tight_keepers, keeper_rules.judge),
    "remnants": (remnants.run, remnants.judge),
    "remnants-on-hosts": (remnants.run_on_hosts, remnants.judge),
    "turns": (turns.run, turns.judge),
    "turns-on-hosts": (turns.run_on_hosts, turns.judge),
    "turnover": (turnover.run, turnover.judge),
    "narrow-teams": (orders.run_narrow_teams, taker_rules.judge),
    "leftovers": (leftovers.run, leftovers.judge),
    "orders": (orders.run, orders.judge),
    "orders-on-hosts": (orders.run_on_hosts, orders.judge),
}


def attempt(name, seed, keep):
    run, judge = LOADS[name]
    folder = Path(tempfile.mkdtemp(prefix=f"{name}-{seed}-"))
    try:
        with Launcher() as launcher:
            run(launcher, folder, seed)
        verdict, failure = judge(records := read_all(folder)), ""
        meetings.count(verdict, records)
    except Exception:  # the other seeds go on
        verdict, failure = Verdict(), traceback.format_exc()
        (folder / "failure").write_text(failure)
    verdict.check("progress", "a run recovers from each fault, and ends", not failure, folder)
    outcome = f"failed, and is kept in {folder}" if verdict.broken else "passed"
    print(f"{name}, seed {seed}, {outcome}", *verdict.problems(), sep="\n  ", flush=True)
    if not verdict.broken and not keep:
        shutil.rmtree(folder)
    return verdict


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"default: {' '.join(LOADS)}")
    parser.add_argument("--seed", type=int, default=1, help="the first")
    parser.add_argument("--seeds", type=int, default=1, help="how many")
    parser.add_argument("--jobs", type=int, default=2, help="runs at a time, for two cores each")
    parser.add_argument("--keep", action="store_true", help="the records of runs that pass, too")
    options = parser.parse_args()
    total = Verdict()
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = [
            pool.submit(attempt, name, options.seed + index, options.keep)
            for index in range(options.seeds)
            for name in options.names or LOADS
        ]
    for each in runs:
        total.add(each.result())
    print(total)
    return 1 if total.broken else 0


if __name__ == "__main__":
    sys.exit(main())
