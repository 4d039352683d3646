"""Clocks that stand still."""

import pytest


@pytest.mark.unsanitized
def test_abandoned_write_does_not_land_after_a_pause_of_the_clock(case, mpi, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", str(mpi.program("preload/libstill_clock.so")))
    case("abandoned_write_does_not_land_after_a_pause_of_the_clock", fault="cut")
