# After a freeze, the report gave attempts 0.0 s

Found by a tester (a model).

**How it showed.** The first machine was frozen for 15 s. Ten attempts of 2 s were dated when it woke.

**Cause.** It logged what it had missed with its own clock, and the first account that was read counted.

**Fix.** The earliest times count.

**Cost.** None.

**Tests.** `ensemble/report_after_freeze`.
