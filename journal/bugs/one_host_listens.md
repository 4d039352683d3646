# One host listens (open)

Found by a tester of the launcher (a model). A job whose one host is not the launcher's listens on every interface, though the manual promised loopback.

Not fixed, and not attempted. `tidelock status` and `stop` on the launcher's host reach the job only through that port, so loopback alone would break them, most of all once `mpiexec` is gone.
The key guards the port as in any job on several hosts. The manual now says which jobs listen on loopback. The case `operator/one_host_listens` is expected to fail.
