# A dead rank's put landed after a file had told of its death

**Found by** a model that read the code.

**How it showed.** A cut delayed a put, and its rank died. A rank that had heard so wrote a file, and another, whose machine had heard nothing, redid the work and saved it. The cut healed before the gossip came, and the old put replaced the value.

**Cause.** Before a write follows a later epoch, the target asks the origin's machine whether it is still wanted. The answer came behind the `End`, but counted as soon as it arrived, while the `End` still stood in line behind the put.

**Fix.** A frame says whether it holds an `End`. From that frame on, an echo counts only once the frame has been acted on. A crashed machine sends no echo at all.

**What stays.** Puts of fence and post/start epochs are not asked about, and a revocation is not known at the origin's machine any sooner than at the target's.

**Cost.** Two bytes of a frame's header that were unused, and a comparison for each question.

**Test.** `late/told_by_file`.
