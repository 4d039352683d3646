"""Runs one case of the contract's program, and plays the outside world."""

import json
import os
import signal
import subprocess
import time

from harness.process import eventually, send_signal, state

PROGRAM = "contract/cases"
# Ranks 0 to 3 are the target, the holder, the next holder and a bystander.
LAYOUTS = {
    "together": {"machines": 1},
    "holder_with_target": {"machines": 2},
    "next_with_target": {"machines": 2, "swap": 1},
    "apart": {"machines": 4},
}


class Cues:
    """The test's side of stage.hpp."""

    def __init__(self, folder):
        self.folder = folder
        self.served = set()

    def give(self, name):
        draft = self.folder / "draft"
        draft.write_text(str(time.monotonic()))
        draft.rename(self.folder / name)

    def given(self, name):
        return (self.folder / name).exists()

    def matching(self, pattern):
        return list(self.folder.glob(pattern))

    def value(self, name):
        """What came with the cue: by default, the time at which it was given."""
        return float((self.folder / name).read_text())

    def is_new(self, name):
        new = name not in self.served and self.given(name)
        if new:
            self.served.add(name)
        return new


def facts_in_status(launcher, net, env):
    """What `tidelock status` shows, in the words of await_queued() and await_waiting()."""
    command = [launcher.build / "bin/tidelock", "status", "--json", "--interval", "0"]
    if net:
        command = [*net.prefix(0), *command, "--host", net.addresses[0], "--key-file", net.key_file]
    asked = subprocess.run(command, env={**os.environ, **env}, stdout=subprocess.PIPE, timeout=60)
    if asked.returncode != 0:  # as when a failed check has ended the job, which says more
        return
    status = json.loads(asked.stdout)
    for lock in status["locks"]:
        if lock["target"] == 0 and lock["waiters"]:
            yield from (f"queued{user['rank']}" for user in lock["holders"] + lock["waiters"])
    for rank in status["rank_states"]:
        if rank["state"] in ("waiting", "spare"):
            yield f"waiting{rank['rank']}"


def answer(cues, facts):
    """Removes each cue "until.FACT.THREAD" that is among `facts`, which are gathered after it."""
    if questions := cues.matching("until.*"):
        found = set(facts)
        for question in questions:
            if question.name.split(".")[1] in found:
                question.unlink()


def suspend(job, seconds):
    pids = job.pids()

    def stopped():
        return all(state(pid) == "T" for pid in pids)

    send_signal(pids, signal.SIGSTOP)
    eventually(stopped)
    time.sleep(seconds)
    assert stopped() and job.pids() == pids, "some of the job ran during its suspension"
    send_signal(pids, signal.SIGCONT)


def check_faults_fired(cues, settings, net):
    """The case met the fault that its settings name, and no doomed rank got away."""
    fault = settings.get("fault")
    if fault in ("kill", "crash", "pause", "freeze", "isolate"):
        victim = settings.get("victim", "*")
        assert cues.matching(f"struck.{fault}.{victim}"), f"no {fault} struck rank {victim}"
    if fault in ("isolate", "cut", "suspend"):
        assert cues.served - {"heal", "resume"}, f"no {fault} was made"
    if cues.served & {"isolate", "cut", "deafen", "mute"}:
        assert net.has_dropped(net.hosts), "the cut lost no packet"
    for doomed in cues.matching("doomed.*"):
        assert not cues.given(f"done{doomed.suffix}"), f"{doomed.name} finished"


def serve(cues, jobs, net):
    """Does what the ranks have asked for and cannot do themselves."""
    if cues.is_new("isolate"):
        net.isolate(int(cues.value("isolate")))
        cues.give("isolated")
    if cues.is_new("cut"):
        net.cut([0], [1])
        cues.give("severed")
    if cues.is_new("deafen"):
        net.cut([0], [1], one_way=True)
        cues.give("deafened")
    if cues.is_new("muffle"):
        net.muffle(1)
        cues.give("muffled")
    if cues.is_new("mute"):
        net.cut([1], [0], one_way=True)
        cues.give("muted")
    if cues.is_new("resume"):
        net.heal_old_connections(0)
        cues.give("resumed")
    if cues.is_new("throttle"):
        net.throttle([0, 1], kilobytes=40)
        cues.give("throttled")
    if cues.is_new("heal"):
        net.heal()
        cues.give("healed")
    if cues.is_new("suspend"):
        suspend(jobs[0], seconds=8)
        cues.give("woken")


def run_case(
    launcher,
    cues,
    name,
    layout="apart",
    ranks=4,
    options=(),
    check=True,
    prefix=(),
    network=None,
    timeout=120,
    cut_off=False,
    program=PROGRAM,
    **settings,
):
    """Passes only if every rank that should finish does. Cuts need `network`, which makes hosts.
    With `cut_off` the job must then fail for want of a majority."""
    settings = {**LAYOUTS[layout], **settings, "cues": cues.folder}
    words = [name, *(f"{key}={value}" for key, value in settings.items())]
    env = {"TIDELOCK_RUN_DIR": str(cues.folder)}  # so that `tidelock` finds this job and no other
    if settings.get("fault") in ("isolate", "cut"):
        net = network(ranks)
        jobs = net.start(launcher, program, *words, ranks=ranks, options=options, env=env)
    else:
        net = None
        shape = {"ranks": ranks, "machines": settings["machines"]}
        jobs = [launcher.start(program, *words, **shape, options=options, prefix=prefix, env=env)]
    deadline = time.monotonic() + timeout
    while any(job.running() for job in jobs) and time.monotonic() < deadline:
        serve(cues, jobs, net)
        answer(cues, facts_in_status(launcher, net, env))
        time.sleep(0.005)
    results = [job.wait(timeout=0, check=False) for job in jobs]
    story = "\n".join(map(str, results))
    for rank in range(ranks if check else 0):
        if not cues.given(f"doomed.{rank}"):
            assert cues.given(f"done.{rank}"), f"rank {rank} did not finish: {story}"
            result = results[rank if net else 0]
            assert result.returncode == (1 if cut_off else 0), story
            assert not cut_off or "no majority" in result.stderr, story
    assert check or cues.matching("doomed.*"), f"the job ended before its fault: {story}"
    check_faults_fired(cues, settings, net)
    return results[0]
