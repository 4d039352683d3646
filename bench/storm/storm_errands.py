"""The small jobs around a storm, with one rank on each host: the bound, and the gathering."""

import argparse
import base64
import io
import json
import os
import shlex
import subprocess
import tarfile
from pathlib import Path

from storm_job import PORTS, late_by, part_of

POD = 16  # the hosts that the bare program spreads a group over
RECORDS = ["events", "log", "record.json", "summary.json", "timeline.csv", "rate.json"]


def run_on(settings: argparse.Namespace, hosts: list[str], port: int, script: str) -> str:
    """Runs a shell script on each host, and returns what this launcher is shown of the output."""
    words = [settings.build / "bin/mpiexec", "--bind-to", "none", "--timeout", settings.time_limit]
    words += ["-n", len(hosts), "--hosts", ",".join(f"{name}:1" for name in hosts)]
    if settings.self:
        words += ["--self", settings.self, "--key-file", settings.key_file, "--port", port]
        words += ["--start-timeout", late_by(settings)]
    command = [*map(str, words), "sh", "-c", script]
    return subprocess.run(
        command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True
    ).stdout


def model_of(settings: argparse.Namespace) -> argparse.Namespace:
    """What the bound needs of the ensemble's options, with the ensemble's defaults."""
    parser = argparse.ArgumentParser(allow_abbrev=False)
    for name, default in ("--tile", 64), ("--steps", 400):
        parser.add_argument(name, type=int, default=default)
    parser.add_argument("--noise", action="store_true")
    parser.add_argument("--layers")
    parser.add_argument("--sleep")
    return parser.parse_known_args(shlex.split(settings.model))[0]


def lacks_bound(settings: argparse.Namespace) -> str:
    """Why the bare program cannot stand for this job, if so."""
    model = model_of(settings)
    return "it cannot stand for --layers or --sleep" if model.layers or model.sleep else ""


def has_pods(settings: argparse.Namespace) -> bool:
    """Whether the bare program can send this job's strips. Otherwise it only computes."""
    is_whole = not settings.hosts or settings.machines % POD == 0
    return (settings.team_size, settings.team_span) == (POD, POD) and is_whole


def measure_bound(settings: argparse.Namespace) -> None:
    """Each host that runs the bare program notes its part of the job's rate."""
    model = model_of(settings)
    bound = [settings.build / "bench/bound", "--tile", model.tile, *["--noise"] * model.noise]
    bound += [] if has_pods(settings) else ["--alone"]
    words = [*map(str, bound), *shlex.split(settings.bound)]
    hosts = (settings.hosts or [])[: settings.machines]
    if not hosts:
        ranks = settings.machines * settings.slots
        threads = POD if has_pods(settings) else min(len(os.sched_getaffinity(0)), ranks)
        words += [] if has_pods(settings) else ["--seat", "0", "--threads", str(threads)]
        command = [*words, "--tiles", str(max(ranks // threads, 1))]
        try:
            output = subprocess.check_output(command, text=True, timeout=settings.time_limit)
        except subprocess.TimeoutExpired:
            return  # the table then has no limit, as when a host is late
    elif settings.self and settings.self not in hosts:
        return
    else:
        pod = '--hosts "$pod"' if has_pods(settings) else ""
        script = f"""first=$((TIDELOCK_RANK / {POD} * {POD} + 1))
            pod=$(echo {shlex.quote(",".join(hosts))} | cut -d, -f$first-$((first + {POD - 1})))
            threads=$(($(nproc) < {settings.slots} ? $(nproc) : {settings.slots}))
            exec {shlex.join(words)} {pod} --seat $((TIDELOCK_RANK % {POD})) \\
                --threads $threads --tiles $(({settings.slots} / threads))"""
        output = run_on(settings, hosts, PORTS["bound"], script)
    rates = [json.loads(line)["steps_per_second"] for line in output.splitlines()]
    folder = part_of(settings, "bound")
    folder.mkdir(parents=True)
    (folder / "rate.json").write_text(json.dumps(rates))


def bound_of(settings: argparse.Namespace) -> float | None:
    """Steps a second, unless some host has not measured them."""
    files = settings.results.glob("bound/hosts/*/rate.json")
    rates: list[float] = [rate for path in files for rate in json.loads(path.read_text())]
    if len(rates) != (settings.machines if settings.hosts else 1):
        return None
    is_whole_pod = has_pods(settings) and not settings.hosts
    return sum(rates) / (1 if is_whole_pod else int(settings.team_size))


def gather(settings: argparse.Namespace) -> None:
    """Brings every host's records here, or with --self to the first host."""
    names = " -o ".join(f"-name {name}" for name in RECORDS)
    script = f"""{{ (cd {shlex.quote(str(settings.results))} 2>/dev/null &&
        find . {names} | tar -czT - | base64 -w0); echo; }} |
        {shlex.quote(str(settings.build / "bench/gather"))}"""
    for line in run_on(settings, settings.hosts, PORTS["gather"], script).split():
        with tarfile.open(fileobj=io.BytesIO(base64.b64decode(line))) as archive:
            for member in archive:
                path = Path(settings.results, member.name)
                if (source := archive.extractfile(member)) and not path.exists():
                    path.parent.mkdir(parents=True, exist_ok=True)
                    path.write_bytes(source.read())
