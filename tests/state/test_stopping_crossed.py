"""A stop under each launcher, by each way that SIGTERM arrives, and then a job that goes on.

The suite runs a few crossings that cover the pairs that matter. ALL_CROSSINGS=1 runs every one.
"""

import itertools
import os
import shlex
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.process import eventually, send_signal
from launch.sites import SlurmSite, SshSite
from state.test_offers import events

NEVER = ["--checkpoint-dir", "saves", "--checkpoint-every", "1000", "--grace", "1000"]
TRAITS = ("wrapper", "pipe", "teams")
COVERING = [
    "local-hosts-teams",
    "local-all-wrapper-pipe",
    "ssh-launcher-wrapper",
    "ssh-hosts",
    "ssh-all-pipe-teams",
    "shares-launcher-pipe-teams",
    "shares-all-wrapper-teams",
    "salloc-all-wrapper-teams",
    "srun-all",
]


def all_crossings():
    ways = itertools.product(
        ("local", "ssh", "shares", "salloc", "srun"), ("launcher", "hosts", "all")
    )
    for (launcher, way), picks in itertools.product(ways, itertools.product((0, 1), repeat=3)):
        traits = list(itertools.compress(TRAITS, picks))
        # srun takes no teams, and kills its tasks if it gets the signal itself.
        if launcher != "srun" or (way != "launcher" and "teams" not in traits):
            yield "-".join([launcher, way, *traits])


def name_of(pid):
    return Path(f"/proc/{pid}/comm").read_text().strip()


def working_in(folder):
    """The processes of a job, whoever has started them."""
    found = {}
    for entry in Path("/proc").glob("[0-9]*"):
        try:
            if (entry / "cwd").resolve() == folder:
                found[int(entry.name)] = name_of(entry.name)
        except OSError:
            pass
    return found


def parent_of(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def family_of(roots):
    found = set(roots)
    for pid in roots:
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            found |= family_of([int(each) for each in children.read_text().split()])
    return found


def lines_in(paths, start=""):
    text = "".join(path.read_text() for path in paths)
    return {line for line in text.splitlines() if line.startswith(start)}


class Voyage:
    def __init__(self, mpi, folder, traits):
        self.mpi, self.folder, self.traits = mpi, folder, traits
        self.has_teams = "teams" in traits
        self.layout = ["-n", "6", "--team-size", "3"] if self.has_teams else ["-n", "3"]
        self.program = [mpi.program("state/voyage"), f"queue={int(self.has_teams)}"]
        folder.mkdir()

    def finish(self):
        """Runs to the end on one machine, and returns the lines that it printed."""
        command = [self.mpi.mpiexec, *self.layout, *NEVER, *self.program]
        printed = self.mpi.spawn(*command, cwd=self.folder).wait().stdout
        return {line for line in printed.splitlines() if line.startswith("step ")}

    def series(self):
        return lines_in(self.folder.glob("series.*"))

    def start(self, launcher, network, stack):
        program = shlex.join(map(str, self.program))
        if "wrapper" in self.traits:
            script = f"{program} 2>&1 | tee -a filtered"
            if launcher == "srun":  # whose tasks must outlive the signal, and give it its status
                script = f"trap : TERM; {script}; exit ${{PIPESTATUS[0]}}"
            program = shlex.join(["bash", "-c", script])
        own = [self.mpi.mpiexec, *self.layout, *NEVER]
        net = None if launcher == "local" else network(3 if launcher in ("ssh", "shares") else 4)
        if launcher == "local":
            commands = [[*own, "--machines", 3]]
        elif launcher == "shares":
            hosts = ["--hostfile", net.hostfile, "--key-file", net.key_file, "--self"]
            commands = [[*net.prefix(h), *own, *hosts, net.addresses[h]] for h in net.hosts]
        else:
            kind = SshSite if launcher == "ssh" else SlurmSite
            site = stack.enter_context(kind(self.mpi, net, self.folder.parent))
            site.start()
            srun = "srun --mpi=pmi2 --no-kill --kill-on-bad-exit=0 --wait=0 -N3 -n3".split()
            if launcher == "ssh":
                command = [*own, *site.options, "--hostfile", net.hostfile]
            elif launcher == "salloc":
                command = ["salloc", "-N3", "-n6", "--no-kill", *own]
            else:
                command = ["env", f"TIDELOCK_SRUN_OPTIONS={' '.join(NEVER)}", *srun]
            commands = [[*site.on(0), *command]]
        # The script stands for one that outlives the signal, to pass on the status.
        to = "2>&1 | tee -a printed" if "pipe" in self.traits else ">> printed 2>&1"
        (self.folder / "endless").touch()
        scripts = [
            f"trap : TERM; {shlex.join(map(str, each))} {program} {to}; exit ${{PIPESTATUS[0]}}"
            for each in commands
        ]
        return [self.mpi.spawn("bash", "-c", each, cwd=self.folder) for each in scripts]

    def terminate(self, launcher, way, scripts):
        ranks = [int(path.suffix[1:]) for path in self.folder.glob("runs.*")]
        here = working_in(self.folder)
        own = family_of([script.pid for script in scripts])
        launchers = [pid for pid in own if name_of(pid) == "mpiexec"]
        if launcher == "srun":  # which signals its tasks, or all that they have started too
            tasks = [pid for pid, name in here.items() if name == "voyage"]
            everybody = [pid for pid in here if pid not in own]
            return send_signal(tasks if way == "hosts" else everybody, signal.SIGTERM)
        agents = set()
        for pid in [pid for pid, name in here.items() if name == "voyage"] + ranks:
            while name_of(pid) != "tidelock-agent":
                pid = parent_of(pid)
            agents.add(pid)
        agents |= {pid for pid in own if name_of(pid) == "tidelock-agent"}
        readers = [pid for pid in own if name_of(pid) == "tee"]
        everybody = [*readers, *launchers, *sorted(family_of(agents))]
        send_signal({"launcher": launchers, "hosts": agents, "all": everybody}[way], signal.SIGTERM)


@pytest.mark.parametrize("crossing", all_crossings() if os.getenv("ALL_CROSSINGS") else COVERING)
def test_a_stopped_job_goes_on_as_if_it_had_not_been(mpi, request, tmp_path, monkeypatch, crossing):
    monkeypatch.setenv("TIDELOCK_RUN_DIR", str(tmp_path / "run"))
    launcher, way, *traits = crossing.split("-")
    calm, stopped = Voyage(mpi, tmp_path / "calm", traits), Voyage(mpi, tmp_path / "job", traits)
    folder = stopped.folder

    def story():
        return "".join(path.read_text()[-2000:] for path in folder.glob("printed"))

    with ExitStack() as stack:
        scripts = stopped.start(launcher, lambda n: request.getfixturevalue("network")(n), stack)
        models = 4 if stopped.has_teams else 2
        eventually(lambda: len(list(folder.glob("runs.*"))) == models, story=story)
        stopped.terminate(launcher, way, scripts)
        statuses = [script.wait(timeout=20, check=False).returncode for script in scripts]
    assert set(statuses) == {75}, story()
    said = lines_in([folder / "printed", *folder.glob("tidelock-*.out")])
    assert not any("not written" in line for line in said), story()

    (folder / "endless").unlink()
    printed = stopped.finish() | {line for line in said if line.startswith("step ")}
    began = sorted(int(path.read_text()) for path in folder.glob("began.*"))
    assert min(began[-models // 2 :]) >= 20, began
    whole = calm.finish()
    assert stopped.series() == calm.series()
    # A filter that dies takes along what it has read, or could have, and little else.
    has_lost_filter = way == "all" and {"wrapper", "pipe"} & set(traits)
    assert printed <= whole and len(whole - printed) <= (models if has_lost_filter else 0)


def agents_of(job):
    return [pid for pid in job.pids() if name_of(pid) == "tidelock-agent"]


@pytest.mark.parametrize("machine", [0, 1], ids=["the server's", "the model's"])
def test_a_team_saves_and_leaves_a_host_whose_every_process_is_signalled(mpi, tmp_path, machine):
    (tmp_path / "endless").touch()
    options = ["--team-size", 3, "--spare-machines", 1, "--checkpoint-every", 1000]
    job = mpi.start("state/voyage", ranks=3, machines=4, options=options, cwd=tmp_path)
    eventually(lambda: len(list(tmp_path.glob("runs.*"))) == 2, story=lambda: job.output)
    send_signal(family_of([agents_of(job)[machine]]), signal.SIGTERM)
    (tmp_path / "endless").unlink()
    job.wait()
    assert int((tmp_path / "began.0").read_text()) >= 20


def test_a_signalled_host_passes_its_copies_on_without_teams(mpi, tmp_path):
    (tmp_path / "endless").touch()
    options = ["--spare-machines", 2, "--checkpoint-every", 0]
    job = mpi.start("state/voyage", ranks=3, machines=3, options=options, cwd=tmp_path)
    holders = agents_of(eventually(lambda: list(tmp_path.glob("runs.*")) and job))[1:]
    send_signal(holders[:1], signal.SIGTERM)
    eventually(lambda: events(job, "machine_retired") or events(job, "machine_crashed"))
    assert not events(job, "machine_crashed")
