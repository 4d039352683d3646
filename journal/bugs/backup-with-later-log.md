# A backup could call a member done of which it held only the start

Found by a tester (a model).

**How it showed.** A copy that took a member's folder while it ran, and the log after its end, had a done record beside cut results.

**Cause.** A record alone makes a member done, so that its folder can be moved away.

**Fix.** An attempt gets the file `.finished-N` before its record. A folder with neither that nor the link is such a copy, and its member starts again. A second mark, beside the member's folder, tells a member that was moved away from one that the copy never saw.

**Tried.** The first fix for [archived members](archived-member-runs-again.md) made every missing link, and so would have linked the cut results.

**Cost.** Two more files and syncs for each member.

**Tests.** `ensemble/living_backup`, `test_a_record_without_its_link_counts_only_for_a_finished_folder`.

## A copy that spans two runs

Another tester (a model) let the copy reach `.tidelock` only after the next run had begun. Only the last run's members were looked at, so this one stayed done with half a result.

The history now notes each member whose mark it has seen, and every run looks at those. Members of version 1 never had a mark. Writing marks for them was rejected, since their folders may be read-only. A copy that never saw such a member at all still passes for one from which it was moved away.

That costs one listing for each done member when a run begins. `test_a_copy_from_before_a_members_end_is_noticed_runs_later` fails without it.
