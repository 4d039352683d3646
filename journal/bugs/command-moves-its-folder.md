# A command that moved its folder closed the machine

Found by a tester (a model).

**How it showed.** A check that archived `$PWD` ran its member again. A prepare command could no longer link the folder, or `stdout`, to scratch space.

**Cause.** This came with [the rule of proof](../done-on-proof.md), and was in no release. The path had to lead to the folder that was first opened.

**Fix.** The folder is opened anew after the prepare command, and synced wherever it is. Only another folder at its path is refused. `stdout` is unlinked only from earlier attempts.

**Cost.** What a check copies to another file system is not synced.

**Tests.** `ensemble/check_archives`, `test_a_prepare_command_may_link_to_scratch_space`.
