# Before Linux 6.15, a model's late death under a script goes unseen

Found by a tester (a model), with a preloaded library that imitates such a kernel. It was open until [the library recorded its own end](../exit-records.md).

**How it showed.** The script was `./model | tee log`. The model was killed as it wrote its result, after `MPI_Finalize`. About half of 40 members were done with half a result.

**Cause.** The script reaps the model. An older kernel tells nobody else the status after that, and the engine takes an unknown status for 0. See [the earlier fix](member-done-after-late-death.md).

If the model is killed before `MPI_Finalize`, the script's 0 stands in for its status. That is charged to `--max-retries`, so one kill fails the member. The tester found this too, and no change was tried for it.

**Tried, and dropped.** In a prototype the library's destructor left a sign, and an unknown status without it counted as a death. The case then held. But a sound model that ends by `_exit` leaves no sign either, and 16 of 20 such members failed. That would strike plain use on most kernels.

**Test.** `ensemble/old_kernel_death` has both forms. It holds up the engine until the model has been reaped.
