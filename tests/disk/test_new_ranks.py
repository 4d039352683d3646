"""Checkpoints in a job whose ranks and machines change."""

import pytest


@pytest.mark.parametrize("ranks", [2, 3])
def test_a_checkpoint_outlives_every_first_rank_and_reaches_the_disk(mpi, folder, ranks):
    options = ["--spare-machines", str(ranks)]
    settings = folder.settings(options=options, ranks=ranks, machines=2 * ranks)
    mpi.start("disk/heirs", **settings).wait()
    assert folder.steps() == {"state": ranks}
