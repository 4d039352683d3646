"""The cases of C++ programs that are built on program.hpp."""

import re

from harness.launcher import ROOT

TESTS = ROOT / "tests"


def cases_of(program):
    """The names of the cases in "area/name"."""
    return re.findall(r"^CASE\((\w+)\)", (TESTS / f"{program}.cpp").read_text(), re.M)


def passed(result):
    """The ranks that finished their case and MPI_Finalize, in order."""
    return sorted(map(int, re.findall(r"^rank (\d+) passed$", result.stdout, re.M)))


def everyone(ranks, but=()):
    return [rank for rank in range(ranks) if rank not in but]
