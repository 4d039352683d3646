# The guide's programs went wrong in four ordinary situations

**Found by** a tester of the guide (a model).

**How it showed.**

| Situation | What happened |
|---|---|
| A rank died between a fetch-and-add and its unlock | The repair zeroed the queue's counter, and tasks were done twice |
| A rank died after the last collective | The job exited 0 without its output |
| The checkpoint did not fit | The program retried for ever |
| A station was cut off for 6 s | The program aborted the job |

**Cause.** The repair erased every range with flags 0, though a counter also holds what others saved. The model ignored the error of `MPIX_Comm_agree`, and retried after any error. The stations took `MPIX_ERR_UNREACHABLE` for final.

**Fix.** The repair erases only within the lost holder's own row, and a rule says why. The model checks the agreement, flushes its output before it, saves nothing after it, and gives up with a message on an error that is no failure. The stations retry for a minute.

**Other ways.** Subtracting the lost increment is not possible, since a report gives no values.

**Cost.** A model's last output can appear twice.

**Tests.** `guide/guide_programs` with `queue` and `memory`, `guide/guide_cut`, and `test_a_death_just_before_the_last_output_is_made_good`.
