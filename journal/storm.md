# The storm

**Target.** 16,384 ranks on 128 machines keep 90% of their rate while a machine is lost every minute. `bench/storm/storm.py` runs it.

## Questions for real machines

Each was written down before its cluster was started.

1. **What do a save and a mend cost on a machine with 128 ranks, two cores and a real network?** One host cannot say. Its stand-ins share cores, so the time that a waiting group leaves goes to the others,
   and loopback carries a save almost for nothing. A group spans 16 machines, and the groups of those 16 (a pod) use no other. So one pod and two spare machines will do: 18 machines of two cores.
2. **How much of that was fresh pages, and do groups gain by saving at different moments?** The same 18 machines, since only these virtual machines make pages so dear, and have idle time for a save to fill.
3. **Do the other seven pods keep their rate, and does the whole storm meet its targets?** News, ballots, registrars, second copies and the job-wide windows span all machines, so one pod cannot tell.
   One host holds a sixteenth of the ranks, and gave the right answer there. This takes the storm's own size: 138 machines of two cores, for a storm and a calm run.
4. **Does compression win back what saves cost?** That cost is in the tunnels, and loopback has none. One pod will do: 18 machines, with no saves, plain ones and compressed ones in turn.
5. **What is the storm's goodput with compressed saves?** The pod's short runs were all first saves, and one pod does not load the machines' shared hosts as eight do. So 138 machines again,
   with a calm run of only two members for each group, since the answer is known and the calm rate was level.
