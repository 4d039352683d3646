# Trials of checkpoints in a job that changes

These trials cover [saves in the background, joins and drains](../checkpoints-in-a-changing-job.md). They ran on stand-in machines, on six cores of a heavily loaded host.

## Found and fixed

**Losing a rack during the last writes failed a job whose saves were all on disk.** The job counted lost machines, and failed at three. With three neighbours of twelve, three runs of three gave status 1, and said falsely that a save could not be written. The same runs passed at `f1d6270`.

A list's holders never lie in one quarter of the hosts, nor in one failure domain while there is another. So such a loss leaves a machine that knows of each save, and the job now asks `Layout::may_have_listed_alone`.
A wider loss still gives status 1, since no survivor can tell whether a save went with it. The message now says that the folder *may* lack one.

## Judged and left

- **A save that vanishes before the last writes, with all its ranks, copies and lists.** Only a record on a majority of the machines could reveal it, which every save would pay for. Failing every job that has had a wide loss would fail those that recovered. A program that restores the name sees the older step. The manual now states the limit.
- **The oldest machine becomes the registrar of every name.** Three groups of 16 ranks on 12 machines made 1,026 small saves to memory, under as many names. A thirteenth engine used 0.9 and 1.0 s of processor time with its fair share of the names, and 2.5 and 2.2 s with all of them.
  That is 1.4 ms more for a save, or by arithmetic 7% of a core if 1,024 groups save every 20 s. The greater cost is that a silence of that machine or of a successor holds up every name, and not three in 128. Spreading the names needs a handover between living registrars, which was not built.

## What held

| Trial | Count |
|---|---|
| `tests/disk/test_turnover.py` with `TIDELOCK_TEST_TURNS=10`: machines are killed, silenced, paused, drained, and killed or taken back while draining | 12 jobs, from seeds 1 to 6, half of them with a folder that a later job restored |
| The same program, losing three neighbours of 15 at once, five times over | 2 jobs |
| The same, draining four of eight at once, five times over | 2 jobs |
| The same on two machines, replaced five times | 2 jobs |
| After `MPIX_Win_icheckpoint` and before its wait: puts under locks and fences, agreements, a save of the name from another window, a sync, a drop, a freed request, and `MPI_Finalize` | On 1, 2 and 4 machines |
| A folder from `f1d6270` is restored and saved into, and then restored by `f1d6270` again. `sample-1` is unchanged, and opens | Once each |

Every cell of every restore was checked. Named domains were tried only by the existing tests and the new unit test.
One further job hung because its program was rebuilt while it ran, so that a new rank made one more agreement than the others.

## Changed tests

| Test | Judgement |
|---|---|
| `data_path_test`, a thread that serves ranks | As strict. The order now comes by a link, and the assertions on who may run the slice are the same |
| `fault_during_saves_leaves_one_whole_checkpoint` | Rightly changed. The first save is its premise, and `EachStep` strikes first saves |
| `test_interruptions.py`, an unwritten save lost with every list | Stricter. It was expected to fail, and now demands the status and the step |
| `checkpoint_test.cpp` and its model, `checkpoint.f90`, `resume.py` | They only gained cases |
