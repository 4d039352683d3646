"""The rows of the benchmark: a workload, a layout of ranks, and Tidelock's target."""

from collections.abc import Iterator
from dataclasses import dataclass

BEST_PEER = "the better peer"
RAW_TCP = "raw TCP"
ALLOCATE = "MPI_Win_allocate"

RANKS_PER_MACHINE = (4, 16)
SIZES = {"8": 8, "512": 512, "8k": 8 << 10, "32k": 32 << 10, "128k": 128 << 10, "1m": 1 << 20}
HALO_STEPS = "halo-steps --work-us 20"
ENSEMBLE = "ensemble --group 4 --steps 50 --members 512"
QUEUE_WORK = "--work-us 10"
ASSERTED = "--no-outside-news"
UNASSERTED = "--outside-news"  # the ensemble sets the assertion unless it is told not to


@dataclass(frozen=True)
class Layout:
    ranks: int
    machines: int
    cores: int

    def __str__(self) -> str:
        return f"{self.ranks}/{self.machines}/{self.cores}"


@dataclass(frozen=True)
class Sweep:
    """Many short rows, with a target for the mean of their ratios and one for each."""

    name: str
    mean: float
    least: float


@dataclass(frozen=True)
class Row:
    name: str
    arguments: str
    layout: Layout
    target: float | None = None  # the least ratio of Tidelock's speed to that of `against`
    against: str = BEST_PEER
    limit: tuple[str, float] | None = None  # a figure of Tidelock's, and the most it may be
    least_share: float = 0.8  # of the worst rank's operations to the mean
    sweep: Sweep | None = None
    noisy: bool = False  # other processes take a part of every core

    @property
    def workload(self) -> str:
        return self.arguments.split()[0]


def time_steps(layout: Layout, target: float | None, suffix: str = "") -> Iterator[Row]:
    for size in (1, 30):
        yield Row(f"time-step-{size}k{suffix}", f"time-step --bytes {size << 10}", layout, target)


def across_machines(layout: Layout) -> Iterator[Row]:
    yield Row("halo-steps", HALO_STEPS, layout, 2)
    yield Row("halo-steps-asserted", f"{HALO_STEPS} {ASSERTED}", layout, 2)
    yield Row("halo", "halo", layout, 5)
    yield Row("halo-asserted", f"halo {ASSERTED}", layout, 5)
    yield Row("halo-queue", "halo-queue", layout, 2)
    yield Row("halo-queue-asserted", f"halo-queue {ASSERTED}", layout, 2)
    yield Row("halo-noisy", "halo", layout, 1, noisy=True)
    yield Row("ensemble", ENSEMBLE, layout, 1.5)
    yield Row("ensemble-unasserted", f"{ENSEMBLE} {UNASSERTED}", layout, 1.5)
    yield Row("ensemble-blocks", f"{ENSEMBLE} --block", layout, 1.1)
    yield Row("queue-atomic", f"queue-atomic {QUEUE_WORK}", layout, 6)
    yield Row("queue-atomic-asserted", f"queue-atomic {QUEUE_WORK} {ASSERTED}", layout, 7)
    yield Row("queue-get-put", f"queue-get-put {QUEUE_WORK}", layout, 2.5)
    yield Row("queue-counter", f"queue-counter {QUEUE_WORK}", layout, 2)
    yield Row("reads", "reads --create", layout, 6)
    yield Row("create-halo", "halo --create", layout, 2)
    yield Row("create-halo-asserted", f"halo --create {ASSERTED}", layout, 2)
    yield Row("create-halo-steps", f"{HALO_STEPS} --create", layout)
    yield Row("create-halo-subarrays", "halo-subarrays --create", layout, 2)
    yield Row("indexed-accumulates", "indexed", layout, 2.5)
    yield Row("indexed-accumulates-asserted", f"indexed {ASSERTED}", layout, 2.5)
    yield Row("busy-target", "lock-put --target-computes", layout, limit=("mean_us", 100))
    yield Row("barrier", "barrier", layout, 1)
    yield Row("allreduce", "allreduce", layout, 1)
    yield from time_steps(layout, 1.2)
    for size in (1, 8, 64):
        yield Row(f"time-step-{size}k-near", f"time-step --near --bytes {size << 10}", layout, 1)


def within_a_machine(layout: Layout) -> Iterator[Row]:
    yield Row("local-halo", "halo", layout, 3)
    yield Row("create-local-halo", "halo --create", layout)
    yield from time_steps(layout, 1.5, "-local")
    sweep = Sweep("messages and collectives", 1.5, 1)
    yield Row("local-barrier", "barrier", layout, sweep.least, sweep=sweep)
    calls = {name: (name, sweep) for name in ("allreduce", "broadcast", "messages", "exchange")}
    sweep = Sweep("puts and gets", 0.7, 0.7)
    for call in ("put", "get"):
        for completion in ("flush", "fence", "unlock"):
            calls[f"{call}-{completion}"] = (f"{call} --completion {completion}", sweep)
    for name, (call, sweep) in calls.items():
        for size, count in SIZES.items():
            arguments = f"{call} --bytes {count}"
            yield Row(f"local-{name}-{size}", arguments, layout, sweep.least, sweep=sweep)


def four_ranks_per_core(cores: int) -> Iterator[Row]:
    layout = Layout(4 * cores, 4, cores)
    yield Row("halo-steps-4x", HALO_STEPS, layout, 8)
    yield Row("halo-4x", "halo", layout, 5)
    for form in ("atomic", "get-put", "counter"):
        yield Row(f"queue-{form}-4x", f"queue-{form} {QUEUE_WORK}", layout, 20)
    yield Row("reads-4x", "reads --create", layout, 20)
    yield Row("allreduce-4x", "allreduce", layout)
    few = min(cores, 8)  # a peer takes long to start it
    yield Row("ensemble-4x", ENSEMBLE, Layout(4 * few, 4, few))
    layout = Layout(16, 1, 4)
    yield Row("local-allreduce-4x", "allreduce", layout)
    yield Row("local-broadcast-4x", "broadcast --bytes 131072", layout)
    yield from time_steps(layout, None, "-local-4x")


def two_ranks_per_machine() -> Iterator[Row]:
    layout = Layout(8, 4, 8)
    yield Row("allreduce", "allreduce", layout, 1.4)
    yield from time_steps(layout, 1.4)


def pairs() -> Iterator[Row]:
    layout = Layout(2, 2, 2)
    two_packets = ("loopback_packets_per_epoch", 2.05)  # heartbeats and barriers are counted too
    yield Row("messages", "messages", layout, 1.2)
    yield Row("lock-put", "lock-put", layout, 2, limit=two_packets)
    for workload in ("small-puts", "small-accumulates"):
        yield Row(workload, workload, layout, 20)
    for workload in ("bulk-puts", "bulk-gets"):
        yield Row(workload, workload, layout, 0.9, RAW_TCP)
    for workload in ("lock-put", "small-puts", "bulk-puts"):
        yield Row(f"create-{workload}", f"{workload} --create", layout, 1 / 1.5, ALLOCATE)


def all_rows(available: int) -> Iterator[Row]:
    """No row has a spare core: each runs on as many as it has ranks, or fewer."""
    counts = [count for count in (16, 32) if count <= available] or [available // 4 * 4]
    for cores in counts:
        for ranks in RANKS_PER_MACHINE:
            if ranks < cores:
                yield from across_machines(Layout(cores, cores // ranks, cores))
    if available >= 8:
        yield from two_ranks_per_machine()
    for ranks in RANKS_PER_MACHINE:
        if ranks <= available:
            yield from within_a_machine(Layout(ranks, 1, ranks))
    yield from four_ranks_per_core(counts[0])
    yield from pairs()
    yield Row("launch", "launch", Layout(256, 1, counts[-1]), 5, limit=("private_mib", 2))
