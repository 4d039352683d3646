"""When a run's machines were cut off or lost, for the one rule that the ranks cannot witness."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path

from audit.history import SKEW

FILE = "outages.json"
RETURN = 5_000_000  # microseconds in which a healed cut must be noticed


@dataclass
class Outages:
    """Times are microseconds since 1970, as in the diaries."""

    expel_after: int = 0
    cuts: list = field(default_factory=list)  # (ranks without a majority, began, healed)
    losses: list = field(default_factory=list)  # (ranks whose machine is gone for good, since)

    def may_give_up(self, rank, peer, at):
        """Whether `rank` had no majority just then, and the peer's expulsion was due."""
        alone = any(
            rank in ranks and began <= at <= healed + RETURN for ranks, began, healed in self.cuts
        )
        return alone and any(
            peer in ranks and at >= since + self.expel_after - SKEW for ranks, since in self.losses
        )

    def write(self, folder):
        (Path(folder) / FILE).write_text(json.dumps(asdict(self)))

    @classmethod
    def read(cls, folder):
        path = Path(folder) / FILE
        return cls(**json.loads(path.read_text())) if path.exists() else cls()
