"""The library in a world other than the first, with no engine."""


def test_each_world_numbers_its_own_ranks_wherever_their_slots_are(mpi):
    run = mpi.spawn(mpi.program("worlds/stage"), mpi.program("worlds/member")).wait()
    assert sorted(run.stdout.splitlines()) == [
        "rank 0 of 2 heard 1 from 1",
        "rank 0 of 3 heard 2 from 2",
        "rank 1 of 2 heard 0 from 0",
        "rank 1 of 3 heard 0 from 0",
        "rank 2 of 3 heard 1 from 1",
    ]
