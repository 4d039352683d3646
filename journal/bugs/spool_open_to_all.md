# Other users could read a private job's output in `/tmp`

Found by a tester (a model).

**How it showed.** A job in a folder of mode 700 lost its `mpiexec` while that disk was full. Its hosts wrote their output to `/tmp` with the mode 644.

**Cause.** The file and its reserve were made with 0666, as for a file that the user has named.

**Fix.** Both have the mode 600 wherever they lie, and so does an earlier run's file that is used again. If somebody has taken the reserve's name, it gets a random suffix, since the job would otherwise fail for lost output.

**The other files outside the job's folders.** The registry, the keys and the claims of slots are 600, in a folder that must be the user's own. The backlog has no name. A shared file pointer is 600. Events and ranks' files have names that the user gave, and follow the umask.

**Cost.** A colleague needs a `chmod` to read that file.

**Test.** `guards/spool_open_to_all`.
