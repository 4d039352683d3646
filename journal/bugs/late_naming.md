# A lossy machine is sometimes named late

**Found by** the simulator's scenario `slow`. It is open.

**How it shows.** A machine that loses packets is not named within 10 s. Among three machines, that happened in 4 of 30,000 seeds at 20%, and in 6 of 1,500 at 15%. About a quarter of the seeds have loss.

**Cause.** A machine sees only 25 heartbeats a second each way, so a few lucky seconds hide its loss.

**Why it stays.** Looser rules [named healthy machines](../slow-machines.md), and more heartbeats would cost every job. The name is only advice, and comes later.

**Test.** `test_a_loss_of_15_percent_is_always_named_within_10_seconds` is expected to fail.
