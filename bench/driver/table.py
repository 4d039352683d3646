"""Turns the runs of each row into Markdown tables."""

from dataclasses import dataclass, field

from .measure import Figures
from .rows import ALLOCATE, BEST_PEER, RAW_TCP, Row
from .runtimes import MPICH, OPEN_MPI, TIDELOCK, Setup


@dataclass
class Series:
    """One runtime's runs of one row."""

    setup: Setup
    runs: list[Figures] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)

    def median(self) -> Figures:
        return sorted(self.runs, key=lambda run: run["speed"])[(len(self.runs) - 1) // 2]


Results = list[tuple[Row, dict[str, Series]]]


def short(value: float) -> str:
    for unit, suffix in ((1e6, " M"), (1e3, " k")):
        if value >= unit * 0.9995:
            return f"{value / unit:.3g}{suffix}"
    return f"{value:.3g}"


def speed_text(row: Row, speed: float) -> str:
    if row.workload == "launch":
        return f"{1 / speed:.3g} s"
    if row.workload.startswith("bulk"):
        return f"{speed * 2**20 / 1e9:.3g} GB/s"
    return short(speed) + "/s"


def speed_cell(row: Row, series: Series | None) -> str:
    if series is None:
        return ""
    if not series.runs:
        return "failed"
    note = f" ({len(series.failures)} failed)" if series.failures else ""
    return speed_text(row, series.median()["speed"]) + note


def verdict_cells(row: Row, by_runtime: dict[str, Series]) -> list[str]:
    against = (MPICH, OPEN_MPI) if row.against == BEST_PEER else (row.against,)
    speeds = {name: series.median()["speed"] for name, series in by_runtime.items() if series.runs}
    reference = max(speeds.get(name, 0) for name in against)
    target = "" if row.target is None else f"{row.target:.2g}x"
    if row.against != BEST_PEER:
        target += f" {row.against}"
    if row.against in (RAW_TCP, ALLOCATE) and reference:
        target += f" ({speed_text(row, reference)})"
    if TIDELOCK not in speeds or not reference:
        return ["", target, ""]
    ours = by_runtime[TIDELOCK]
    ratio = speeds[TIDELOCK] / reference
    misses = ["speed"] if row.target is not None and ratio < row.target else []
    misses += ["a run failed"] if ours.failures else []
    for bound, sign, word in ((row.limit, 1, "at most"), (row.floor, -1, "at least")):
        if bound is not None:
            name, value = bound[0].removeprefix("loopback_").replace("_", " "), bound[1]
            target += f"; {name} {word} {value:g} (is {ours.median()[bound[0]]:.3g})"
            misses += [name] if sign * ours.median()[bound[0]] > sign * value else []
    verdict = f"MISSED: {', '.join(misses)}" if misses else "met" if row.target else ""
    return [f"{ratio:.3g}x", target, verdict]


def detail_cells(row: Row, series: Series) -> list[str]:
    run = series.median()
    speeds = sorted(one["speed"] for one in series.runs)

    def figure(name: str, form: str = "{:.3g}") -> str:
        return form.format(run[name]) if name in run else ""

    sizes = dict.fromkeys(figure(name, "{:.0f}") for name in ("smallest_bytes", "largest_bytes"))
    return [
        series.setup.label,
        f"{speed_text(row, speeds[0])} to {speed_text(row, speeds[-1])}",
        *(short(run[name]) if name in run else "" for name in ("median_us", "p99_us")),
        figure("worst_rank_share", "{:.0%}"),
        figure("operations_per_epoch", "{:.4g}"),
        " to ".join(sizes) or figure("private_mib", "{:.2f} MiB private"),
        figure("crossing_share", "{:.0%}"),
        figure("loopback_packets_per_epoch"),
    ]


def markdown(heading: str, lines: list[list[str]]) -> str:
    names = heading.split(", ")
    return "".join(f"| {' | '.join(line)} |\n" for line in [names, ["---"] * len(names), *lines])


def tables(results: Results) -> str:
    headline = [
        [row.name, f"{row.ranks} on {row.machines}"]
        + [speed_cell(row, by_runtime.get(name)) for name in (TIDELOCK, OPEN_MPI, MPICH)]
        + verdict_cells(row, by_runtime)
        for row, by_runtime in results
    ]
    details = [
        [row.name, name, *detail_cells(row, series)]
        for row, by_runtime in results
        for name, series in by_runtime.items()
        if series.runs
    ]
    return (
        markdown(
            "Row, Ranks on machines, Tidelock, Open MPI, MPICH, Ratio, Target, Verdict", headline
        )
        + "\n"
        + markdown(
            "Row, Runtime, Configuration, Range, Median epoch (µs), Slowest 1% (µs), "
            "Worst rank's share of the mean, Operations per epoch, Bytes, Across machines, "
            "Packets per epoch",
            details,
        )
    )
