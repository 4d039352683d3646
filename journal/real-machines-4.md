# The fourth round on real machines

[The storm](storm.md) has its own file. Each question here was written down before its cluster was started.

## Questions

1. **What share of the bare program's rate does the ensemble reach where packets are dear?** On loopback it is 78 to 85%, but there a round trip takes 60 µs, and on these machines over 1 ms.
   The target names two layouts: 16 machines of one core with 4 ranks each, and then four of eight cores with 128 each.
2. **Does the storm hold with the full data,** which is windows of 256 MiB with 64 MiB of each saved? Loopback carries such saves almost for nothing. One pod with four ranks to a machine will do: the 16 machines of question 1, and two spare ones.
   They also try out the script for questions 3 and 4.
3. **Do 4,096 ranks with windows of 256 MiB on 1,000 machines still come through three power losses?** That is 1 TiB of windows, and paths that take seconds to open. One host has neither.
4. **Do 65,536 ranks give the fault-free answer through three deaths?** One host has process ids for half as many. The same 1,000 machines.
5. **Question 1 again, for the dense layout.** The first try ran one bare process on each machine, which uses one of its eight cores, and so is no bound. Four machines again, with eight processes of 16 tiles, and with four of 32.
6. **Questions 3 and 4, on 500 machines.** We asked for 1,000 and were refused, since no more than 500 were to be had. Both jobs fit on 500 of one core, with twice the ranks on each.
   That tests the ranks, the windows and the slow new paths. It does not test the brief's 1,000 machines.
