# Where the manual promises less than it did

A reviewer (a model) compared the manual of `2e7aa8cb` with the brief and the earlier contracts, and found 27 weaker promises and 18 contradictions. The contradictions were matters of wording, and `ac6d6e9d` corrects those that lay in the repository.
This table says what became of the promises. A *known issue* is one in [the manual's list](../docs/known-issues.md).

| The earlier promise | Today |
|---|---|
| 1. A saved write is never lost | Restored for [other windows](bugs/told-through-another-window.md), and under an outer `/proc`. No runtime can protect [a shared holder's plain store](bugs/told-in-epoch.md) |
| 2. Five seconds after any fault | A program with only fatal handlers waits by choice, since an error could only end it. The rest are known issues |
| 3. Nobody waits for ever | It holds unless the operator sets `--hold-limit 0` |
| 4. No timeout for each dead holder | See the known issues on faults in a row |
| 5. A paused holder is refused and told | No runtime can refuse a plain store or a `write`, or tell anything to a rank behind a cut |
| 6. Exact ranges | No runtime can know whether a lost answer arrived, or see a plain store. For two ranks' windows over the same bytes it could, and nobody has tried |
| 7. A dead target is reported as lost | A minority cannot tell its peers' deaths from its own cut, so no runtime can |
| 8. A thousand machines for 18 hours | Not measured since. It needs real machines |
| 9. A pause of 2 s is no crash | Pauses with no time to answer between them are one long silence to any observer. So is an engine that gets no core |
| 10. Neither readers nor writers starve | [Restored](bugs/starving_threads.md) for epochs of under half of the hold limit. Longer ones are a known issue. MPI allows the wait across a barrier |
| 11. Nothing is in doubt if only a process died | Behind a cut, that death looks like its machine's, so no runtime can |
| 12. A job with a handler goes on, and status 0 means no abort | An abort that nobody can hear looks like a power loss. See the known issues on early deaths |
| 13. A job outlives the host that launched it | A job of one machine has no other host. Slurm ends a batch job with its script's node |
| 14. An expelled machine changes nothing elsewhere | No runtime can fence a plain `write`. Cut pairs are among the known issues |
| 15. The kernel kills the engine last | No process can raise a rank's score above 1000, or lower its own without privilege |
| 16. A slow machine is named within 10 s, and no other | Known issues |
| 17. A machine that cannot carry epochs hangs no job | See the known issues on lost packets |
| 18. A job that cannot finish its last save fails | See the known issues on checkpoints |
| 19. Copies lie in different domains | A drained machine is about to leave, so a copy there would protect nothing |
| 20. An attempt that got `SIGTERM` needs its check | The engine cannot see a signal that only the ranks got and caught. `--timeout` is the hard limit, and `tidelock stop` the gentle one |
| 21. An ensemble outlives any machine, and exits 0 when done | Restored for [a hanging folder](bugs/folder-hangs-on-one-host.md) and [a cut host](bugs/ensemble-end-beside-silence.md) |
| 22. Hosts join any running job | A job of one host opens no port, by choice. The growing history is a known issue |
| 23. The figures of speed | They wait for work on speed |
| 24. Memory at rest, the order of spares, and wake-ups | The manual states exceptions to each. Nobody has tried to tighten them |
| 25. PETSc and others run unchanged | They have not been tried again |
| 26. NUMA nodes stay, and dead machines' datagrams are refused | Only the wording was shortened, as far as I know. I did not check either |
| 27. Mismatched counts leave a communicator usable | Not restored. Very different counts are an error of the program that can hang, as in any MPI |
