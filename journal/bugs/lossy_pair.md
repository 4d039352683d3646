# Heavy loss hid behind full paths and lucky spells

**Found by** testers (models) and the simulator.

| How it showed | Cause |
|---|---|
| The path between a holder and a full target lost 60%, and the lock stayed for over 120 s | The holder's other paths gave it an alibi |
| A host that lost 50% with 1 MiB under way stayed for 26 to 101 s, in place of 17 | Its own bytes made it count as full |
| A host that lost 50% stayed for over 55 s, in 2 of 1,000 seeds | Three lucky answers in a row ended each wait |

**Fix** (`5888caa9`). A link in trouble counts how many of its [soundings](../../docs/links.md#soundings) return. A lossy pair gets no excuse from a full path, and needs 32 answers in a row.

| Not chosen | Why |
|---|---|
| The loss that health measures | It says nothing of one pair, and reads short cuts in a row as 80% |
| Keeping a lossy pair's link stuck outright | A network that drops only datagrams would lose a host whose streams work. Those give 32 answers in under a second |
| More answers after each relapse, with no measurement | They would not fit into the gaps between harmless cuts |

**Cost.** Up to ten small datagrams a second each way, for each such peer.

**Still open.** At 40%, which is the threshold, a host may stay or go. Calls can wait for over 5 s at such losses.

**Tests.** `cases/links/lossy_pair`, `test_no_lucky_spell_keeps_a_machine_that_loses_half_its_packets`, and `Sounder` in `unit/full_path_test.cpp`.
By hand, `LOSS=50 network/sick_host.sh BIN lossy large` ended in 11 to 35 s in 20 runs, and in 42 to 51 s in 10 on overloaded cores. That is too near its limit of 50 s for the suite.
