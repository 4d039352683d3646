"""Gathers what explains a failed test, from the commands that it started and while they live."""

import contextlib
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MOST_STACKS = 24  # processes of one command


def _ask(*command, env=()):
    """What a tool printed, even if it failed or hung."""
    words = ["timeout", "--signal=KILL", "15", *map(str, command)]
    streams = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    done = subprocess.run(words, **streams, env={**os.environ, **dict(env)})
    return done.stdout.decode(errors="replace")


def _job_notes(pids):
    """Each job's note for the `tidelock` command, with a process that holds it open."""
    notes = {}
    for pid in pids:
        with contextlib.suppress(OSError):
            for descriptor in list(Path(f"/proc/{pid}/fd").iterdir()):
                with contextlib.suppress(OSError):
                    if (path := descriptor.readlink()).suffix == ".job":
                        notes.setdefault(path, pid)
    return notes


def _status(build, note, pid):
    in_its_network = ["nsenter", f"--net=/proc/{pid}/ns/net"] if os.geteuid() == 0 else []
    command = [*in_its_network, build / "bin/tidelock", "status", "--job", note.stem]
    return _ask(*command, env={"TIDELOCK_RUN_DIR": str(note.parent)})


def _of_the_living(build, pids):
    listed = ",".join(map(str, pids))
    table = _ask("ps", "-o", "pid,pgid,stat,psr,time,rss,wchan:20,args", "-p", listed)
    status = "".join(_status(build, *held) for held in _job_notes(pids).items())
    # Last, since tracing stops a process, which its engine would report.
    chosen = sorted({*pids[: MOST_STACKS // 2], *pids[-MOST_STACKS // 2 :]})
    stacks = "".join(_ask("eu-stack", "--pid", pid) for pid in chosen)
    return {"processes": table, "status": status, "stacks": stacks}


def _of_command(build, process):
    found = {"command": process.command, "output": process.output}
    if process.events and process.events.is_file():
        found["events"] = process.events.read_text()
    if pids := process.pids():
        found |= _of_the_living(build, pids)
    return {name: text for name, text in found.items() if text}


def gather(launcher):
    """For each command, a dictionary of named texts."""
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(lambda each: _of_command(launcher.build, each), launcher.processes))


def keep(evidence, folder):
    folder.mkdir(parents=True)
    for number, texts in enumerate(evidence):
        for name, text in texts.items():
            (folder / f"{number}.{name}").write_text(text)


def _had_incident(texts):
    lines = texts.get("events", "").splitlines()
    return any('"job_' not in line and '"time_spent"' not in line for line in lines)


def excerpt(evidence, commands=4, characters=3000):
    """Enough for a log that outlives the folder: the last commands that ran or had events."""
    telling = [texts for texts in evidence if "processes" in texts or _had_incident(texts)]
    return "".join(
        f"--- {name}\n{text[:characters].rstrip()}\n"
        for texts in telling[-commands:]
        for name, text in texts.items()
        if name != "output"
    )
