# A prepare command cannot print after it replaces its folder

Found by a tester (a model).

**How it showed.** It put a link in place of its folder and printed a line, and the member failed.

**Cause.** The output thread opens `stderr` in the removed folder.

**Open.** The text would have to be kept until the folder is opened anew.

**Tests.** `ensemble/scratch_folder`, which is expected to fail.
