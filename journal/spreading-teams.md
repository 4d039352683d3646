# Spreading teams over empty machines

The questions for real machines: does half of a crowded machine's teams on an empty one gain what its idle time predicts, what does such a move cost, and does the large job's calm run come within 1.2 of its limit?
