# A dead rank's put landed after a file had told of its death

**Found by** a model that read the code.

**How it showed.** A cut delayed a put, and its rank died. A rank that had heard so wrote a file, and another, whose machine had heard nothing, redid the work and saved it. The cut healed before the gossip came, and the old put replaced the value.

**Cause.** Before a write follows a later epoch, the target asks the origin's machine whether it is still wanted. The answer came behind the `End`, but counted as soon as it arrived, while the `End` still stood in line behind the put.

**Fix.** A frame says whether it holds an `End`. From that frame on, an echo counts only once the frame has been acted on. A crashed machine sends no echo at all.

**Puts without a lock** were at first not asked about, and a tester (a model) showed the same loss with them. They now are, but only after another machine's epoch with a lock, so that a program of fences pays no round trip. Silence ends no such epoch, so it holds up later locks only while its lease lasts.

**What stays.** A dead rank's put can follow another's put of the same fence or exposure epoch, which MPI leaves undefined. Asking there would cost every exchange of halos a round trip. A revocation is not known at the origin's machine any sooner than at the target's.

**Cost.** Two bytes of a frame's header that were unused, and a comparison for each question. One round trip for a put without a lock that follows another machine's lock, and a flag in each gate.

**Test.** `late/told_by_file`, with `fence` and `post`.
