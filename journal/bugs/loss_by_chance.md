# A handful of lost packets named a healthy machine

**Found by** the simulator, in 2 of 2,400 seeds of `joins-in-delay`. Every machine loses 1% there. One had a figure of 3.2%, from a few packets in 6 s, while its neighbours' median was 0.

**Fix** (`5888caa9`). A figure under 7% names a machine only once it has been at least 3% for 8 s in a row. By then the packets that first raised it have left the count.

**Cost.** A true loss of 3 to 7% is named later.

**Tests.** `StrayLossTest.NamesAMachineOnlyIfItLasts`, and `joins-in-delay` in `test_joins.py`.
