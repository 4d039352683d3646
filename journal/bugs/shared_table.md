# Many users of a mirrored window filled the memory of its holders

**Found by** a tester (a model).

**How it showed.** With 500 ranks that each read 4 MiB, an engine took 3,342 MiB, and with 500 writers 1,980. Under a limit the holders crashed in turn, and the window was lost.

**Cause.** Each rank may have 2 MiB under way. All of that went into the log at once, and every holder kept the answers until they were heard.

**Fix.** A machine sends only its share of 8 MiB, counting what its requests will fetch, and keeps the rest. The stream keeps its order, so the replicated state did not change. Holding readers back in the server, as ordinary windows do, would not have helped with writers.
At first the waiting requests lay in the stream's one buffer, and writers still took 364 MiB. In pieces they took 227, and 160 with a share of 8 MiB in place of 16. Readers took 103 with that larger share. These are single runs on a busy host, where 500 writers of an ordinary window took 772 MiB.

**Cost.** One more copy of each request. In a job of over four machines, one rank has less than its 2 MiB under way, down to 256 KiB for its machine, which slowed a long transfer on a far path until [only busy machines counted](unlock_behind_readers.md).

**Test.** `limits/shared_table`, also with `writers`.
