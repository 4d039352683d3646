# A dead rank's last messages were dropped

**Found by** testers of messages and of restores (a model).

**How it showed.** Sends that had returned were never received if the receiver had a lock on the dead rank, or after a cut of 1.5 s.

**Cause.** The answer of the dead rank's window, or the gossip, told the receiver before the messages came.

**Fix.** That window answers nothing. The news names the machines that lack last records, and they wait for them.

**Other ways.** Waiting until the path is given up would take 10 s for a cut pair, so the wait ends 3.5 s after the death. See [Ends travel ahead of the news](../ends-before-news.md).

**Cost.** After a death and a cut, the ranks behind the cut hear up to 2.5 s later.

**Tests.** `messages/last_messages`, `restores/last_sends`. `remains/long_cut_sends` shows the loss after a cut of 4.5 s, and is expected to fail.
