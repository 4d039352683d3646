"""The times that a run is held to. The constants are in microseconds, like the records."""

from dataclasses import dataclass

SECOND = 10**6
HARMLESS = 2 * SECOND  # of absence, which must go unnoticed
BOUND = 5 * SECOND  # in which a fault, or its end, must be known everywhere
TIME_TO_RETURN = SECOND  # a machine that is struck again sooner has had one long silence
SKEW = 250_000  # by which hosts' clocks may differ


@dataclass(frozen=True)
class Limits:
    longest: float = 5.0  # seconds that a call may wait
    expel_after: float = 30  # as given to mpiexec
    gentle: bool = False  # no fault lasted over 2 s
    slack: float = 0  # seconds by which a fault may have come later than it is listed
    one_clock: bool = False  # all the records were made on one host
