# Heavy loss hid behind full paths and lucky spells

**Found by** testers (models) and the simulator.

| How it showed | Cause |
|---|---|
| The path between a holder and a full target lost 60%, and the lock stayed for over 120 s | The holder's other paths gave it an alibi |
| A host that lost 50% with 1 MiB under way stayed for 26 to 101 s, in place of 17 | Its own bytes made it count as full |
| A host that lost 50% stayed for over 55 s, in 2 of 1,000 seeds | Three lucky answers in a row ended each wait |

**Fix** (`5888caa9`). A link in trouble counts how many of its [soundings](../../docs/internals/links.md#soundings) return. A lossy pair gets no excuse from a full path, and needs 32 answers in a row.

| Not chosen | Why |
|---|---|
| The loss that health measures | It says nothing of one pair, and reads short cuts in a row as 80% |
| Keeping a lossy pair's link stuck outright | A network that drops only datagrams would lose a host whose streams work. Those give 32 answers in under a second |
| More answers after each relapse, with no measurement | They would not fit into the gaps between harmless cuts |

**Cost.** Up to ten small datagrams a second each way, for each such peer.

**Still open.** At 40%, which is the threshold, a host may stay or go. Calls can wait for over 5 s at such losses.

## A pair that lost 60% and stayed for over a minute

A tester (a model) saw that once, on `662acf39`. Five other runs took 24 to 38 s. It is the open case above, reached by another way.

The tester dropped one direction in the sender's own firewall. That makes `sendto` fail, and `DatagramSocket::offer` calls it up to four times, because a call can also fail with the ICMP error of an earlier datagram.
So that direction lost only 13% of its datagrams, and about 35% of the soundings returned, where 16% would on a real path. That is the threshold. The pair seldom counted as lossy, and three lucky answers ended each wait. TCP still lost 60% each way.

We printed each sounding and each late answer, on three hosts with `--expel-after 5`. In the two slowest runs that we read, 31% and 38% of the soundings returned.

| Where the packets are dropped | Runs | Seconds until one host was expelled: median; most |
|---|--:|--:|
| Where they arrive | 12 | 12; 22 |
| One direction at its sender | 30 | 23; 49 |
| The same, with no further call after `EPERM` | 30 | 21; 33 |

The change of the last row was not kept. It only loses datagrams that now get through, and a host whose own firewall drops some would then pass for silent sooner.
A program that stops at its first error shows a second way to stay: if the pair recovers before the expulsion, nothing is sent again, and nobody needs to go.

`test_heavy_loss_holds_nobody_up_for_long`, which is expected to fail, shows the threshold.

## Tests

`cases/links/lossy_pair`, `test_no_lucky_spell_keeps_a_machine_that_loses_half_its_packets`, and `Sounder` in `unit/full_path_test.cpp`.
By hand, `LOSS=50 network/sick_host.sh BIN lossy large` ended in 11 to 35 s in 20 runs, and in 42 to 51 s in 10 on overloaded cores. That is too near its limit of 50 s for the suite.
