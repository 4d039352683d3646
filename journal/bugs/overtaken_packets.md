# Packets that overtook each other counted as lost

**Found by** the simulator: in `worlds --seed 2886129084`, a healthy machine was named as slow for packet loss.

`Paths::receive` counted a gap in the numbers as loss, and ignored the missing packet when it came. Each such packet now makes up for the next gap. Taking back the earlier count would not do, since neighbours exchange these counts and rely on their growing. It costs nothing.

The test is `StrayLossTest.IsNotMadeOfPacketsThatOvertakeEachOther`. The seed had lost its story to another change just before this one.
