# An early SIGTERM to a leftover passes for the script's

Found by a tester (a model).

**How it showed.** A packer got `SIGTERM` 2 s after its script had ended, and the member was done with half a file.

**Cause.** The kernel does not tell who sent a signal, and a monitor that its script ends gets 5 s to tidy up.

**Open.** A shorter time would fail such scripts.

**Tests.** `ensemble/terminated_packer`, which is expected to fail.
