# A stop kills the step of a team that gave way (open)

**Found by** a tester (a model), in 4 runs of 4. Release 0.6.0 does the same.

A finished team gives its slots to one that waits, and its background step runs on. A stop or `--timeout` then ends the job after about 2 s, with the step unfinished and most of the grace left. The step of a team that has kept its slots does finish.

The cause has not been traced, and no fix has been tried. `teams/given_way_stop` is expected to fail.
