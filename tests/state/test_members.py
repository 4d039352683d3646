"""Each member of an ensemble has checkpoints of its own."""

import json
import re
import signal

from harness.faults import deliver
from harness.process import eventually
from members.conftest import Ensemble


def test_a_members_saves_outlive_its_machine_and_end_with_it(mpi, tmp_path):
    ensemble = Ensemble(mpi, tmp_path)
    options = "--members 2 -n 2 --machines 5 --slots 2"
    run = ensemble.start(options, command=[mpi.program("state/member")])

    def await_line(attempt, pattern):
        path = ensemble.state / attempt / "stdout"
        return eventually(lambda: path.exists() and re.search(pattern, path.read_text()))

    def checkpoints():
        return json.loads(ensemble.tool("status", "--json", "--interval", "0"))["checkpoints"]

    places = [await_line(f"{member}/1", r"saved in process (\d+) on (\S+)\n") for member in (0, 1)]
    assert not deliver(signal.SIGKILL, [int(places[0][1])])
    await_line("0/2", "restored")
    ensemble.tool("fault", "kill", "--machine", places[1][2])
    await_line("1/2", "restored")
    (tmp_path / "hold.0").touch()
    eventually(lambda: [each["name"][:3] for each in checkpoints()] == ["#1/"] * 3)
    (tmp_path / "hold.1").touch()
    ensemble.end(run, 0)
    assert ensemble.done().keys() == {"0", "1"}
