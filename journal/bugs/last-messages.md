# A dead rank's last messages were dropped

**Found by** testers of messages and of restores (a model).

**How it showed.** Sends that had returned were never received if the receiver had a lock on the dead rank, or after a cut of 1.5 s.

**Cause.** The answer of the dead rank's window, or the gossip, told the receiver before the messages came.

**Fix.** That window answers nothing. The news names the machines that lack last records, and they wait for them.

The first fix ended that wait 3.5 s after the death, to keep the 5 s of locks and windows, and so lost the messages after a longer cut.
The news now has two stages. `RankLost` comes at 3.5 s, for windows only. `RankFailed` comes with the last records, or when the machines part.
The news names machines modulo 32, so the dead rank's engine also sends its last word to those that only share a number.

**Other ways.** One stage, with receives that go on waiting after the failure is known, would break what every collective and agreement assumes: that a failed rank sends no more. See [Ends travel ahead of the news](../ends-before-news.md).

**Cost.** After a death and a cut, messages, collectives and agreements behind the cut wait for it to end, as they would for a live rank there. That is at most until an expulsion.

**Tests.** `messages/last_messages`, `restores/last_sends`. `remains/long_cut_sends`, `late/lost_before_heard`, `late/shared_bit`. The simulator checks that no message follows `RankFailed`.
