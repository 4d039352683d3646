"""Checks that each folder of src/mpi includes only those below it: check_layers.py FILE..."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

# From the bottom up.
LAYERS = """binding port core memory comm datatype message creation collective topology rma
    recovery file checkpoint state queue entry""".split()


def complaints(path: Path) -> Iterator[str]:
    layer = path.parts[2]
    if layer not in LAYERS:
        yield f"{path}: give {layer} a place among the layers in {__file__}"
        return
    for used in re.findall(r'^#include "mpi/(\w+)/', path.read_text(), re.MULTILINE):
        if used not in LAYERS[: LAYERS.index(layer) + 1]:
            yield f"{path}: {layer} includes {used}, which is not below it"


if __name__ == "__main__":
    found = [line for name in sys.argv[1:] for line in complaints(Path(name))]
    sys.exit("\n".join(found) or None)
