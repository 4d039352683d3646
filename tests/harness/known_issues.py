"""For the test of a known issue, where a line in cases/open cannot name it."""

import pytest


class Broken(AssertionError):
    """The test ran, and the system was wrong."""


# Only `require` may fail, so a test whose staging has broken still fails the suite.
KNOWN_ISSUE = pytest.mark.xfail(reason="a known issue", raises=Broken, strict=True)


def require(holds, story):
    if not holds:
        raise Broken(story)
