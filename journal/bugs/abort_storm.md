# An abort during a cut raised a storm of datagrams

**Found by** the simulator: in `--fatal-errors --seed 2886123679`, one of 1,000 machines sent over 1,000 datagrams in a tick.

A machine that stayed after the abort reminded all that had not answered, eight times a second. Since `54384cfb` it reminds 64 at a time, in turn from its own number on. A round of 1,000 machines now takes 2 s.

The test is `test_an_abort_of_1000_machines_during_a_cut_raises_no_storm_of_datagrams`.
