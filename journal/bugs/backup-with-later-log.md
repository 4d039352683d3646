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

The history now notes each member whose mark it has seen, and every run looks at those. Members of version 1 never had a mark. Writing marks for them was rejected, since their folders may be read-only.

That costs one listing for each done member when a run begins. `test_a_copy_from_before_a_members_end_is_noticed_runs_later` fails without it.

## Such a copy that never saw the member

It passed for a folder from which the member had been moved away, since the second run had deleted the outer mark. So did a copy of an attempt that was still being prepared.

A copy takes the names beside the members' folders at one time. So each run now leaves its number among them, as `.run-N`. Without that file, the names are older than the history, and each member that the last run saw in place must show its mark.

| Not built | Why |
|---|---|
| Keep every outer mark for good | A scratch space that purges old files would have archived members run again |
| A counter inside a file | A copy reads it later than the names |

That costs one file and one sync for each run. If that file is deleted, members that were moved away since the last run began start again. `test_a_backup_that_spans_two_runs_vouches_for_no_member_that_it_lacks` fails without it.

## A copy that takes the hidden files last

A tester (a model) copied `runs/*`, and then the hidden names. A member that began and ended between the two passed for moved away.

Such a member mostly took the slots of one that was running during the first step. The copy has that one's outer mark beside only its start, which shows the order of copying. The outer marks of members that ended after its start then count for nothing.

At first any remnant of an attempt counted. Another tester (a model) left one core file behind in an archived member, and all later ones ran again. The `.prepared-` file must now be there too (`test_a_remnant_of_one_member_runs_no_other_again`).

If no member was running during the first step, the copy equals the folder after `mv runs/1 archive`, byte for byte. No rule can tell those two apart, since one must run the member and the other must not. `ensemble/two_step_backup` shows that, and is expected to fail.

On such a copy, members that really were archived in that time run again. `test_a_backup_that_took_the_hidden_files_last_gives_itself_away` fails without it.
