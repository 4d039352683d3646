"""The jobs that the audit runs, and the faults of each."""

from dataclasses import dataclass


@dataclass
class Trial:
    ranks: int
    machines: int
    seconds: float
    faults: str  # methods of Job, in order; those joined by + overlap
    hosts: bool = False  # a network namespace for each machine
    expel_after: int = 30
    longest: float = 5.0
    gentle: bool = False
    rest: int = 0  # microseconds between epochs
    hold_limit: int = 0  # if set, some holders sleep for longer
    slot: int = 0  # if set, the cargo workload runs, with transfers of up to so many KiB
    cores: int = 0  # if set, the job has only so many, and its ranks are bound as by default
    switched: bool = False  # cuts are made at the switch, and so take effect everywhere at once
    mtu: int = 1500
    staged: str = ""  # if set, this program runs instead, and checks itself
    loss: int = 0  # percent of all packets, throughout
    kib: int = 0  # if set, the size of each machine's records


TRIALS = {
    "gentle": Trial(9, 3, 12, "jostle blink blink flicker flicker", hosts=True, gentle=True),
    "massacre": Trial(16, 1, 3, "massacre"),
    "massacre-spread": Trial(16, 2, 3, "massacre"),
    "jostles": Trial(6, 1, 11, "jostle jostle jostle", gentle=True),
    "pauses": Trial(8, 1, 19, "pause pause pause"),
    "pauses-spread": Trial(9, 3, 21, "pause freeze pause kill"),
    "sleepers": Trial(6, 2, 8, "", longest=15, hold_limit=1),
    "machines": Trial(15, 5, 16, "kill crash pause silence", expel_after=5),
    "cuts": Trial(9, 3, 27, "isolate deafen mute kill isolate", hosts=True),
    "expulsions": Trial(10, 5, 21, "replace exile", hosts=True, expel_after=5),
    "pair": Trial(8, 4, 20, "split_pair", hosts=True, expel_after=5, longest=10),
    "wide": Trial(96, 32, 36, "pause crash replace mute exile", True, 8, rest=3000),
    # Each bound runs from its own fault, so a wait may span two of these.
    "storm": Trial(
        12, 4, 22, "mute+pause+jostle freeze+deafen+kill isolate+pause+kill", True, longest=10
    ),
}

# 32 network namespaces on one host, each with its own mpiexec --self.
_MANY = {"machines": 32, "hosts": True, "switched": True, "expel_after": 8, "seconds": 50}
_EVERY_FAULT = "kill pause freeze isolate crash mute replace deafen exile"
TRIALS |= {
    "crowded": Trial(12, 3, 22, "jostle pause kill freeze crash", cores=2),
    "crowded-gentle": Trial(8, 4, 19, "jostle blink suspend blink", gentle=True, cores=4),
    "manners": Trial(9, 3, 0, "", staged="manners_workload bursts=30"),
    "manners-crowded": Trial(8, 4, 0, "", staged="manners_workload bursts=30", cores=2),
    "tally": Trial(6, 2, 0, "", staged="tally bursts=150"),
    "stranded": Trial(10, 5, 3, "kill strand", hosts=True, expel_after=5),
    "wide-lossy": Trial(96, faults=_EVERY_FAULT, rest=6000, loss=1, **_MANY),
    "cargo-gentle": Trial(
        9, 3, 20, "resets blink flicker suspend resets", True, gentle=True, slot=320, rest=100
    ),
    "cargo-massacre": Trial(16, 4, 4, "massacre", slot=320, cores=4),
    "cargo-crowded": Trial(12, 4, 23, "pause kill freeze crash jostle", slot=320, cores=3),
    "cargo-expulsions": Trial(15, 5, 29, "oversleep oversleep", expel_after=5, slot=3000, rest=200),
    "cargo-cuts": Trial(
        9, 3, 34, "resets deafen mute resets+kill isolate deafen", True, slot=3000, mtu=60000
    ),
    "cargo-exiles": Trial(
        18, 6, 33, "resets+crash exile oversleep+resets strand", True, 5, slot=640, rest=500
    ),
    "cargo-unanswered": Trial(24, 3, 29, "deafen mute deafen mute deafen", True, slot=1000),
    "cargo-pair": Trial(12, 4, 20, "split_pair", True, 5, longest=10, slot=320, rest=500),
    "cargo-wide": Trial(128, faults=_EVERY_FAULT, rest=20000, slot=320, **_MANY),
    "cargo-wide-lossy": Trial(96, faults=_EVERY_FAULT, rest=20000, slot=320, loss=1, **_MANY),
}

# No cut exceeds 2 s, so no error is allowed.
_FLAPPING = {"hosts": True, "switched": True, "gentle": True, "slot": 1000, "rest": 100}
TRIALS |= {
    "cargo-flapping": Trial(12, 4, 68, "flap flutter flap", **_FLAPPING),
    "cargo-flapping-lossy": Trial(12, 4, 68, "flap flutter flap", loss=1, **_FLAPPING),
}
