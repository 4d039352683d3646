# A drain did not end while another machine was slow

**Found by** a tester (a model).

**How it showed.** A healthy host held a second copy whose first was on a lossy host. It was still draining after 40 s.

**Cause.** No copy was moved unless both holders and the new one were prompt.

**Fix.** Only silence holds up a move for a drain or a domain. The copy is sent by the holder that is prompt.

**Cost.** The name's calls wait for a move to a slow machine, if only that one can take the copy.

**Test.** `checkpoints/drain_beside_slow`, and `DrainsAMachineWhicheverOtherIsSlow`.
