# One host listens (open)

Found by a tester of the launcher (a model). A job whose one host is not the launcher's listens on every interface, though the manual promised loopback.

Not fixed, since a fix would break another promise: `tidelock status` and `stop` work from the launcher's host with or without `mpiexec`, and then have only that port.
Relaying through `mpiexec` fails once it is gone, and `mpiexec` must itself listen for the host's agent.
The key guards the port as in any job on several hosts. The manual now says which jobs listen on loopback. The case `operator/one_host_listens` is expected to fail.
