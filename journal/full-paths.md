# Telling a full path from a sick one

Both make answers late. A full path keeps moving new bulk bytes, and a sick one does not. [The manual](../docs/internals/links.md#full-paths) has the rule, and [the bug](bugs/full_link.md) the results. No lease or promise depends on it: it only decides when to complain, dial and suspect.

| Option | Why not, or why |
|---|---|
| Pace the senders, so that no queue builds | A reviewer (a model) tried it, and 4 of 4 runs failed |
| Let TCP's timeout grow past 1 s | 3 of 4 failed |
| Excuse every link of a full machine for as long as it is full | A cut pair would hold its calls for as long as the others kept working |
| Count the bytes of every new connection, now that they resume | A path that breaks each connection within one frame would be full for ever. So would a very lossy host with many links |
| Take any unsent byte for a backed-up connection | A thousand machines' probes to one late host pass 4 KiB/s |
| Take any heartbeat whose echo has advanced for life | It helps only neighbours, and changes the bound where no path is full |
| **Gossip whose paths are full, and be patient only with those** | Nothing changes for the rest |

## Wrong guesses

- The first form had resumption, the lower rate and the advancing echo, with the word of a full path in frames. It passed 34 of 34 real runs, and failed 7 to 17 of 20 simulated ones. Links that first connected behind the queue never got the word.
- Under cubic at 512 kbit/s it failed 1 of 8 real runs, after 16 to 34 dials on each link. Hurried dials were a cause, and not only a symptom.
- On 16 hosts it lost locks in 1 of 3 runs with no stuck link, as the reviewer's prototype once had. The full host took others for silent, for 0.1 s. Counting a stamp from 0.6 s before its arrival still failed 1 of 5. From 0.6 s after it, 10 of 10 passed.
- Counting every replaced connection against a link was a trap. A link that had starved beside others could not count as full once it was alone, so it was dialled in a hurry and never got far. Only connections that carried bulk count now.

## Holding back

"A sick one does not" was wrong for a late host with much to send. TCP fills a long path as it fills a queue, so rate, delay and bytes under way are all alike. Only sending less tells them apart.

| Option | Why not, or why |
|---|---|
| A cap on the excuse | A healthy link is late for as long as the work lasts |
| A late link takes fewer records from its ranks | Not built. One put can hand it 2 MiB before it is late |
| `SO_MAX_PACING_RATE`, or a clamped window | Not built. A long gap that pacing has begun cannot be cut short, and a window that was offered cannot be taken back |
| A lull for the whole job, by the shared clock | Not built. It idles links whose queues are short |
| **Each link holds back while datagrams find its path late** | It adds no verdict. A healthy host keeps its excuse while any bytes flow, and goes on once its queue is shorter than a lease |

At first a path lost all its allowances 4 s after its bulk was held back, just before its queue filled again. That took `full-link` on 16 machines to 10 failures in 400 seeds, all false silences. Those that we traced had a flood of repeated frames. So the allowance for silence, and the ban on copies, now last 8 s longer.
Patience with dials must not: in 43 of 200 seeds it kept a connection that had backed off until its link complained.
Letting the excuse last longer too was rejected, since a sick host would stay for that long again.
