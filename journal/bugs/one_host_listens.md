# One host listens (kept)

Found by a tester of the launcher (a model). A job whose one host is not the launcher's listens on every interface, though the manual then promised loopback.

It is meant to, since a fix would break two other promises. `tidelock status` and `stop` work from the launcher's host with or without `mpiexec`, and then have only that port. And such a job can gain hosts by `tidelock add`.
Relaying through `mpiexec` fails once it is gone, and `mpiexec` must itself listen for the host's agent. The key guards the port as in any job on several hosts, and the manual says which jobs listen on loopback.

The case `launch/one_host_listens` asked for the old promise, and was expected to fail. It now checks today's: loopback on the launcher's own host, and otherwise a port that takes the owner's order and refuses another key.
