# A collective read of a device read nothing

Found by a tester of the clients (a model).

**How it showed.** `MPI_File_read_at_all` on `/dev/zero` succeeded with a count of 0.

**Cause.** A collective read was cut off at `st_size`, which a merger needs. That is 0 for devices and for most of `/proc`.

**Fix.** A read of a file of size 0 is neither cut off nor merged. Asking whether the file is regular would miss `/proc`.

**Test.** `clients/device_read_all`.
