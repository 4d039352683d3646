# Long transfers between MPI calls

**The problem.** A long message is streamed under 1 MiB of credit, and only a call of each library moved it on. A model that sent 64 MiB and tested every 50 ms needed 2.7 s, where MPICH needs 0.07 s.
I had expected that to be the sender's problem. A computing *receiver* was six times worse, since a test takes only what its inbox holds, 256 KiB at most.

| Option | Verdict |
|---|---|
| A test goes on while bytes keep coming | That is what MPICH does in effect. The transfer then is not hidden, and a test can take seconds |
| More credit | It moves the limit, and the engines' memory must hold it |
| The engine reads and writes the ranks' buffers | It is a new route beside the stream, which derived types still need. It needs a fence against a buffer that a failed call has given back, and `process_vm_readv`. And it cannot match a receive, or take a collective's next step |
| **A thread of the rank runs the library between calls** | Chosen. No new route, no change on the wire, and it covers all of those. It dies and stops with its rank, so no other process ever holds a dead or paused rank's buffer |

Only the last was built. [Delegation](delegation.md) refused a thread because it stops with its process, and a window must be served then too. A message may wait for a paused rank.

## Why it is safe

To the library, the deputy is an `MPI_Iprobe` between two calls. It is then restricted, so that the program cannot tell.

| Hazard | Answer |
|---|---|
| A call and the deputy run at once | Calls are counted under the library's lock, from the one that begins a long transfer. Otherwise a call pays for one thread-local counter |
| A failure is heard outside a call | It stops at the first record or frame that is not a transfer's. Transfers fail in calls, as before, and what it took came before the news |
| Saves, files, agreements or spares move on another thread | It passes their tasks over, and the next call makes up for that |
| The program's code runs on it | A reduction with the program's operator stays in calls. It makes no delegated copies, and blocks signals |
| A sum gets other bits | It takes the floating-point environment of the call that began the transfer |
| The program unwinds after an error, and frees a pending buffer | That is its mistake, but used to be harmless until its next call. So any error sends the deputy away |
| Python frees buffers by itself, as at its end | It gets no deputy |
| An acceptance or credit goes as an early copy, which the deputy does not read | Those two now call the engine too. They would have waited for its tick |

**Waking.** A call does not wake the deputy, which looks once a millisecond. So `MPI_Isend` and then `MPI_Wait` pay for no switch.

## What it gains

`bench/overlap`, in milliseconds until all ranks are done, with a test every 50 ms. MPICH 5 used libfabric's TCP. With UCX it did not finish within 100 s.
Loopback had 64 MiB, two machines and four cores of a busy host, in one run each. The real machines were four virtual ones with four cores and four ranks each, 16 MiB, and round trips of 2 to 4 ms. There the deputy and MPICH have the range of three alternating runs.

| Who computes | Loopback: before | Deputy | MPICH | Real: before | Deputy | MPICH |
|---|--:|--:|--:|--:|--:|--:|
| The sender | 2,724 | 50 | 69 | 827 | 150–402 | 254–305 |
| The receiver | 17,127 | 50 | 1,119 | 2,266 | 150–250 | 254–265 |
| Both | 17,126 | 50 | 768 | 2,318 | 151–200 | 305–355 |
| A broadcast's root | 2,935 | 50 | 118 | 480 | 151–255 | 411–511 |
| All its ranks | 17,123 | 50 | 922 | 2,410 | 202–254 | 806–905 |

A sender that sleeps between its tests, with a receiver that waits, took 2.0 to 2.1 s before, 51 to 103 ms now, and 81 to 173 ms with MPICH, in three alternating runs on loopback.

Fourteen rows of the benchmark, among them local puts and exchanges of 1 MiB on crowded cores, ran four times each on an idle host, in turn with the old code. No median fell by a tenth, but for local 8-byte messages. Those have two modes, of 1.1 and 2 million a second, and both builds drew both.

## What stands in the way

- **With no core to spare,** the copies take turns with the arithmetic. The rows above then took 100 to 103 ms with one end computing, and 151 to 203 with both, at 43 to 75% of the arithmetic's speed (four runs, idle host). MPICH stops computing and copies, so its sender alone is done sooner. Short scheduler slices for the deputy gained nothing in three runs.
- Any other input stops the deputy until the next call, since the inbox is one queue.
- A collective whose present step has only messages of up to 64 KiB waits for a call.

**A bug on the way.** `MPI_Init_thread` is the one call that is not counted. The first version began counting there, so threads had no lock until the first long transfer. The test with threads found it.
