# Archived members ran again

Found by a tester (a model).

**How it showed.** A done member ran again after its check had moved the attempt away, after a note was left in its place, or after empty files were deleted.

**Cause.** The marks were empty, and were made only if the attempt's folder was there. Any entry in the member's folder overrode the outer mark.

**Fix.** Every done attempt is marked, the marks have text, and only the ensemble's own entries override the outer mark.

**Cost.** A few bytes for each mark.

**Tests.** `ensemble/archived_again`, `ensemble/archive_note`, `ensemble/archive_tidied`.

## Archiving that leaves what is empty

A tester (a model) suspected that an empty `.prepared-` file could be left behind. It could, and so could the empty folders of a tool that moves only files. Either made the member run again. A file in the place of a member's folder kept the next run from starting.

Only an attempt with some data now overrides the outer mark, and `.prepared-` always has text. To ignore every attempt without that file would have passed a copy that was made during a prepare command.
That costs a search for the first byte, in folders that have neither a link nor a mark. `test_an_archived_member_stays_done` fails without it.
