# A rank allocated by a number in an edited queue

**Found by** a tester (a model), with an image whose checksum was right and whose count of seats was not.

**Cause and fix.** Nothing compared the header's sizes with the 64 MiB that a queue can have. Every reading of the header now does, and the call gives `MPI_ERR_ARG`.

**Test.** `guards/queue_header_trusted`.
