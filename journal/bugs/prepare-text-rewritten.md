# The text of a prepare command was rewritten

Found by a tester (a model).

**How it showed.** `cd case && ./setup.sh` ran the template in the starting folder, so a member was done with another's seed. A line of a here-document arrived with a folder before it.

**Cause.** A small shell parser put the starting folder before each word that looked like a command.

**Fix.** The parser is gone. Only the text's first word is looked up in the starting folder, and a file of the attempt's own comes first.

**Cost.** `./a.sh && ./b.sh` needs an absolute path for the second script.

**Tests.** `ensemble/prepare_own_script`, `ensemble/prepare_text`, `test_a_check_command_of_the_attempts_own_comes_before_its_template`.
