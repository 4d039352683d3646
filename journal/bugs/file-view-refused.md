# A view was refused in silence, and the ranks wrote over each other

Found by a tester of the clients (a model).

**How it showed.** A program gave `"NATIVE"`, which ROMIO takes, and read no return codes. Every rank kept the default view, and the file had one record of four.

**Cause.** The name was compared exactly, and file calls only return their errors by default.

**Fix.** The name's case is ignored. A rank prints its first refused view of each file, as it does [a failed write](unchecked-file-error.md).

**Other ways.** The error still reaches only its own rank, as the manual now says: sharing it would add a reduction to a call that HDF5 makes for every write. Refusing later accesses would break a program that tries a view and does without.

**Cost.** A line on standard error in programs that do check.

**Tests.** `clients/view_refused`.
