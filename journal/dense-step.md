# What a dense step costs, and why

## The problem

After [rounds](rounds.md), a tile's step on a dense machine cost 1,790 µs of a core, and the bare program's 1,284. A third of the difference had no explanation.

## Questions for real machines

Each was written down before it was put to the pod, which has 16 machines of two cores.

1. In which functions, interrupts and page faults do the 500 µs go? Why does the hypervisor take more from our machines? What does the code that shipped do there?
