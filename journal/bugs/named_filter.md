# A filter on a named pipe

Found by a tester of the launcher (a model).

**How it showed.** `mkfifo p; sort p > out & ./model > p` left an empty or partial file, with status 0. 0.1.0 did too.

**Cause.** Only a leftover's standard input was looked at to tell a filter.

**Fix.** A leftover that has a named pipe among its arguments is a filter too. Its descriptors would not tell, since `sort` closes the pipe before it writes.

**Cost, and what is left.** A filter is still killed, silently, if the script has removed the pipe or gives its name in another way; such a script must `wait`. A daemon with a named pipe as an argument now costs 30 s and status 1.

**Tests.** Case `operator/named_filter`.
