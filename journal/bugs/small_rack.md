# Lost copies were never made again while the other rack lacked memory

**Found by** a tester (a model).

**How it showed.** One of a small rack's two hosts crashed. Checkpoints kept one copy, beside six hosts that were nearly empty.

**Cause.** A repair drew only among the fittest machines, and so asked the same full one every second.

**Fix.** The registrar passes over those that have had no memory, until nothing is left to do without them. It then tries them again, so the copy returns to the other domain once there is room. A save meanwhile keeps its last partner.
A tester (a model) then showed that each try filled the host for a moment, and failed other saves. So for ten minutes after running short, a machine takes a copy that need not move only if twice its size has been freed since, [by anybody](passing_shortage.md).

**Not chosen.** A first save does not fall back to its own domain. It has a caller, who gets `MPI_ERR_NO_MEM`, where a success would promise too much.

**Cost.** A copy may stay in its own domain for ten minutes, if the other has room for it but not for twice its size. A host that is nearly filled by the copies of a larger domain can still fail a save that changes much.

**Test.** `checkpoints/small_rack`, `small_rack_saves`, and `KeepsTwoCopiesInOneDomainOnlyWhileTheOtherHasNoMemory`.
