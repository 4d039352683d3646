# Archived members ran again

Found by a tester (a model).

**How it showed.** A done member ran again after its check had moved the attempt away, after a note was left in its place, or after empty files were deleted.

**Cause.** The marks were empty, and were made only if the attempt's folder was there. Any entry in the member's folder overrode the outer mark.

**Fix.** Every done attempt is marked, the marks have text, and only the ensemble's own entries override the outer mark.

**Cost.** A few bytes for each mark.

**Tests.** `ensemble/archived_again`, `ensemble/archive_note`, `ensemble/archive_tidied`.
