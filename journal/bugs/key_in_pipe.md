# A named pipe that anybody could open was taken as a key file

**Found by** a tester (a model).

**How it showed.** `mpiexec --key-file` took a FIFO with the mode 0666. Another user could have read the key from it, or written one.

**Cause.** [The check of the mode](readable_key.md) skipped all but regular files, for the sake of `<(...)`.

**Fix.** Pipes are checked too. One without a name has the mode 0600, and passes.

**Cost.** A named pipe needs `mkfifo -m 600`.

**Test.** Case `launch/key_in_pipe`.
