# The fourth round on real machines

[The storm](storm.md) has its own file. Each question here was written down before its cluster was started.

## Questions

1. **What share of the bare program's rate does the ensemble reach where packets are dear?** On loopback it is 78 to 85%, but there a round trip takes 60 µs, and on these machines over 1 ms.
   The target names two layouts: 16 machines of one core with 4 ranks each, and then four of eight cores with 128 each.
2. **Does the storm hold with the full data,** which is windows of 256 MiB with 64 MiB of each saved? Loopback carries such saves almost for nothing. One pod with four ranks to a machine will do: the 16 machines of question 1, and two spare ones.
   They also try out the script for questions 3 and 4.
3. **Do 4,096 ranks with windows of 256 MiB on 1,000 machines still come through three power losses?** That is 1 TiB of windows, and paths that take seconds to open. One host has neither.
4. **Do 65,536 ranks give the fault-free answer through three deaths?** One host has process ids for half as many. The same 1,000 machines.
5. **Question 1 again, for the dense layout.** The first try ran one bare process on each machine, which uses one of its eight cores, and so is no bound. Four machines again, with eight processes of 16 tiles, and with four of 32.
6. **Questions 3 and 4, on 500 machines.** We asked for 1,000 and were refused, since no more than 500 were to be had. Both jobs fit on 500 of one core, with twice the ranks on each.
   That tests the ranks, the windows and the slow new paths. It does not test the target of 1,000 machines.

## Against the bare program

Commit `051b1842`, in thousands of operations a second, three rounds in turn. The ensemble's figure is its median second.

| | Bare | The ensemble | With `--outside-news` |
|---|---|---|---|
| 16 machines of one core | 143, 143, 136 | 109, 103, 102 | 93, 91, 89 |
| 4 of eight cores, one bare process on each, which is no bound | 87, 95, 92 | 187, 173, 188 | 179, 179, 177 |
| 4 others, eight bare processes on each | 215, 205, 215 | 202, 198, 170 | 204, 193, 183 |

Four bare processes gave 201, 143 and 160. We nearly took the second row for "twice the bound".

The thin layout rose from 49–57% of the bound in the last release to 72–76%, and misses 90%. We did not profile it there.
On the dense machines, each of an engine's eight workers used about 11% of a core, and a third of the machine was idle. The tunnel's process was at 64 to 78% of one core, and is the likely limit.

## The full data

`storm.py --machines 16 --spare-machines 2 --slots 4 --rack 1`, with no slow machine, and `--group 16 --steps 500 --members 12 --tile 320 --window 256`, at `051b1842`. Each rank saved about 64 MiB every 20 s. One run each.

| | Calm | Five machines lost, a minute apart |
|---|--:|--:|
| Steps a second that count | 28.3 | 18.5, or 65% |
| Operations in the median second | 11,064 | 8,496 |
| The answer | `05630542572ead41` | the same |
| The longest epoch | 3.8 s | 4.1 s |

With one pod, each loss hits every group, where in the whole storm it hits an eighth. So the median second says more: saves cost 23%, before they were made [smaller](smaller-saves.md) again.
Groups computed again 3 to 7 s after a crash. A machine used 2.5 of its 4 GB. One unstruck machine was named slow near the end, and lost its four ranks.

## 500 machines

[The earlier figures](figures-of-earlier-commits.md#large-jobs) have the table. Both questions got a yes, at half the machines.

- The 4,096 ranks gave `dba70347db3a6e83` twice, as they did on 1,000 machines [in the second set of runs](real-machines-2.md). The 65,536 gave `a4bd8e3a00c5079e` twice. Nothing had to be fixed for that size.
- After the first loss, the smaller job's worst second was 97% of its median, until groups ran out of work.
- The larger job's first three seconds were slow, with and without faults. Its tail took 27 s after the losses, against 14. The likely cause is that 394 groups went on with three ranks, and started their members again. We did not check that.
- **The longest epoch is a poor measure of waiting.** It was 13 s in a calm run in which no rank waited over 1 s between two steps. The ensemble times every epoch with its body, and the first one touches 256 MiB of fresh pages.
  It also times a step's overlapped epochs as one, with their retries. Either may explain the storm's epoch of 9.5 s.
