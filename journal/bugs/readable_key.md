# Readable key

Found by a tester of the launcher (a model).

**How it showed.** The manual's command made a key that all could read, and another user stopped the job with it.

**Cause.** No mode was checked.

**Fix.** `mpiexec` refuses a key file with any access for group or others, and the advice sets a umask. The tool still reads one, since refusing there would protect nothing.

**Cost, and what is left.** Existing keys need `chmod 600`, or better replacing.

**Tests.** Cases `restores/readable_key`; `test_a_mistake_gets_one_message`.
