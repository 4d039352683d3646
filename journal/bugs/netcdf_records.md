# A time limit lost every record of an open netCDF file

Found by a tester (a model), with a model that appends to a history file at each step.

**How it showed.** With no fault, the job saved at its time limit, or its team moved off a drained machine. It went on from step 365, and ended with 0. Records 1 to 365 were fill values, in classic netCDF and netCDF-4 alike, and nothing was said.

**Cause.** The count of records and the chunks lay in the library's own buffers when the rank was killed. [The flush before a save](output_before_a_save.md) knew only the languages' runtimes.

**Fix.** That flush now calls netCDF and HDF5 too, if the process has loaded them. [The decision](../flushing-data-files.md) says which calls are safe, and which files are left out.

**Cost.** In a process without those libraries, 0.2 µs for each save and result. In a Python process with NumPy, h5py and netCDF4, about 0.2 ms, on a busy host. A file's changed chunks are also written at each, which a queue of short tasks will notice.

**Tests.** `state/netcdf_stop` has the stop and the move. `state/data_files` kills a rank right after a save, with files that are being defined, read, or written by another thread. Two of its lines are known issues.

**A torn file.** The same tester found that a model that syncs at each step left a damaged netCDF-4 file after 10 of 315 stops, since its ranks ran on after the last save and were killed within a sync. Now that they stand still, none of 141 stops did. That script takes two minutes and strikes by chance, so it is not in the suite.
