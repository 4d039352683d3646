"""Finds the tests that a change touched."""

import re
import subprocess
from pathlib import PurePath

from harness.cases import TESTS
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


def _folders_that_use(folder):
    """It, and those that include, import or run any of its files."""
    mention = re.compile(rf'"(tests/)?{folder}/|^from {folder}\b', re.MULTILINE)
    sources = (path for path in TESTS.glob("*/**/*") if path.suffix in (".py", ".cpp", ".hpp"))
    users = (path for path in sources if mention.search(path.read_text()))
    return {folder, *(path.relative_to(TESTS).parts[0] for path in users)}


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
            touched.update(f"tests/{folder}/" for folder in _folders_that_use(path.parts[1]))
    return tuple(touched)
