"""The layouts, faults, locks and windows that the contract's tests are repeated over."""

import pytest

each = pytest.mark.parametrize

LAYOUTS = ["together", "holder_with_target", "next_with_target", "apart"]
PRIVATE_WINDOWS = ["allocate", "malloc", "alloc_mem", "dynamic"]
LOCKS = ["exclusive", "shared", "nocheck", "all", "all_nocheck"]
QUICK_EXPULSION = ["--expel-after", 5]

# A fault that takes a whole machine needs the victim to be alone on it.
KILLS = [(layout, "kill") for layout in LAYOUTS]
DEATHS = [*KILLS, ("apart", "crash")]
PAUSES = [(layout, "pause") for layout in LAYOUTS]
SILENCES = [("apart", "freeze"), ("apart", "isolate")]
ABSENCES = PAUSES + SILENCES
