# Restoring arrays that have gaps

**The problem.** A tester restored 8 million `{double; int}` in 4 s, and the same bytes in one block in a thirtieth of that. `process_vm_writev` pins pages anew for each block. A read can take the gaps along, but a write cannot.

| Option | Verdict |
|---|---|
| Read the whole stretch, fill in the blocks, and write it back | Not tried. It would undo what another thread stores into the gaps meanwhile, such as another component of each cell |
| Restore into a packed buffer of the rank's, which then unpacks it | Not tried. The rank needs twice its state, when memory is tightest |
| A new exchange in which the rank unpacks each piece with its datatype | Not tried. It needs its own answer to a rank that stops or dies midway |
| **The delegation that windows use** | It has that answer already, and the rank waits in its call anyway |

A delegation takes 240 runs, and a piece of 64 KiB has thousands if each struct has two. So the engine sorts a piece by field. Each field of all its structs is then one strided run.

## Figures

The best of five restores of 96 MB from the rank's own machine, with two ranks on four shared cores:

| Shape | By system calls | By the rank |
|---|--:|--:|
| One block | 0.03 s | |
| A gap after each element | 4.0 s | 0.083 s |
| Two runs in each element | 6.8 s | 0.078 s |

The first column had other tests running beside it. The tester's strided restore from another machine went from 20 s to 0.5 s.

**A wrong guess.** The first run of the test showed no gain at all. An earlier case in the same program had blocked `SIGSEGV`, and a rank that has once declined a delegation is never asked again. That run is the first column.

**Not done.** A save still reads by system calls, in the order of the packed bytes. It takes gaps of up to 2 KiB along, but fields that are listed against the order of their addresses cost a piece each.
