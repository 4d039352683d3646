# A filter was killed with its monitor

**Found by** a fixer (a model), who read the code behind `test_a_filter_may_finish_when_nothing_else_may_linger` for races.

**How it showed.** A rank's script left a monitor that wrote to a filter, and the monitor was the older. With `--linger 0` the filter was killed, and its result was lost with status 0. That took a filter that closes its input before it writes.

**Cause.** One loop both asked whether each leftover reads a pipe, and killed those that do not. A filter could see the end of its input, and close that, before its turn came. The agent and an ensemble's engine had the same loop.

**Fix.** Both find all readers before they kill anything.

**Cost.** None: the calls are the same, in another order.

**Test.** `test_a_filter_may_close_its_input_as_soon_as_its_monitor_is_killed`. It failed 10 of 10 runs before the fix.
