# Shared memory that passed from one rank to another got wrong flags

**Found by** a tester (a model). The third row came from asking what its fix would lay open.

| How it showed | Cause | Fix | `reports/handed_tile` |
|---|---|---|---|
| One rank detached a shared tile, and another then attached it. All later reports of both had `MPIX_RANGE_DIRECT` in place of 0 | The engine had not yet read of the detachment | `MPI_Win_detach` waits for the engine if the attachment did | `handover` |
| The same, after a rank had mapped another tile at the same address | A new region was first looked up in the survey before | A region is looked up only in a survey that began after it | `remap` |
| A reported tile was lent to a neighbour, which put the same value there and gave it back. The range had flags 0, so a rollback would undo a saved put | Nothing followed the tile while it was detached. The first fault often hid this one | Shared memory that is detached under an open report counts as exposed until the reports are retired | `redone` |

The first two erred on the safe side, but the manual's repair then rolls nothing back. Each form failed in 3 runs of 3 before the fix.

**A regression of the first fix,** which a tester (a model) found. If the tile was lent while its writer still lived, no report was open yet, and the range later had flags 0. The false alias had hidden that.
Detaching shared memory now marks each unflushed batch that has a write in it. A flush drops the mark with the batch (`flushed`), and otherwise the report is refused (`early`), even if the tile never comes back.
Remembering the tile while any write is unconfirmed was not built: a `Confirm` comes late, so plain handovers would pass for aliases again.

**Marking when the tile came back was tried first,** and a tester (a model) broke it. By then the report may have been made. The tile could return while the digest was being taken (`digested`), or after the repairer had read flags 0 (`counted`), and the rollback undid the saved put.
It also refused a report with writes on both sides of a new tile (`between`), since it went by the batch's interval. Only a batch that has left the log is still judged so. Each of the three failed in 3 runs of 3.

**Open.** While a report is open, the engine keeps about 190 bytes for each distinct shared tile that is detached within the reports' interval (`reports/detached_tiles`). It must remember where each tile lay, to see who attaches it next.

**Cost.** Detaching shared memory takes an exchange with the engine, but no survey. Before Linux 6.11 so does detaching any memory that is not from the library. In three runs of 2,000 rounds, a detachment took 2 to 6 µs in place of under 1. With three threads it took about 100 µs, since it waits behind the surveys for the others' attachments.
Detaching shared memory also reads the window's log of unsaved writes once, which was not timed. Writes and flushes do nothing more.

## A tile in place of private memory

The next tester (a model) found what the last change had dropped: a shared tile that takes the address of a private region, which was detached under an unflushed put. A rollback then undid the neighbour's saved put, 3 of 3 times.
Such an attachment spoils the earlier writes at its addresses again. `reports/handed_tile-replaced` fails without that.

Private memory in place of private memory is still rolled back, as it always was. MPI forbids detaching memory that an open epoch is writing to.

## A tile in place of a reported one

A tester (a model) swapped the tiles only after the report was made. The new tile had a saved put of the same value, so the digest saw no change, and the rollback undid that put.
Shared memory that is attached over watched bytes now spoils their report, unless it is the only tile that is remembered there. While a digest is still being taken, any such attachment within the reports' interval does. That costs a look-up for each attachment under an open report.
`reports/handed_tile-swapped` fails without it, and `returned` shows that the same tile can come back.
The first form wanted the same bounds too. The next tester (a model) showed that it refused a tile that came back longer (`grown`), and accepted one from an earlier report in place of a later report's.

Two cases stay **open**. A tile that comes back longer, over a reported private page with the same value, is still rolled back (`reports/handed_tile-overgrown`). And with two reports open, a tile that returns to an address which another tile had before is refused for no need (`reports/handed_tile-again`).
