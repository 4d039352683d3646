# An overloaded host was expelled

**Found by** a tester (a model), once, at a load of 200. Busy loops never repeated it. In the simulator's `overload`, a machine that ran for 50 ms every 12 s was expelled.

It takes three heartbeats to show life after a stall, and each waited 40 ms or more for its turn. So the stalls added up to one silence. Since `84e979aa` a silent machine's heartbeat is answered at once, and so is one that shows the receiver that it has slept. That costs at most two more heartbeats a second while a silent machine is heard.

Letting a woken machine excuse itself was rejected. That is no evidence that it can hear, and after a suspension every machine would tell every other.

One stall that lasts for `--expel-after` is a freeze, and is treated as one. Whether the real case was of that kind is not known.

The test is `test_a_machine_that_stalls_for_less_than_expel_after_at_a_time_stays`.
