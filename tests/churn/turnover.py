"""The oldest machine is replaced again and again, while `tidelock status` keeps asking."""

from pathlib import Path
from types import SimpleNamespace

from churn import taker_rules, takers
from churn.sites import StandIns
from churn.verdict import Verdict
from harness.launcher import Launcher


class Turnover(takers.Storm):
    def strike_round(self) -> None:
        job = self.job
        if self.share_taken() > 0.9:
            return super().strike_round()
        self.round += 1
        self.strike_machines([job.members()[min(job.members())]], "crash")
        add = job.launcher.spawn(job.launcher.build / "bin/tidelock", "add", env=job.env)
        while add.running():
            result = job.tool("status", "--json", "--interval", 0, check=False)
            job.note("status", status=result.returncode, errors=result.stderr)
        return None


def run(launcher: Launcher, folder: Path, seed: int) -> None:
    takers.run(launcher, folder, seed, lambda *where: StandIns(launcher, *where), weather=Turnover)


def judge(records: list[SimpleNamespace]) -> Verdict:
    verdict = taker_rules.judge(records)
    for each in records:
        if each.what == "status":
            verdict.check("teams", "a command finds the job amid joins", each.status == 0, each)
    return verdict
