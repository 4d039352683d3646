"""How to start each MPI, in each configuration that suits a layout."""

import subprocess
import sys
from dataclasses import dataclass, replace
from pathlib import Path

from .rows import Layout, Row

TIDELOCK = "Tidelock"
MPICH = "MPICH"
OPEN_MPI = "Open MPI"
PACKAGES = {MPICH: "mpich=5", OPEN_MPI: "openmpi=5"}
TWO_SIDED = ("messages", "exchange", "time-step", "barrier", "allreduce", "broadcast")


@dataclass(frozen=True)
class Setup:
    runtime: str
    label: str
    launcher: tuple[str, ...]  # everything before the program
    programs: Path  # a build folder
    must_poll: bool = False  # whether a sleeping rank's window goes unserved


def tidelock(build: Path, layout: Layout) -> Setup:
    counts = ["-n", str(layout.ranks), "--machines", str(layout.machines)]
    return Setup(TIDELOCK, "default", (str(build / "bin/mpiexec"), *counts), build)


def mpich(prefix: Path, programs: Path, row: Row, crowded: bool) -> list[Setup]:
    throttle = "MPIR_CVAR_CH4_PROGRESS_THROTTLE=1 MPIR_CVAR_CH4_PROGRESS_THROTTLE_NO_PROGRESS_COUNT"
    progress = {
        "throttled" if crowded else "polling": f"{throttle}=16" if crowded else "",
        "progress thread": f"MPIR_CVAR_ASYNC_PROGRESS=1 {throttle}=1",
    }
    cliques = f"MPIR_CVAR_NUM_CLIQUES={row.layout.machines} MPIR_CVAR_CLIQUES_BY_BLOCK=1"
    networks = {
        "ofi": f"{cliques} MPIR_CVAR_CH4_NETMOD=ofi FI_PROVIDER=tcp",
        "ucx": f"{cliques} MPIR_CVAR_CH4_NETMOD=ucx UCX_TLS=tcp,self",
    }
    if row.layout.machines == 1:
        networks = {"shared memory": ""}
    if row.layout.machines == 1 or row.workload in TWO_SIDED:
        del progress["progress thread"]
    launcher = [str(prefix / "bin/mpiexec"), "-n", str(row.layout.ranks)]
    return [
        Setup(
            MPICH,
            f"{network}, {mode}",
            ("env", *network_settings.split(), *mode_settings.split(), *launcher),
            programs,
            mode != "progress thread",
        )
        for network, network_settings in networks.items()
        for mode, mode_settings in progress.items()
    ]


def open_mpi(prefix: Path, programs: Path, row: Row, crowded: bool) -> list[Setup]:
    """Open MPI cannot split one host into machines, so all its pairs of ranks use TCP."""
    parameters = {"mpi_yield_when_idle": str(int(crowded))}
    launcher = [str(prefix / "bin/mpiexec"), "-n", str(row.layout.ranks)]
    launcher += ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
    if row.layout.machines > 1:
        launcher = ["env", "UCX_TLS=tcp,self", *launcher]
        parameters |= {"pml": "ucx", "osc": "ucx"}
        for name in ("pml_ucx_tls", "pml_ucx_devices", "osc_ucx_tls", "osc_ucx_devices"):
            parameters[name] = "any"
    variants = {"ucx" if row.layout.machines > 1 else "shared memory": parameters}
    if row.layout.machines > 1 and row.workload in TWO_SIDED:
        variants["ob1"] = parameters | {"pml": "ob1", "btl": "self,tcp", "btl_tcp_if_include": "lo"}
    return [
        Setup(
            OPEN_MPI,
            label + (", yielding" if crowded else ""),
            (*launcher, *(word for pair in chosen.items() for word in ("--mca", *pair))),
            programs,
            True,
        )
        for label, chosen in variants.items()
    ]


def pinned(setup: Setup, cores: list[int]) -> Setup:
    """Gives each rank its own core. Two polling ranks that share one take turns of 4 ms."""
    core = "${cores[${PMI_RANK:-$OMPI_COMM_WORLD_RANK}]}"
    script = f'cores=({" ".join(map(str, cores))}); exec taskset -c {core} "$@"'
    return replace(setup, launcher=(*setup.launcher, "bash", "-c", script, "pin"))


def build_programs(name: str, prefix: Path, home: Path) -> None:
    source = Path(__file__).parents[1] / "peer"
    configure = ["-S", str(source), "-B", str(home), "-GNinja", f"-DMPI_PREFIX={prefix}"]
    for arguments in (configure, ["--build", str(home), "-j", "8"]):
        done = subprocess.run(["cmake", *arguments], capture_output=True, text=True)
        if done.returncode != 0:
            raise SystemExit(f"cannot build for {name}:\n{done.stdout}{done.stderr}")


class OtherBuild:
    """An older Tidelock. It runs today's workloads, and the ensemble that came with it."""

    def __init__(self, name: str, other: Path, build: Path) -> None:
        self.name = name
        self.other = other
        self.programs = build / "peers" / f"tidelock-{name}"
        prefix = self.programs / "prefix"
        library = other / "lib/libmpi_abi.so.1"
        links = {
            "include/mpi.h": other / "include/mpi.h",
            "lib/libmpi.so": library,
            f"lib/{library.name}": library,
        }
        for link, target in links.items():
            (prefix / link).parent.mkdir(parents=True, exist_ok=True)
            (prefix / link).unlink(missing_ok=True)
            (prefix / link).symlink_to(target)
        build_programs(name, prefix, self.programs)

    def setup(self, row: Row) -> Setup:
        programs = self.other if row.workload == "ensemble" else self.programs
        return replace(tidelock(self.other, row.layout), runtime=self.name, programs=programs)


class Peer:
    """Another MPI, installed if need be, with the benchmark's programs built against it."""

    def __init__(self, name: str, prefix: Path | None, build: Path) -> None:
        home = build / "peers" / name.lower().replace(" ", "")
        self.name = name
        self.prefix = prefix or home / "prefix"
        self.programs = home
        if prefix is None and not (self.prefix / "bin/mpiexec").exists():
            self._install()
        build_programs(name, self.prefix, home)

    def _install(self) -> None:
        command = ["micromamba", "create", "-q", "-y", "-p", str(self.prefix), "-c", "conda-forge"]
        try:
            subprocess.run([*command, PACKAGES[self.name], "ucx"], check=True, stdout=sys.stderr)
        except (OSError, subprocess.CalledProcessError) as error:
            raise SystemExit(
                f"cannot install {self.name}: {error}\n"
                "Install micromamba, or name the peers' folders with --mpich and --openmpi."
            ) from error

    def setups(self, row: Row, cores: list[int], pins: bool = True) -> list[Setup]:
        describe = mpich if self.name == MPICH else open_mpi
        crowded = row.layout.ranks > len(cores)
        setups = describe(self.prefix, self.programs, row, crowded)
        pins &= not crowded
        return [pinned(one, cores) if one.must_poll and pins else one for one in setups]
