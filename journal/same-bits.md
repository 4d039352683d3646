# Sums that do not depend on where ranks lie

## The problem

A reduction folded each machine's ranks and then the machines, so its brackets followed the placement.
A respawn moves ranks. With one `MPI_SUM` in each step, the guide's recipe gave other digits after 9 of 10 kills
(`tests/cases/collectives/sum_bits.sh`). The plain demo, once it had a sum and members of four ranks, differed
from the first byte of member 1's result on 0.5.0.

## Options

| Brackets | Small data | Large data | Verdict |
|---|---|---|---|
| From the left, over all ranks | Every value must reach one place, or the machines take turns | A ring sends each byte once on any placement, but in as many steps as there are machines | Not built: 1,000 steps |
| Exact or binned sums | Fine | Two to three times the bytes everywhere | Not built: no help for products or a program's operators |
| Halve the ranks again and again | One value for a machine if the *machines* are a power of two | Otherwise about log2(ranks on a machine) values | Not built: a lost machine is just the case in which they are not |
| Pair off from the bottom | One value for a machine if its *ranks* are a power of two | Two values for 3 × 2^k ranks, about three for 7 × 2^k | Chosen |

No one tree fits both 3 machines of 4 ranks and 4 machines of 3, so some placement must send more.

## How it is built

`shape/grouping.hpp` says which runs of ranks are *terms*. Every algorithm kept its pattern of messages, and passes a
list of terms where it passed one value. For exact operators any run is a term, so they run the same code and send
what they did. Three things had to change beyond that.

- **The reduce-scatter among machines went from the largest split down,** folding machines that are not neighbours. It now goes
  from the smallest up. After each level, the members of a split hold all blocks in order. That keeps rank order, so the
  flag for operators that commute is gone, and those that do not are now sliced too.
- **Trees for reductions are cut at powers of two.** The even cut made 3 parts of 8 ranks, which straddle the brackets.
- **A tree needs `out = a OP b`.** With `inout = in OP inout`, half of the read-only operands would be copied first.

A scan names every value that it will make before it makes any, since several large allocations in one call make
glibc trim its heap, and the next call then pays for the page faults. The same effect first made a reduce of 1 MiB
on four machines 29% slower, through one buffer of 256 KiB that was allocated and never touched.

## Not only sums

Minimum and maximum looked exact, but `a < b ? a : b` is not associative with NaNs, nor does it commute for the two zeros.
So only integers count as exact. A sum of two NaNs gives the first operand's payload, and the compiler may order the
operands differently in a loop's vector part and its tail, which different slicings reach. The loops for collectives
therefore pick the left NaN by a compare and a blend.

`tests/collectives/brackets.cpp` compares every form with a model of the brackets. One of its operators is a hash, so any other bracket or order shows.

## What it costs

`bench/calls` against 0.5.0, in turns, 7 to 41 runs each, on four cores of a host whose load was 60 to 220. Each figure is the new time over the old,
as the median of the pairs of runs. Rows differ by about a tenth from one series to the next, and three runs gave up to 1.4 where 21 gave 1.1.

| Ranks/machines | Calls | Ratio |
|---|---|--:|
| 4/1 | Every reduction and scan, of 8 bytes | 0.98 to 1.07 |
| 4/1 | Of 16 KiB and more | 0.92 to 1.06; a scan of 1 MiB 0.6 to 0.9 |
| 4/4 | All | 0.85 to 1.08 |
| 32/4 | All, before the last tuning, as a ratio of medians | 0.80 to 1.04 |
| 8/4, 16/1, 64/4 | An allreduce of 8 bytes | 1.01, 1.07, and 1.04 or 1.12 in two series |
| 16/1, not in the benchmark | A scan of 8 bytes | 1.12 to 1.20 |
| 16/16, not in the benchmark | Long ones | 0.95 to 1.17 |
| 6/2, 12/4, 28/4, which do not fit the brackets | 8 bytes | 0.87 to 1.26 |
| The same | 16 KiB and more | Mostly 1.2 to 2.2 |

The last row is the price of the rule: the bytes that leave a machine double. A reduce of 1 MiB there first took 3.8 times as long, again for page faults, so the room for a machine's
several terms is now kept between calls. **Keeping all large working memory was worse:** with no large `free`, glibc never raised its threshold for `mmap`, every copy of an early message
took fresh pages, and a persistent allreduce of 1 MiB on 4/1 took 1.7 times as long.

Not tried: handing a machine's first terms to its neighbour, which sends fewer bytes for 7 × 2^k ranks but adds a step.
