"""The part of `make demo` that runs an ensemble of a plain Fortran model."""

import re

from harness.launcher import ROOT
from launch.support import Tool


def test_the_ensemble_loses_a_machine_and_gets_the_same_bits(mpi, tmp_path):
    out = tmp_path / "demo"
    output = mpi.spawn(ROOT / "examples/plain/demo.sh", mpi.build, out).wait(180).stdout
    assert "bit-identical" in output
    assert len({file.read_bytes() for file in out.glob("*/*/done/final.bin")}) == 6
    report = Tool(mpi).json("report", out / "faults")
    assert [loss["event"] for loss in report["losses"]] == ["machine_crashed"]
    (hit,) = (member for member in report["members"] if len(member["attempts"]) > 1)
    assert [attempt["cause"] for attempt in hit["attempts"]] == ["machine", None]
    folder = out / "faults" / hit["name"]
    if (folder / "1/restart.400.0").exists():  # so all tiles of step 200 were whole
        assert re.search("from step [1-9]", (folder / "done/stdout").read_text())
