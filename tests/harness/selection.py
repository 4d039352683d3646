"""Finds the tests that a change touched."""

import subprocess
from pathlib import PurePath

from harness.launcher import ROOT


def changed_files(since):
    """What differs from the commit where this branch left `since`, committed or not."""
    commands = (
        ["diff", "--name-only", "--merge-base", since],
        ["ls-files", "--others", "--exclude-standard"],
    )
    return [
        line
        for words in commands
        for line in subprocess.check_output(["git", *words], cwd=ROOT, text=True).splitlines()
    ]


def touched_by(files):
    """The beginnings of the names of the tests that these files are part of."""
    touched = set()
    for path in map(PurePath, files):
        if path.parts[0] != "tests" or path.suffix == ".md":
            continue
        if path.match("test_*.py"):
            touched.add(f"{path}::")
        elif len(path.parts) == 2 or path.parts[1] == "harness":
            touched.add("tests/")
        else:
            touched.add(f"tests/{path.parts[1]}/")
    return tuple(touched)
