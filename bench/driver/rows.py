"""The rows of the benchmark: a workload, a layout of ranks, and Tidelock's target."""

from dataclasses import dataclass

MACHINES = 4
QUEUE_WORK = "--work-us 10"
BEST_PEER = "the better peer"
RAW_TCP = "raw TCP"
ALLOCATE = "MPI_Win_allocate"


@dataclass(frozen=True)
class Row:
    name: str
    arguments: str
    ranks: int
    machines: int
    target: float | None = None  # the least ratio of Tidelock's speed to that of `against`
    against: str = BEST_PEER
    limit: tuple[str, float] | None = None  # a figure of Tidelock's, and the most it may be
    floor: tuple[str, float] | None = None  # a figure of Tidelock's, and the least it may be

    @property
    def workload(self) -> str:
        return self.arguments.split()[0]


def main_job(suffix: str, ranks: int, halo_target: float, queue_target: float) -> list[Row]:
    targets = {
        "halo": halo_target,
        f"queue-atomic {QUEUE_WORK}": queue_target,
        f"queue-get-put {QUEUE_WORK}": queue_target,
        f"queue-counter {QUEUE_WORK}": queue_target,
        "reads --create": queue_target,
        f"ensemble --group {MACHINES} --steps 50 --members 4096": None,
    }
    return [
        Row(f"{arguments.split()[0]}-{suffix}", arguments, ranks, MACHINES, target)
        for arguments, target in targets.items()
    ]


def all_rows(cores: int) -> list[Row]:
    full = max(cores // MACHINES, 1) * MACHINES  # one rank per core
    two_packets = ("loopback_packets_per_epoch", 2.05)  # heartbeats and barriers are counted too
    no_starving = ("worst_rank_share", 0.5)
    return [
        *main_job("4x", 4 * full, 5, 20),
        *main_job("1x", full, 2, 2),
        Row("lock-put", "lock-put", 2, 2, 2, limit=two_packets),
        Row("lock-put-busy-target", "lock-put --target-computes", 2, 2, 2),
        Row("bare-lock-atomic", "queue-atomic", full, MACHINES, 10, floor=no_starving),
        Row("bare-lock-get-put", "queue-get-put", full, MACHINES, 2, floor=no_starving),
        Row("small-puts", "small-puts", 2, 2, 20),
        Row("small-accumulates", "small-accumulates", 2, 2, 20),
        Row("bulk-puts", "bulk-puts", 2, 2, 0.9, RAW_TCP),
        Row("bulk-gets", "bulk-gets", 2, 2, 0.9, RAW_TCP),
        Row("create-halo", "halo --create", full, MACHINES, 1 / 1.5, ALLOCATE),
        *(
            Row(f"create-{workload}", f"{workload} --create", 2, 2, 1 / 1.5, ALLOCATE)
            for workload in ("lock-put", "small-puts", "bulk-puts")
        ),
        Row("messages", "messages", 2, 2, 1),
        Row("barrier", "barrier", full, MACHINES, 1),
        Row("allreduce", "allreduce", full, MACHINES, 1),
        Row("lock-put-same-machine", "lock-put", 2, 1, 2, "MPICH"),
        Row("launch", "launch", 256, 1, 5, limit=("private_mib", 2)),
    ]
