# Deciding a drop before the folder is touched

**Problem.** A drop changes the folder and the memory, and its caller or its registrar may fail in between. The two must still agree. The manual also says that a drop which the folder fails drops nothing.

| Option | Why not, or why |
|---|---|
| The folder first, and write the save again if the drop is abandoned | What was there. A synced save is off the disk meanwhile, and for good if the registrar is cut off |
| The memory first, with a tombstone until the folder follows | A full disk would then fail a drop that has taken effect |
| **Give the successors the decision, and then ask the folder** | Chosen |

The registrar first makes sure that it is still a member, as for a restore. Until then the caller's leaving ends the drop. It then replicates `dropping_`, and whoever holds that finishes the drop before any other call.
If the folder fails, the decision is withdrawn from the successors before the caller hears of it. The cataloguer also puts the old catalog back at once, since the failure may have come after the renaming.
