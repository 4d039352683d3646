# Failures by chance: files, messages and Python

A model read the cases of these folders, compared their times in five runs of the whole suite, and ran them with threads held up at random for up to 40 ms. No fault of the library's showed.

| Test | Seen | Cause | Change |
|---|---|---|---|
| `messages/shunned_late` | Failed 4 of 16, with threads held up on busy cores | The sender froze its machine 2 ms after its sends, and its engine had not always run by then | It first makes a synchronous send to a second rank of the receiver's machine. It then held 30 of 30 |
| `files/frozen_sharer` | Took 31 s and not 4 in 2 of 5 runs of the suite, and then tested nothing | A rank froze its machine just after a barrier, whose last message its engine still had. The others waited there until it was expelled | It freezes once they have said that they are past the barrier |
| `files/frozen_arbiter` | By reading | The cut could come while the holder was still in the barrier, and never heals | It comes once the holder has left that |
| `files/readers_behind_claim` | By reading | One rank had to see another's lock during a read of 256 MiB, and would look for ever if it missed that | The reader stops itself in its system call. Its 7 s for 21 reads stay. A looser bound was undone, since only runs at idle priority on busy cores had needed it |
| `python/python_extension` | By reading | It had 1.5 s of wall time | With `busy` the main thread now never gives up the GIL, so a call that needs it hangs. The 1.5 s were dropped and then restored: the slowest of 30 runs took 0.021 s |
| `slurm/component_limit`, `srun_wrapper_cancelled` | By a tester's reading | Each is expected to fail, and would hold if Slurm took 5 s to end its step | They give it 15 s |

Two tests have two lengths, and need no change.
`files/cut_sharer` takes 31 s if an idle host misses the end of the one that was cut off, but its verdict is given before that.
`test_early_copies.py::test_between_hosts` once took 8.7 s, which fits the 8 s for which a rank sends no copies after it has lost several.
