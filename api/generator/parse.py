"""Reads the description, in the notation that api/README.md explains."""

import re
from collections.abc import Iterator
from pathlib import Path

from .model import HANDLES, Chapter, Constant, Description, Parameter, Routine, full_name

PARAMETER = re.compile(r"(optional )?(?:(out|inout) )?(\w+)(?: (\w+))?(?:\[(.*)\])?")


def parse_marks(text: str) -> dict[str, str]:
    return {name: value for name, _, value in (mark.partition("=") for mark in text.split())}


def statements(path: Path) -> Iterator[tuple[str, str, dict[str, str]]]:
    """Yields the head, body and marks of each statement, with parameter groups expanded."""
    text = re.sub(r"\n +", " ", re.sub(r"#.*", "", path.read_text()))
    groups: dict[str, str] = {}
    section: dict[str, str] = {}
    for line in filter(None, text.splitlines()):
        if line.startswith("@"):
            section = parse_marks(line[1:])
            continue
        head, body = re.split("[:=]", line, maxsplit=1)
        body = re.sub(r"\$\w+", lambda group: groups[group[0]], body).strip()
        if head.startswith("$"):
            groups[head.strip()] = body
        else:
            body, _, marks = body.partition(";")
            yield head, body, section | parse_marks(marks)


def read_constants(path: Path) -> Iterator[Constant]:
    for kind, body, marks in statements(path):
        value = 0
        for name, stated in parse_marks(body).items():
            value = int(stated, 0) if stated else value + 1
            yield Constant(full_name(name), kind, value, marks)


def parse_parameter(text: str) -> Parameter:
    match = PARAMETER.fullmatch(text.strip())
    if not match:
        raise ValueError(f"cannot read the parameter '{text.strip()}'")
    optional, direction, kind, name, length = match.groups()
    name = name or kind.removeprefix("T_").lower()
    return Parameter(name, kind, direction or "in", length, bool(optional))


def read_routines(path: Path) -> Iterator[Routine]:
    request = Parameter("request", "Request", "out")
    for names, body, marks in statements(path):
        parameters = tuple(parse_parameter(text) for text in body.split(",") if text)
        for name in names.split():
            yield Routine(full_name(name), parameters, marks)
            if "collective" in marks:
                yield Routine(f"MPI_I{name.lower()}", (*parameters, request), marks)
                info = Parameter("info", "Info")
                yield Routine(f"MPI_{name}_init", (*parameters, info, request), marks)


def handle_conversions() -> Iterator[Routine]:
    for handle in HANDLES:
        prefix = "MPI_Type" if handle == "Datatype" else f"MPI_{handle}"
        for suffixes, source, result in ("toint c2f", handle, "int"), (
            "fromint f2c",
            "int",
            handle,
        ):
            marks = {"returns": result, "cast": "", "c_only": ""}
            for suffix in suffixes.split():
                yield Routine(f"{prefix}_{suffix}", (Parameter("handle", source),), marks)


def read_chapter(path: Path) -> Chapter:
    routines = list(read_routines(path))
    if path.stem == "interoperability":
        routines += handle_conversions()
    return Chapter(path.stem, path.read_text().splitlines()[0].removeprefix("# "), routines)


def read_description(folder: Path) -> Description:
    return Description(
        list(read_constants(folder / "constants.api")),
        list(read_routines(folder / "callbacks.api")),
        [read_chapter(path) for path in sorted(folder.glob("routines/*.api"))],
    )
