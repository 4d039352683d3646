# A rank grew with each tag of a partitioned request

Found by a model that read the code for growth.

**How it showed.** 128 bytes for each new tag, until the communicator was freed.

**Cause.** Partitioned requests pair up in the order of their creation. Each side counted its requests for each rank and tag, and put the count in the tag.

**Fix.** The counts are gone. A new send posts a short message with a number of its own, and a new receive takes the next such message. Messages keep their order, so that pairs them.

**Other ways.** Forgetting a count when its last request is freed fails, because the two sides free at different times.

**Cost.** One message for each `MPI_Psend_init`; none for each start.

**Test.** `remains/partitioned_tags`.
