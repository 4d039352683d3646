# A host that answers heartbeats but cannot carry epochs

**Found by** a tester of grey failures (a model): with a round trip of 0.9 s at one host, healthy ranks still waited after 740 s. A reader (a model) suspected that a lossy host gets its healthy peer expelled.

## Five causes

`cases/network/sick_host` and the simulator's `late-path`, `lossy-path` and `thin-path` showed five.

| Cause | How we knew | Fix |
|---|---|---|
| Late answers counted as progress, though they earn no lease. So did any 4 KiB, including the same bytes again on each new connection | 89 of 100 seeds of `late-path` left a call blocked. Four real runs of four hung | `StuckClock` runs until an answer comes in time |
| One lucky answer ended a wait, or withdrew a complaint | With 60% loss and `--expel-after 30`, an ensemble on six hosts was unfinished at 75 s, with no event | After a wait longer than the lease, three more answers in a row are needed. The same run then took 31 s, twice |
| One lucky trial cleared the lossy host, and the tie went against the later host | With 60 to 70% loss, the healthy host was expelled in 4 of 8 runs | Trials are graded by their longest run, and each has 0.85 s. Voters spare the better end, since the sick host may propose before it has heard |
| A late proposer began a new ballot every second. None finished, and each made the next proposer wait anew | 26 of 300 seeds of `late-path`, once the first cause was gone. Those that I traced had the first machine sick | A proposer waits 1, 4 and then 9 times as long for its own ballots |
| Each return from a silence restarted the times of a stuck pair, so a machine that flaps was never expelled | By reading; a unit test shows it | A silence postpones each of them by `--expel-after` at most, or 10 s |

## Telling sickness from work

The released contract says that work is no fault, and a thin link with a large put also has no answer for a minute.

| Option | Why not, or why |
|---|---|
| Pass over a waiter that has no lease | Helps only waiters. A holder, a message or a barrier still hangs |
| One clock for dials and complaints | A link behind its own deep queue would be dialled again, start its transfer anew, and never finish. So the old clock still decides on dials and promises |
| Ask the kernel for TCP's round trip | It cannot tell a late path from a queue that our own data fills. Its average also needs 14 samples to follow a jump to 0.9 s. Not built |
| Allow 8 s plus the backlog at some least rate | A late host with 2 MiB under way would get over a minute. Not built |
| **Bytes excuse the wait while they move, but count little once late answers get past them** | A probe behind a queue gets no answer until that drains. On a late path, answers keep coming |

A crowded machine's answers can be late from load alone, so those are excused, but for 20 s at most: probes alone can make a sick machine look crowded.
`crowd --machines 1000 --pause 2 --seconds 15` has the same fingerprint before and after.

## Results

Four hosts as network namespaces, `--expel-after 5`, one run each unless stated, with 15 jobs at once on three cores. The time is from the fault until the healthy hosts had exited.

| Fault | Seconds | Before |
|---|---|---|
| Round trip of 0.86 or 1 s | 11; 13 if it is the first host | Hung |
| 1 s, and it sends 100 messages a second | 16 | Hung |
| 1 s, with 1 MiB under way; 2.8 s | 20; 24 | Hung; not run |
| 60 to 65% loss each way, 14 runs | 10 to 19 | 15 to over 65, or the wrong host |
| 50% loss | 29 | Not run |
| 30% loss, with puts of 1 MiB | 27 | Over 65 |
| 40% loss | Not expelled in 45 s. The healthy ranks had done their epochs in 3.3 s | The same |
| 16 kbit/s from a queue of 2 s | 10 | 11 |

## A host that is only busy

At first, bytes excused only the link that carried them. In `cases/network/busy_host`, three hosts write to a fourth through 2 Mbit/s with a queue of 3 s, and a fifth makes short epochs there.
That one's link carries nothing and its answers are late, so the healthy target was expelled, and its window lost. Queues of 1 and 1.5 s did no harm in single runs.

Now a machine adds up the bytes of its links whose waits have outlasted a lease. While those pass 64 KiB/s, its frames say so, and late answers on any of its links are excused.
Counting all its bytes would let a busy target excuse a sick peer for ever. Using the mark of a crowded machine would bring in relays, and its excuse ends after 20 s. Neither was built.
[The check](../checks/locks.md) has the counts.

## What is left

- A host that loses 40% of its packets does carry epochs, a few each second, and whoever waits for its ranks goes at their pace. Naming it as slow is another job.
- A link thinner than 4 KiB/s now counts as stuck. The old limit was 0.5 KiB/s.
- The rules about bytes have since [been replaced](full_link.md).
- The time to expel a lossy host has a long tail: in 250 seeds on 12 machines the mean was 13.1 s and the most 46 s. The two longest of the first 25 had 50% loss and 90% loss. A test of the mean over 25 seeds therefore failed when a change to the model shifted them (15.16 s against 15). It now takes 100 seeds, with the same limit. Over 250 seeds, that change had moved the mean from 12.85 to 13.09 s.
