# Shares that stay suspended, and a start that a suspension fails

Found by a tester of the operator's tools (a model).

**How it showed.** `SIGTSTP` and then `SIGCONT` to every `--self` launcher left all engines stopped for ever, within a few rounds. A share that was cut off for 16 s of a suspension woke alone, and was lost. Ctrl-Z for over 10 s during the logins failed the start.

**Cause.** An order to follow a suspension could be acted on after both shares had resumed, so each waited for the other's stopped engine. And agents that had not started gave up on a silent launcher.

**Fix.** An order counts only if its connection was accepted after the follower last resumed. It is sent in answer to the follower's greeting, so its leader was suspended later than the follower, and no circle can form.
A leader repeats its order while it is suspended, which also catches a share that woke early or was cut off. Before the start, agents wait as long as their connection lasts.

**Rejected.** Dropping orders whose sender has hung up leaves a race when two resume at once. Numbering suspensions would make a share ignore a leader that had missed one.

**Tests.** Cases `operator/suspend_all_shares`, `cut_follower`, `suspend_at_start`.
