"""Runs one case of the contract's program, and plays the outside world."""

import signal
import time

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
        self._served = set()

    def give(self, name):
        draft = self.folder / "draft"
        draft.write_text(str(time.monotonic()))
        draft.rename(self.folder / name)

    def given(self, name):
        return (self.folder / name).exists()

    def value(self, name):
        """What came with the cue: by default, the time at which it was given."""
        return float((self.folder / name).read_text())

    def is_new(self, name):
        new = name not in self._served and self.given(name)
        if new:
            self._served.add(name)
        return new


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
        jobs[0].signal_all(signal.SIGSTOP)
        time.sleep(8)
        jobs[0].signal_all(signal.SIGCONT)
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
    **settings,
):
    """Passes only if every rank that should finish does. Cuts need `network`, which makes hosts."""
    settings = {**LAYOUTS[layout], **settings, "cues": cues.folder}
    words = [name, *(f"{key}={value}" for key, value in settings.items())]
    if settings.get("fault") in ("isolate", "cut"):
        net = network(ranks)
        jobs = net.start(launcher, PROGRAM, *words, ranks=ranks, options=options)
    else:
        net = None
        shape = {"ranks": ranks, "machines": settings["machines"]}
        jobs = [launcher.start(PROGRAM, *words, **shape, options=options, prefix=prefix)]
    deadline = time.monotonic() + timeout
    while any(job.running() for job in jobs) and time.monotonic() < deadline:
        serve(cues, jobs, net)
        time.sleep(0.005)
    results = [job.wait(timeout=0, check=False) for job in jobs]
    story = "\n".join(map(str, results))
    for rank in range(ranks if check else 0):
        if not cues.given(f"doomed.{rank}"):
            assert cues.given(f"done.{rank}"), f"rank {rank} did not finish: {story}"
            assert results[rank if net else 0].returncode == 0, story
    return results[0]
