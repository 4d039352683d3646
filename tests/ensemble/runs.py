"""Runs of the ensemble that a test steers from outside."""

import json
import re


def hold(ranks):
    """Stops them at step 100. Once resumed they crawl, so that news arrives before the end."""
    crawl = [f"pause:{ranks}:step:{step}:0.01" for step in range(101, 140)]
    return [f"pause:{ranks}:step:100:600", *crawl]


class Runs:
    def __init__(self, mpi, folder, model):
        self.mpi, self.folder, self.model = mpi, folder, model
        self.program = mpi.build / "tests/mending/ensemble"
        self.env = {"TIDELOCK_RUN_DIR": str(folder / "run")}

    def start(self, *arguments, faults=(), **layout):
        scripts = [word for fault in faults for word in ("--fault", fault)]
        words = [*self.model, *arguments, *scripts, "--output", self.folder / "out"]
        return self.mpi.start(self.program, *words, env=self.env, **layout)

    def tool(self, *arguments):
        return self.mpi.spawn(self.mpi.build / "bin/tidelock", *arguments, env=self.env).wait()

    def finish(self, job):
        """Returns the job's summary, after comparing its answer with a one-rank run's."""
        result = job.wait()
        summary = json.loads((self.folder / "out/summary.json").read_text())
        alone = [*self.model, "--members", summary["members"], "--check", 0]
        serial = self.mpi.run(self.program, *alone, ranks=1, timeout=180).stdout
        assert summary["answer"] == re.search(r"Answer +(\w+)", serial)[1], str(result)
        return summary | {"output": result.output}
