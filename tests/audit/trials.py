"""The jobs that the audit runs, and the faults of each."""

from dataclasses import dataclass

from audit.limits import Limits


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
    program: str = ""  # if set, this workload runs, with these settings
    aimed: bool = False  # faults wait for a victim that has just reached a chosen phase
    humble: bool = False  # as an ordinary user under tight limits
    hot: bool = False  # its hosts must use datagrams, which faults can then strike alone

    @property
    def words(self):
        return self.program or (f"cargo_workload slot={self.slot}" if self.slot else "workload")

    @property
    def limits(self):
        return Limits(self.longest, self.expel_after, self.gentle, one_clock=True)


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
    "wide": Trial(96, 32, 36, "pause crash replace mute exile", True, 8, rest=3000, switched=True),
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


def tickets(window, ranks, machines, seconds, faults, **more):
    """Faults overlap, so `longest` is wide. The checker holds each wait to 5 s from its fault."""
    settings = {"expel_after": 8, "longest": 30, "aimed": True, **more}
    return Trial(ranks, machines, seconds, faults, program=f"tickets window={window}", **settings)


_MEDLEY = "kill+nap pause+kill freeze+nap+kill pause+kill crash+pause kill+nap"
TRIALS |= {
    "tickets": tickets("allocate", 20, 5, 60, f"{_MEDLEY} oversleep+kill"),
    "tickets-dynamic": tickets("dynamic", 20, 5, 45, _MEDLEY),
    "tickets-mates": tickets("allocate", 20, 1, 40, "pause+kill+nap kill+nap " * 4),
    "tickets-cuts": tickets(
        "malloc", 20, 5, 60, f"isolate+pause flicker+kill {_MEDLEY} exile", hosts=True
    ),
    "tickets-roaming": tickets("allocate", 20, 5, 60, "roam"),
    "tickets-roaming-mates": tickets("dynamic", 20, 1, 40, "roam"),
    "tickets-roaming-cuts": tickets("malloc", 20, 5, 60, "roam", hosts=True),
}


def _program(words, ranks, machines, seconds, faults, **more):
    return Trial(ranks, machines, seconds, faults, program=words, **{"kib": 64000, **more})


_HOSTS = {"hosts": True, "switched": True, "expel_after": 8}
TRIALS |= {
    "stores-jostled": _program("stores", 8, 2, 11, "jostle jostle blink"),
    "stores-massacre": _program("stores", 24, 2, 5, "massacre"),
    "stores-own-cores": _program("stores", 8, 2, 20, "pause kill freeze kill jostle", cores=8),
    "stores-cuts": _program(
        "stores", 15, 5, 32, "isolate lasting_resets+kill mute deafen exile", **_HOSTS
    ),
    "stores-threads": _program("stores threads=3", 9, 3, 22, "pause kill freeze crash jostle"),
    "stores-threads-massacre": _program("stores threads=3 windows=6", 16, 2, 4, "massacre"),
    "stores-threads-cuts": _program(
        "stores threads=2", 12, 4, 28, "isolate+pause deafen lasting_resets+kill replace", **_HOSTS
    ),
    "stores-many-windows": _program("stores windows=3000", 6, 2, 15, "pause kill freeze"),
    "stores-huge": _program("stores windows=6 words=262144", 6, 3, 16, "kill pause freeze"),
    "stores-dozing": _program("stores words=2048 windows=6", 16, 2, 21, "doze doze doze doze"),
    "stores-mates": _program("stores words=2048 windows=6", 32, 1, 9, "doze massacre"),
    "stores-patient": _program(
        "stores patient=1", 9, 3, 24, "doze isolate freeze", hosts=True, longest=11
    ),
    "stores-lossy": _program("stores words=1024", 20, 5, 22, "doze crash mute", loss=1, **_HOSTS),
    "stores-hot": _program(
        "stores hot=1 windows=4", 256, 64, 25, "kill freeze crash freeze crash", kib=4000
    ),
    # Their pauses overlap, so a wait may span two.
    "stores-ambushed": _program("stores ambush=1 windows=3 words=8192", 24, 2, 14, "", longest=10),
    "stores-ambushed-mates": _program(
        "stores ambush=1 windows=12 words=8192", 12, 1, 14, "", longest=10
    ),
    "stores-ambushed-threads": _program(
        "stores ambush=1 windows=3 words=1024 threads=2", 12, 2, 14, "", longest=10
    ),
    "stores-eight-threads": _program(
        "stores windows=6 threads=8", 8, 2, 12, "doze kill kill", cores=2
    ),
    "stores-flapping": _program("stores threads=2", 8, 4, 24, "flap", **_HOSTS),
    # Transfers of 32 MiB, scattered word by word, take seconds by themselves.
    "stores-vast": _program("stores windows=2 words=4194304", 4, 2, 20, "pause kill", longest=30),
    "stores-128": _program("stores", 256, 2, 16, "pause kill kill freeze", rest=20000),
    "stores-humble": _program(
        "stores windows=120", 12, 3, 16, "pause kill freeze crash", humble=True
    ),
}

_RELAY = "relay files={folder}"
TRIALS |= {
    "relay-jostled": _program(f"{_RELAY} spares=2", 10, 2, 11, "jostle jostle blink"),
    "relay-kills": _program(f"{_RELAY} spares=12", 24, 3, 9, "kill " * 10),
    "relay-massacre": _program(f"{_RELAY} spares=16 words=2000", 32, 4, 5, "massacre"),
    "relay-one-machine": _program(
        f"{_RELAY} spares=8 group=8", 16, 1, 14, "kill pause+kill kill kill"
    ),
    "relay-own-cores": _program(f"{_RELAY} spares=4", 8, 4, 14, "kill freeze+kill crash", cores=8),
    "relay-machines": _program(
        f"{_RELAY} spares=12 threads=2",
        20,
        10,
        38,
        "crash pause crash freeze oversleep kill crash",
        expel_after=7,
    ),
    "relay-cuts": _program(
        f"{_RELAY} spares=9 threads=2",
        21,
        7,
        45,
        "isolate+kill lasting_resets deafen+kill replace mute exile",
        **_HOSTS,
    ),
    "relay-huge": _program("relay spares=6 words=2000000", 10, 5, 22, "kill crash pause kill"),
    "relay-jinxed": _program(f"{_RELAY} spares=32 words=3000 jinx=5", 48, 12, 7, ""),
    "relay-jinxed-mates": _program(f"{_RELAY} spares=32 words=3000 jinx=5", 48, 1, 7, ""),
    "relay-jinxed-paused": _program(
        f"{_RELAY} spares=32 group=8 jinx=2", 48, 6, 16, "jostle+jostle doze jostle+freeze"
    ),
    "relay-128": _program("relay spares=64 group=96 words=500", 256, 2, 16, "kill kill pause+kill"),
    "relay-humble": _program(_RELAY, 12, 4, 12, "kill pause crash", humble=True),
}

# Few ranks in tight loops, so that short frames go as datagrams.
_HOT = {"hosts": True, "hot": True, "expel_after": 8}
_WEATHER = "drizzle echo flicker_tcp downpour flicker_udp firewall+flicker_tcp blink flicker"
_STORM = "drizzle echo isolate kill isolate_udp pause+downpour deafen freeze exile"
_SPLITS = {**_HOT, "expel_after": 30, "longest": 10}
TRIALS |= {
    "hot-gentle": Trial(4, 2, 24, _WEATHER, gentle=True, **_HOT),
    "hot-cargo-gentle": Trial(4, 2, 24, _WEATHER, gentle=True, slot=320, **_HOT),
    "hot-storm": Trial(6, 3, 48, _STORM, **_HOT),
    "hot-tickets": tickets("allocate rate=5000 bulk=8", 6, 3, 50, _STORM, **_HOT),
    "hot-stores": _program("stores words=16 windows=6", 6, 3, 48, _STORM, **_HOT),
    "hot-splits": Trial(6, 3, 32, "echo split_tcp drizzle split_tcp", **_SPLITS),
    "hot-exile": Trial(8, 4, 30, "drizzle echo exile_tcp", longest=10, **_HOT),
    "hot-relay": _program("relay spares=4 words=300", 8, 4, 48, _STORM, **_HOT),
}
TRIALS |= {
    "rally-gentle": _program("rally", 4, 2, 24, _WEATHER, gentle=True, **_HOT),
    "rally-jumbo": _program("rally threads=2", 4, 4, 24, _WEATHER, gentle=True, mtu=9000, **_HOT),
    "rally-storm": _program("rally", 6, 3, 48, _STORM, **_HOT),
    "rally-threads": _program("rally threads=2", 8, 4, 48, _STORM, **_HOT),
    "rally-splits": _program("rally", 3, 3, 32, "echo split_tcp drizzle split_tcp", **_SPLITS),
    "rally-exile": _program("rally", 4, 4, 30, "drizzle echo exile_tcp", longest=10, **_HOT),
    "rally-kills": _program("rally", 10, 5, 9, "drizzle echo " + "kill " * 7, **_HOT),
    "rally-replaced": _program("rally", 5, 5, 30, "echo drizzle oversleep replace", **_HOT),
    "rally-own-cores": _program("rally", 8, 4, 24, "jostle kill crash freeze kill pause", cores=8),
    "rivals": _program("rivals", 12, 4, 25, "jostle blink", hold_limit=1, rest=500),
    "rivals-pauses": _program("rivals", 12, 3, 25, "doze kill doze freeze kill", rest=500),
    "rivals-machines": _program(
        "rivals", 27, 9, 45, "isolate crash doze mute exile kill", rest=500, **_HOSTS
    ),
}
