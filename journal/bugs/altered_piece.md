# A compressed piece of a checkpoint had no checksum

**Found by** a tester (a model).

**How it showed.** The decoder accepted 58% of altered codes, and one changed bit then changes many numbers.

**Cause.** Nearly every string of bits is some code.

**Fix.** A compressed piece carries the checksum of its plain bytes, which also guards against a fault in the coder. A mismatch fails the transfer.

**Cost.** XXH3 over each such piece at both ends, and 8 bytes in every piece.

**Test.** `TakeNoCompressedPieceThatWasAltered`.
