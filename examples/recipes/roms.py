#!/usr/bin/env python3
"""The prepare and check commands for ROMS under `tidelock ensemble`.

    roms.py prepare INPUT    writes roms.in here, from the member's own input script
    roms.py check

docs/model-recipes.md says what INPUT must hold. Both commands need netCDF's ncdump.
"""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

RESTART = "restart.nc"  # what this attempt writes
START = "start.nc"  # what it starts from, if not from the beginning
BLOW_UP = re.compile("Blowing-up|Blows up")


def line_of(keyword: str) -> re.Pattern[str]:
    return re.compile(rf"^([ \t]*{keyword}\s*==?\s*)([^\s!]+)", re.MULTILINE)


def value_of(script: str, keyword: str) -> float:
    """Of several settings the last counts, as it does for the model."""
    if lines := line_of(keyword).findall(script):
        return float(re.sub("[dD]", "e", lines[-1][1]))
    sys.exit(f"the input script must set {keyword}")


def steps_in(file: str, script: str) -> list[int]:
    """The step of each record of a restart file. One whose time is not written yet gets -1."""
    dump = subprocess.run(["ncdump", "-v", "ocean_time", file], capture_output=True).stdout
    times = re.search(rb"data:\s+ocean_time =([^;]*);", dump)
    origin, dt = value_of(script, "DSTART") * 86400, value_of(script, "DT")
    words = times[1].split(b",") if times else []
    return [-1 if b"_" in word else round((float(word) - origin) / dt) for word in words]


def choose_record(steps: list[int]) -> tuple[int, int]:
    """Returns the number and step of the newest record that is fit to start from, or zeros.

    A power cut may have cost the file its end, so a later step must follow. And the step must be
    even, since from an odd one ROMS gives another answer, even with PERFECT_RESTART.
    """
    chosen = 0, 0
    for record, (step, following) in enumerate(zip(steps, steps[1:]), 1):
        if not 0 < step < following:
            break
        if step % 2 == 0:
            chosen = record, step
    return chosen


def fetch_restart(previous: Path, script: str) -> tuple[int, int]:
    """Copies before it chooses, since a frozen machine may still write there."""
    for name in RESTART, START:
        if (previous / name).exists():
            with open(shutil.copy(previous / name, START), "rb") as copy:
                os.fsync(copy)
            if any(chosen := choose_record(steps_in(START, script))):
                return chosen
    return 0, 0


def has_blown_up(folder: Path) -> bool:
    log = folder / "stdout"
    return log.exists() and bool(BLOW_UP.search(log.read_text("latin-1")))


def prepare(original: str) -> None:
    script = Path(original).read_text("latin-1")
    if value_of(script, "Ngrids") != 1 or value_of(script, "NRREC") != 0:
        sys.exit("the input script must have Ngrids = 1 and NRREC == 0")
    steps, every = int(value_of(script, "NTIMES")), value_of(script, "NRST")
    if every <= 0 or steps % every != 0:
        sys.exit("in the input script, NTIMES must be a multiple of NRST")
    # Recycled records are overwritten in place, where a crash would leave a mixture of two steps.
    changes = {"LcycleRST": "F", "LDEFOUT": "T", "RSTNAME": RESTART}
    record, step = 0, 0
    if (previous := os.environ.get("TIDELOCK_PREVIOUS")) and not has_blown_up(Path(previous)):
        record, step = fetch_restart(Path(previous), script)
    if record:
        changes |= {"NRREC": str(record), "ININAME": START, "NTIMES": str(steps - step)}
    for keyword, value in changes.items():
        script = line_of(keyword).sub(rf"\g<1>{value}", script)
    Path("roms.in").write_text(script, "latin-1")
    print("prepare: starting from step", step)


def check() -> None:
    if has_blown_up(Path()):
        sys.exit("check: the model blew up")
    if "ROMS: DONE" not in Path("stdout").read_text("latin-1"):
        sys.exit("check: the model did not reach its end")
    script = Path("roms.in").read_text("latin-1")
    record = int(value_of(script, "NRREC"))
    last = int(value_of(script, "NTIMES")) + (steps_in(START, script)[record - 1] if record else 0)
    if steps_in(RESTART, script)[-1:] != [last]:
        sys.exit(f"check: {RESTART} does not end at step {last} after DSTART")


if __name__ == "__main__":
    if sys.argv[1:] == ["check"]:
        check()
    elif sys.argv[1:-1] == ["prepare"]:
        prepare(sys.argv[-1])
    else:
        sys.exit(__doc__)
