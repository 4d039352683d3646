"""What the processes and folders of age.py's job hold."""

import statistics
from contextlib import suppress
from pathlib import Path


def children_of(pid: int) -> list[int]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(each) for path in lists for each in path.read_text().split()]


def status_of(pid: int, field: str) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().partition(f"{field}:")[2].split()[0])


def ranks_under(pid: int) -> list[int]:
    if Path(f"/proc/{pid}/comm").read_text() == "ensemble\n":
        return [pid]
    return [rank for child in children_of(pid) for rank in ranks_under(child)]


def descriptors_of(pid: int) -> list[Path]:
    return list(Path(f"/proc/{pid}/fd").iterdir())


def shared_kib(engine: int) -> int:
    sizes = []
    for each in descriptors_of(engine):
        with suppress(FileNotFoundError):
            sizes += [each.stat().st_blocks // 2] * ("memfd" in str(each.resolve()))
    return max(sizes)


def bytes_under(folder: Path) -> list[int]:
    sizes = []
    for each in folder.rglob("*"):
        with suppress(FileNotFoundError):
            sizes.append(each.stat().st_size)
    return sizes


def sizes_of(launcher: int, folder: Path) -> dict[str, int]:
    """Memory is a process's own. The first machine is the oldest, and the last has just joined."""
    agents = children_of(launcher)
    old, new = (children_of(agents[index])[0] for index in (0, -1))
    processes = {"mpiexec": launcher, "agent": agents[0], "old_engine": old}
    sizes = {f"{name}_kib": status_of(pid, "RssAnon") for name, pid in processes.items()}
    sizes |= {"new_engine_kib": status_of(new, "RssAnon"), "shared_kib": shared_kib(old)}
    ranks = ranks_under(launcher)
    sizes["rank_kib"] = statistics.median_low(status_of(rank, "RssAnon") for rank in ranks)
    sizes["agents"] = len(agents)
    sizes["descriptors"] = sum(len(descriptors_of(pid)) for pid in processes.values())
    sizes["threads"] = sum(status_of(pid, "Threads") for pid in processes.values())
    sizes["mappings"] = Path(f"/proc/{old}/maps").read_text().count("\n")
    for name in "saves", "run":
        files = bytes_under(folder / name)
        sizes |= {f"{name}_files": len(files), f"{name}_kib": sum(files) // 1024}
    return sizes | {"events_kib": (folder / "events").stat().st_size // 1024}
