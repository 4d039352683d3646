# A missing shared library fails every member

Found by a tester (a model). It is open.

**How it showed.** A later job lacked a `module load`. Each remaining member failed, and stayed so until `--retry-failed`. The status was 1, where `mpiexec` gives 127.

**Cause.** Only a failed `exec` counts as a program that cannot be run. The loader fails after that, with an ordinary status of 127.

**Why it stays.** A script gives 127 too, if it misses a command for one member alone. To blame the machine for that would let such a member close one machine after another. No change was tried in code.

**Test.** `ensemble/unloadable` is expected to fail.
