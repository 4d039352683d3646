# A check whose script was not found passed

Found by a tester (a model).

**How it showed.** `! ./blew_up.sh` marked a blown-up member as done. A blank before `./prepare.sh` gave 127.

**Cause.** This came with [the rule of proof](../done-on-proof.md), and was in no release. Only a command's first word was looked for in the starting folder, and the shell goes on after a missing program.

**Fix.** Blanks are skipped. After a command has run, it fails if a later word in a program's place is executable in the starting folder, and nowhere in the attempt's. No text is changed for that.

**Cost.** A rough reading of the shell's text is back, though only to refuse. It stops at a here-document.

**Tests.** `ensemble/negated_check`, `ensemble/prepare_blank`, `test_a_later_program_that_only_the_starting_folder_has_is_named`.

## Behind a wrapper

Only a wrapper itself knows that its argument is a program. So `! quietly ./blew_up.sh` passed, and so did a wrapper that printed its error. To refuse every such word would refuse a check that names a file which it expects to be absent, or a wrapper that changes its folder.

A wrapper's message that it found no such program now fails the command. `test_a_check_cannot_pass_because_its_wrapper_finds_no_script` fails without that.

**Tried, and undone.** A silent wrapper leaves only the status 127, which `!` and `if` throw away. So a shell function was put before each such condition, and ended the check at 127. That mended the case.
But a tester (a model) soon showed a right check that it failed, `! A=$B ./script`, since it split the setting into words. That could be mended too. It was undone all the same, because it changed the middle of a user's text by a rough reading of it, which [had given wrong results before](prepare-text-rewritten.md).

**Still open.** With the text left as it is, a silent wrapper's check prints nothing and exits with 0, just as a right one does whose wrapper goes to the starting folder and gets a true "no". `ensemble/silent_wrapper` is expected to fail.
