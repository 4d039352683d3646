# A check that printed, and protected its results, failed the member

Found by a tester (a model).

**How it showed.** `grep end stdout && chmod a-w *` gave "Permission denied" for `stderr`. A check that printed after it had removed its folder failed likewise.

**Cause.** A check's output is appended after its end, by the file's name.

**Fix.** The engine lifts the protection of the attempt's own file while it opens that. If the check has left no place at all, its output is dropped.

To keep the file open during the check was rejected. On NFS, a check could then not remove its folder.

**Cost.** None on a hot path.

**Tests.** `ensemble/check_protects`, `test_a_check_may_print_after_it_has_removed_its_folder`.
