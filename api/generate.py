"""Generates the C and Fortran bindings into a build folder: generate.py FOLDER."""

import sys
from collections.abc import Iterable, Mapping
from pathlib import Path
from string import Template

from generator import c_headers, c_wrappers, fortran_check, fortran_entries, fortran_modules
from generator.model import Description
from generator.parse import read_description

API = Path(__file__).parent


def write(path: Path, template: str, parts: Mapping[str, Iterable[str]]) -> None:
    """Fills in a template. An unchanged file keeps its date, so that nothing is rebuilt."""
    lists = {name: "\n".join(lines) for name, lines in parts.items()}
    text = Template((API / "templates" / f"{template}.in").read_text()).substitute(lists)
    if not path.exists() or path.read_text() != text:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)


def generate_c(description: Description, build: Path) -> None:
    for name, extension in ("mpi.h", False), ("mpi-ext.h", True):
        write(build / "include" / name, name, c_headers.header_parts(description, extension))
    binding = build / "generated/mpi/binding"
    write(binding / "api.hpp", "api.hpp", {"declarations": c_wrappers.declarations(description)})
    for chapter in description.chapters:
        parts = {"wrappers": c_wrappers.wrappers(chapter)}
        write(binding / f"{chapter.name}.cpp", "wrappers.cpp", parts)


def generate_fortran(description: Description, build: Path) -> None:
    parts = fortran_modules.module_parts(description)
    for fragment in "shared", "narrow_integers", "wide_integers":
        parts[fragment] = (API / f"templates/{fragment}.f.in").read_text().splitlines()
    parts["wide_integers"] += [
        *fortran_modules.sized_interfaces(description),
        "      end interface",
    ]
    for folder, integers in ("include", "narrow_integers"), ("include/wide", "wide_integers"):
        write(build / folder / "mpif.h", "mpif.h", {**parts, "integers": parts[integers]})
    write(build / "include/mpif-ext.h", "mpif-ext.h", parts)
    write(build / "generated/fortran/modules.f90", "modules.f90", parts)
    rows = {"rows": fortran_check.rows(description)}
    write(build / "generated/fortran/check/routines.inc", "routines.inc", rows)
    rows = {"rows": fortran_check.integer_rows(description)}
    write(build / "generated/fortran/check/integers.inc", "integers.inc", rows)
    for prefix in "", "p":
        entries = {"entries": fortran_entries.entries(description, prefix)}
        write(build / f"generated/fortran/{prefix}mpi_entries.cpp", "entries.cpp", entries)


if __name__ == "__main__":
    for generate in generate_c, generate_fortran:
        generate(read_description(API), Path(sys.argv[1]))
