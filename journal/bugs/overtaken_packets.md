# Packets that overtook each other counted as lost

**Found by** the simulator: in `worlds --seed 2886129084`, a healthy machine was named as slow for packet loss.

`Paths::receive` counted a gap in the numbers as loss, and ignored the missing packet when it came. Such a packet now takes its miss back, at both ends of the path. It costs nothing.

At first it only made up for the next gap. The last gaps of a burst of delay then stayed, and one figure was 9.3% in place of 3.3%.

In `joins-in-delay`, a healthy machine was then named in 1 of 800 seeds, where it had been about 1 in 100. That was [loss by chance](loss_by_chance.md).

The test is `StrayLossTest.IsNotMadeOfPacketsThatOvertakeEachOther`. The seed had lost its story to another change just before this one.
