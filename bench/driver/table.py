"""Turns the runs of each row into Markdown tables."""

from collections import defaultdict
from dataclasses import dataclass, field
from statistics import geometric_mean

from .measure import Figures
from .rows import ALLOCATE, BEST_PEER, RAW_TCP, Row
from .runtimes import MPICH, OPEN_MPI, TIDELOCK, Setup

LEAST_OF_EARLIER = 0.9


@dataclass
class Series:
    """One runtime's runs of one row."""

    setup: Setup
    runs: list[Figures] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)

    def median(self) -> Figures:
        return sorted(self.runs, key=lambda run: run["speed"])[(len(self.runs) - 1) // 2]

    def speed(self) -> float:
        return self.median()["speed"] if self.runs else 0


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


def reference_speed(row: Row, by_runtime: dict[str, Series]) -> float:
    against = (MPICH, OPEN_MPI) if row.against == BEST_PEER else (row.against,)
    return max((by_runtime[name].speed() for name in against if name in by_runtime), default=0)


def verdict_cells(row: Row, by_runtime: dict[str, Series], earlier: list[str]) -> list[str]:
    reference = reference_speed(row, by_runtime)
    target = "" if row.target is None else f"{row.target:.2g}x"
    if row.against != BEST_PEER:
        target += f" {row.against}"
    if row.against in (RAW_TCP, ALLOCATE) and reference:
        target += f" ({speed_text(row, reference)})"
    ours = by_runtime.get(TIDELOCK)
    if ours is None or not ours.runs:
        return ["", "", target, "MISSED: every run failed" if ours else ""]
    run = ours.median()
    misses = ["speed"] if row.target and ours.speed() < row.target * reference else []
    misses += ["a run failed"] if ours.failures else []
    misses += ["fairness"] if run.get("worst_rank_share", 1) < row.least_share else []
    for name in earlier:
        if name in by_runtime and ours.speed() < LEAST_OF_EARLIER * by_runtime[name].speed():
            misses.append(f"slower than {name}")
    if row.limit is not None:
        figure, most = row.limit
        name = figure.removeprefix("loopback_").replace("_", " ")
        target = f"{target}; {name} at most {most:g} (is {short(run[figure])})".lstrip("; ")
        misses += [name] if run[figure] > most else []
    judged = (row.target and reference) or row.limit
    return [
        f"{ours.speed() / reference:.3g}x" if reference else "",
        f"{run['worst_rank_share']:.0%}" if "worst_rank_share" in run else "",
        target,
        f"MISSED: {', '.join(misses)}" if misses else "met" if judged else "",
    ]


def sweep_lines(results: Results) -> list[list[str]]:
    ratios = defaultdict(list)
    for row, by_runtime in results:
        reference = reference_speed(row, by_runtime)
        if row.sweep and reference and TIDELOCK in by_runtime and by_runtime[TIDELOCK].runs:
            ratio = by_runtime[TIDELOCK].speed() / reference
            ratios[row.sweep, str(row.layout)].append((ratio, row.name))
    lines = []
    for (sweep, layout), found in ratios.items():
        mean = geometric_mean(ratio for ratio, _ in found)
        least, name = min(found)
        verdict = "met" if mean >= sweep.mean and least >= sweep.least else "MISSED"
        figures = [f"{mean:.3g}x", f"{least:.3g}x ({name})", f"{sweep.mean:g}x; {sweep.least:g}x"]
        lines.append([sweep.name, layout, *figures, verdict])
    return lines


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


def tables(results: Results, earlier: list[str]) -> str:
    """`earlier` names the other builds of Tidelock."""
    runtimes = [TIDELOCK, *earlier, OPEN_MPI, MPICH]
    headline = [
        [row.name, str(row.layout)]
        + [speed_cell(row, by_runtime.get(name)) for name in runtimes]
        + verdict_cells(row, by_runtime, earlier)
        for row, by_runtime in results
    ]
    details = [
        [row.name, str(row.layout), name, *detail_cells(row, series)]
        for row, by_runtime in results
        for name, series in by_runtime.items()
        if series.runs and not row.sweep
    ]
    parts = {
        f"Row, Layout, {', '.join(runtimes)}, Ratio, Worst rank, Target, Verdict": headline,
        "Sweep, Layout, Geometric mean, Least, Targets, Verdict": sweep_lines(results),
        "Row, Layout, Runtime, Configuration, Range, Median epoch (µs), Slowest 1% (µs), "
        "Worst rank, Operations per epoch, Bytes, Across machines, Packets per epoch": details,
    }
    return "\n".join(markdown(heading, lines) for heading, lines in parts.items() if lines)
