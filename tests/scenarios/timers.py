"""The times that the manual states, measured with the contract's cases on stand-in machines."""

import random
import statistics
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from contract.stagehand import Cues, run_case
from harness.launcher import Launcher

BOUND = 5
WORD_LEAVES = 0.05
# It outlives its program, so that its own end tells the engine nothing.
WRAPPER = ["sh", "-c", '"$@"; sleep 0.5', "wrapper"]
# A lock passes on a little after its holder's fate is noticed: for a stop, at the engine's next
# turn of 20 ms.
LEEWAY = 0.02


def _times(launcher, name, **settings):
    """Runs a case, and returns the time of each of its cues."""
    with tempfile.TemporaryDirectory() as folder, Launcher(launcher.build) as own:
        cues = Cues(Path(folder))
        run_case(own, cues, name, **settings)
        return {path.name: cues.value(path.name) for path in cues.folder.iterdir()}


def _trials(launcher, name, variants, **settings):
    """Runs a case once for each variant of its settings, at all phases of the engines' timers."""
    choose = random.Random(1)
    variants = [{**settings, **variant, "lead": choose.uniform(0, 0.4)} for variant in variants]
    with ThreadPoolExecutor(4) as pool:
        return list(pool.map(lambda variant: _times(launcher, name, **variant), variants))


def default_expel_after(launcher):
    times = _times(launcher, "silent_machine_is_expelled", expel_after=30)
    return {"expelled_s": times["expelled"] - times["fault"]}


def default_hold_limit(launcher, limit=600):
    """The holder is on its target's machine in one job, and on another in a second."""
    layouts = [{"layout": "together"}, {"layout": "apart"}]
    name = "idle_holder_and_the_hold_limit"
    runs = _trials(launcher, name, layouts, lost=1, timeout=limit + 2 * BOUND)
    near, far = (times["granted"] - times["held"] for times in runs)
    figures = {"same_machine_s": near, "other_machine_s": far}
    assert all(limit - 0.1 < took < limit + BOUND for took in figures.values()), figures
    return figures


def word_of_a_flush(launcher, fault, trials):
    """A holder's machine is lost 50 ms after a flush, when the case forbids a range in doubt. As
    many are lost sooner, to find how long the doubt really lasts."""
    delays = [WORD_LEAVES * min(1, trial / trials) for trial in range(2 * trials)]
    variants = [{"delay": delay} for delay in delays]
    runs = _trials(launcher, "flushed_bytes_are_at_most_in_doubt", variants, fault=fault)
    gaps = [times["fault"] - times["flushed"] for times in runs]
    doubted = [gap for gap, times in zip(gaps, runs) if "doubted" in times]
    figures = {
        "trials_at_the_limit": trials,
        "their_median_delay_s": statistics.median(gaps[trials:]),
        "sooner_and_in_doubt": len(doubted),
        "latest_doubt_s": max(doubted, default=0),
    }
    assert doubted, f"no loss came soon enough to leave a doubt: {figures}"
    assert figures["latest_doubt_s"] < WORD_LEAVES, figures
    return figures


def wrapper(launcher, fault, promise, trials):
    """How much later a holder's lock passes on under a wrapper than it usually does without."""
    variants = [{}, {"options": WRAPPER}] * trials
    runs = _trials(launcher, "lost_holders_lock_passes_on", variants, fault=fault)
    waits = [times["granted"] - times["fault"] for times in runs]
    bare, usual = waits[::2], statistics.median(waits[::2])
    added = [wait - usual for wait in waits[1::2]]
    figures = {
        "trials": trials,
        "bare_median_s": usual,
        "bare_worst_s": max(bare),
        "added_median_s": statistics.median(added),
        "added_worst_s": max(added),
        "added_more_than_promised": sum(each > promise for each in added),
    }
    assert figures["added_worst_s"] < promise + LEEWAY, figures
    return figures
