# A directory in place of a constant job

**Problem.** A job's machines and ranks were fixed at its start, and its news, abort and end belonged to the whole job. Respawning, `MPI_Comm_spawn`, ensembles and
joining all needed that to change. A review found the cause in one struct, passed everywhere by `const&`, and in `Rank` meaning four things. `docs/worlds.md` has the result.
None of the alternatives below was built; the numbers for them are arithmetic.

## Choices

**`Rank` stays the name of a process id.** It is in about 800 lines and on the wire, and that was nearly always its meaning. The two other meanings got strong types,
`WorldRank` and `SlotId`. `Rank` and `MachineId` are still plain integers, since they index tables and bit sets everywhere.

**Tables.** The first chunk has the starting size, so a job that never grows pays one compare and wastes nothing. Later chunks double. Reserving addresses with `mmap` would save
the compare, but fails under `ulimit -v`, and the simulator holds a thousand directories at once.

**Ids of contexts and messages.** 63 bits must hold a maker and a count, and one agreement uses up as many contexts as it has members. With 31 bits for the maker, a world of
65,536 would run out after 65,536 agreements. So the first 524,287 ranks keep 43 bits, as before, and 2<sup>27</sup> later ones get 35. Running out of contexts aborts with a message. Message ids wrap around.

**The existing Paxos decides worlds.** A second instance would need its own proof against the changing membership. Voters add their wishes in the first phase, just as they
strike out machines, so rival askers share a view where they would otherwise take turns.

**Who checks that a slot is free?** Every machine must apply an amendment alike, but machines hear of a rank's death at different times. So only the asker checks, in each view, and
the amendment is applied on facts that all have. For the same reason a wish is refused only when a view ends: until then it may be inside a ballot.

**The verdict is agreed too.** If each machine judged by itself, one that missed a dying machine's last report would differ from one that heard it. An ensemble must mark a member done once. It costs a second view for each world.

**A later world's progress is news,** with the whole merged progress in each item. The first world's rides on heartbeats, which have room for one world. Datagrams among a world's own machines would
be cheaper, but stop at a cut between one pair, and nobody would be left to judge a world whose machines had all died. Each report is whole because news can arrive with gaps.

**News is dropped by family, not by world.** A respawned world's failures still matter to its parent after it has ended.

## What went wrong

- **An amendment that a link brings must be a view, and must not come from the dead.** The quorum "all who have not crashed" is safe only because no survivor knows or can learn another decision.
  A link that brought just the world would break the first, and one from a crashed machine the second. So a link is ignored from a refused amendment on. Found by reading; `worlds_test.cpp` has it.
- **A removed machine passed on a view with its own count of amendments.** It accepts any view that removes it, gap or not, and then floods it. A second lagging machine skipped a world, and gave its ranks
  to another. One seed in 6,000 showed it. The chaos test of the agreement shows it in 0.2 s, now that it has wishes.
- **Holding back a machine's end made a rare disagreement common.** A machine that was cut off while it asked for a world heard every other end, and exited with 0. The majority counted it as lost. Now a side that abandons a world fails.
- **Equal digests no longer mean logs of equal length,** once news is forgotten. Heartbeats now carry the length.
- **A view with no expulsion made the next proposer rest for a second.** A stream of worlds would have put off every expulsion, so a view with changes earns no rest.
- **A first world whose ranks had all been killed waited for the later ones.** Its fatal loss now ends the job.

With links not carrying amendments, 12 of 100 seeds of `simulator worlds` lose a message.

Seed 930000414 of `worlds` failed the check that news spreads, over a rank of the first world. Its machine had cut the others off while they were paused, so they waited for its final records
until they expelled it. We took that for the design, but [the check was right](simulator.md#three-seeds-in-which-a-machines-word-was-ignored).

A decision can still vanish with every machine that knew of it, and its ranks' numbers are then given out again. No survivor has heard of the first use, but a file of events might hold both.

## What starting a world still needs

Engines now [start worlds](new-ranks-in-engines.md) for respawn and spawn.

An ensemble [starts one for each attempt](attempts-as-worlds.md). Patience with a silent machine is still shared by all worlds, as link generations are.

## Adding a machine

That came later: see [joining](joining.md).

## What still grows

[A later entry](age.md) has the present figures.

- The first world's family is never forgotten, so its news and Ends grow with each death and revocation, as before.
- Each new link replays every amendment, of about 100 bytes each. It could skip those that the peer's heartbeats show it to have.
- A retired `LocalRank` keeps 1,216 bytes, since a turn or a chore may still point to it. `Crew::last_turn` could show when none does.
- A rank's own tables (`ByRank`, its fates and mailboxes) are indexed by `Rank`, so they are as long as the job's history.
