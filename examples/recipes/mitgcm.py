#!/usr/bin/env python3
"""The prepare and check commands for MITgcm under `tidelock ensemble`.

    mitgcm.py prepare FOLDER...    links the folders' files here; a later folder wins
    mitgcm.py check

docs/model-recipes.md says what the file `data` must hold.
"""

import math
import os
import re
import shutil
import sys
from array import array
from collections import defaultdict
from pathlib import Path

BLOWN_UP = "blown-up"  # check leaves this file, so that no later attempt trusts the folder


def setting(name: str) -> str:
    """A pattern whose groups are a namelist's line up to a value, and the value."""
    return rf"(?im)^([^#!\n]*\b{name}\s*=\s*)([^,\s]+)"


def value_of(namelist: str, name: str) -> str:
    """Empty if it is not set. Of several settings the last counts, as it does for the model."""
    values: list[str] = [found[2] for found in re.finditer(setting(name), namelist)]
    return values[-1].lower() if values else ""


def number(namelist: str, name: str) -> float:
    value = value_of(namelist, name) or sys.exit(f"the file data must set {name}")
    return float(value.replace("d", "e"))


def is_on(namelist: str, name: str) -> bool:
    return value_of(namelist, name).lstrip(".").startswith("t")


def steps_of(namelist: str) -> range:
    for name in "startTime", "endTime", "nEndIter", "pickupSuff":
        if re.search(setting(name), namelist):
            sys.exit(f"the file data must set nIter0 and nTimeSteps, and not {name}")
    first = int(number(namelist, "nIter0"))
    return range(first, first + int(number(namelist, "nTimeSteps")))


def pickup_flaw(suffix: str) -> str:
    """Says what is wrong with a set of pickup files in this folder, if anything is."""
    covered = defaultdict(float, pickup=0.0)  # the share of the grid, for each kind of pickup
    for meta in Path().glob(f"pickup*.{suffix}*.meta"):
        entries = dict(re.findall(r"(\w+) = \[([^]]*)\];", meta.read_text("latin-1")))
        data = meta.with_suffix(".data")
        if "nrecords" not in entries or not data.exists():
            return f"{meta} is cut short or has no data"
        bounds = [int(word) for word in entries["dimList"].split(",")]
        points = math.prod(last - first + 1 for first, last in zip(bounds[1::3], bounds[2::3]))
        values = array("d" if "64" in entries["dataprec"] else "f")
        if data.stat().st_size != points * int(entries["nrecords"]) * values.itemsize:
            return f"{data} is cut short"
        values.frombytes(data.read_bytes())
        if sys.byteorder == "little":
            values.byteswap()
        if not math.isfinite(sum(values)):
            return f"{data} holds values that are not finite"
        covered[meta.name.partition(".")[0]] += points / math.prod(bounds[0::3])
    missing = [kind for kind, share in covered.items() if share < 1 - 1e-9]
    return f"tiles of {missing[0]}.{suffix} are missing" if missing else ""


def finished_steps(previous: Path, namelist: str) -> set[int]:
    """A file that all ranks write has its full size before each has. So a later one must follow,
    unless that attempt had only fetched it."""
    written = {int(file.name.split(".")[1]) for file in previous.glob("pickup.[0-9]*.meta")}
    if not is_on(namelist, "globalFiles") or is_on(namelist, "useSingleCpuIO"):
        return written
    data = previous / "data"
    began = value_of(data.read_text("latin-1"), "nIter0") if data.exists() else ""
    return {step for step in written if step < max(written) or str(step) == began}


def fetch_newest_pickup(previous: Path, namelist: str) -> int:
    """Copies before it verifies, since a frozen machine may still write there."""
    steps, written = steps_of(namelist), finished_steps(previous, namelist)
    for step in sorted((step for step in written if step in steps[1:]), reverse=True):
        suffix = f"{step:010}"
        copies = [shutil.copy(file, ".") for file in previous.glob(f"pickup*.{suffix}.*")]
        flaw = pickup_flaw(suffix)
        for copy in copies:
            with open(copy, "rb") as file:
                os.remove(copy) if flaw else os.fsync(file)
        if not flaw:
            return step
        print(f"prepare: passing over step {step}: {flaw}")
    return steps.start


def prepare(folders: list[str]) -> None:
    inputs = {file.name: file for folder in folders for file in Path(folder).iterdir()}
    if "data" not in inputs:
        sys.exit("none of the folders has the file data")
    namelist = inputs.pop("data").read_text("latin-1")
    steps = steps_of(namelist)
    if number(namelist, "pChkptFreq") <= 0:
        sys.exit("the file data must set pChkptFreq above 0")
    if value_of(namelist, "rwSuffixType") and number(namelist, "rwSuffixType") != 0:
        sys.exit("the file data must not set rwSuffixType, since pickups must be named by step")
    for name, file in inputs.items():
        Path(name).symlink_to(file)
    start, previous = steps.start, os.environ.get("TIDELOCK_PREVIOUS")
    if previous and not Path(previous, BLOWN_UP).exists():
        start = fetch_newest_pickup(Path(previous), namelist)
    for name, value in ("nIter0", start), ("nTimeSteps", steps.stop - start):
        namelist = re.sub(setting(name), rf"\g<1>{value}", namelist)
    Path("data").write_text(namelist, "latin-1")
    print(f"prepare: starting from step {start}")


def check() -> None:
    last = steps_of(Path("data").read_text("latin-1")).stop
    log = Path("STDOUT.0000").read_text("latin-1")
    final = re.search(rf"%CHECKPOINT +{last} (\S+)", log)
    ended = "Execution ended Normally" in log
    flaw = pickup_flaw(final[1]) if final and ended else f"the model stopped before step {last}"
    if flaw:
        Path(BLOWN_UP).touch()
        sys.exit(f"check: {flaw}")


if __name__ == "__main__":
    if sys.argv[1:] == ["check"]:
        check()
    elif sys.argv[2:] and sys.argv[1] == "prepare":
        prepare(sys.argv[2:])
    else:
        sys.exit(__doc__)
