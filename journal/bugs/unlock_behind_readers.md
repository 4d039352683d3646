# The bound on a mirrored window's memory slowed its users in a job of many machines

**Found by** a tester (a model), in the fix of [shared_table](shared_table.md), before any release had it.

**How it showed.** With 24 hosts 10 ms apart, bulk puts from one host fell from 75 to 11 MB/s, and a short epoch of that host waited 1.2 s. On loopback with 32 machines, a holder's unlock took 1.3 to 1.6 s while 127 ranks of its machine waited to read 256 KiB each.

**Cause.** The 8 MiB were split among all machines, even idle ones. And a read that waits for the lock uses up the share, but is short and has no answer yet, so the host acknowledged it only at its next tick. The unlock stood behind one tick for each reader.

**Fix.** A machine that has used up its equal share tells the host, which splits the 8 MiB among such machines alone and acknowledges them at once. The larger share ends when the need does, so machines that were busy in turn cannot all start with it together. It is not replicated: a new host is told again.
The puts now ran at 95 and 153 MB/s, the short epoch waited at most 0.19 s, and the unlock took 0.04 to 0.15 s. The largest engine had 91 MiB with 500 readers, and 154 with 500 writers. These are a few runs on a busy host.
A queue for each rank would let short epochs pass bulk. It was not built, since it changes the order of one machine's requests.

**Cost.** Two notes for each spell of bulk. Machines that stay just under their equal share are not counted, so twice the 8 MiB can be under way, and more for a round trip after several turn busy.

**Test.** `mirrors/unlock_behind_readers` and `limits/shared_table`. No test times the puts on a far path.
