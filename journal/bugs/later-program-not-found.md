# A check whose script was not found passed

Found by a tester (a model).

**How it showed.** `! ./blew_up.sh` marked a blown-up member as done. A blank before `./prepare.sh` gave 127.

**Cause.** This came with [the rule of proof](../done-on-proof.md), and was in no release. Only a command's first word was looked for in the starting folder, and the shell goes on after a missing program.

**Fix.** Blanks are skipped. After a command has run, it fails if a later word in a program's place is executable in the starting folder, and nowhere in the attempt's. No text is changed for that.

**Cost.** A rough reading of the shell's text is back, though only to refuse. It stops at a here-document.

**Tests.** `ensemble/negated_check`, `ensemble/prepare_blank`, `test_a_later_program_that_only_the_starting_folder_has_is_named`.

## Behind a wrapper

Only a wrapper itself knows that its argument is a program. So `! quietly ./blew_up.sh` passed, and so did a wrapper that printed its error. To refuse every such word would refuse a check that names a file which it expects to be absent, or a wrapper that changes its folder.

The evidence is the status 127, which `!` and `if` throw away. So where a check's condition names a program of the starting folder, a shell function now runs that condition, and ends the check at 127. Any wrapper's message that it found no such program counts too.

At first the function ran settings through `env`, which split `A=$B` into words, as another tester (a model) showed. It now goes after them, and only where the attempt lacks the program.

A wrapper that drops both the message and the status has itself answered for the script. Nothing outside it can tell that from a true answer.

Other commands run as they were written. `ensemble/silent_wrapper` and `test_a_check_cannot_pass_because_its_wrapper_finds_no_script` fail without it.
