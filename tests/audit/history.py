"""All the diaries of one run, indexed for the rules."""

import bisect
from collections import defaultdict

from audit.record import AGREED, CENSUS_ROUNDS, LOCK_LOST, split_stamp


class Roster:
    def __init__(self, diaries):
        self.diaries = diaries
        assert diaries, "there are no records"
        self.ranks = next(iter(diaries.values())).ranks
        self.complete = len(diaries) == self.ranks

    def survived(self, rank):
        return rank in self.diaries and self.diaries[rank].ending == AGREED

    def share_a_machine(self, one, other):
        known = one in self.diaries and other in self.diaries
        return known and self.diaries[one].machine == self.diaries[other].machine


class History(Roster):
    def __init__(self, diaries):
        super().__init__(diaries)
        self.bursts = [burst for diary in diaries.values() for burst in diary.entries]
        self.censuses = [burst for burst in self.bursts if burst.snapshot]
        self.by_pair = defaultdict(list)  # (place, origin): in the order of issue
        self.by_place = defaultdict(list)
        for burst in self.bursts:
            self.by_pair[burst.place, burst.origin].append(burst)
            self.by_place[burst.place].append(burst)
        self._by_round = {
            key: sorted(bursts, key=lambda burst: burst.first_round)
            for key, bursts in self.by_pair.items()
        }

    def lost_its_lock(self, place, stamp):
        """Whether the round with this stamp must be in a report if any of it was applied."""
        _, round_ = split_stamp(stamp)
        # MPIX_Win_repaired can save a repair before its unlock fails.
        return self.fate(place, stamp) == LOCK_LOST and round_ < CENSUS_ROUNDS

    def fate(self, place, stamp):
        """How the round with this stamp ended: 0, an error, NOTHING, "lost" or "never sent"."""
        origin, round_ = split_stamp(stamp)
        if origin not in self.diaries:
            return "lost" if 0 <= origin < self.ranks else "never sent"
        burst = self.burst_of(place, stamp)
        if not burst:
            return "never sent"
        return 0 if round_ <= burst.saved else burst.result

    def burst_of(self, place, stamp):
        origin, round_ = split_stamp(stamp)
        bursts = self._by_round.get((place, origin), [])
        at = bisect.bisect_right(bursts, round_, key=lambda burst: burst.first_round) - 1
        return bursts[at] if at >= 0 and round_ <= bursts[at].attempted else None
