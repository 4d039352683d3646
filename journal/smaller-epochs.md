# Compressing the data of epochs

**Problem.** On dense machines the tunnel and the kernel spend about 7 ns on each byte of a strip, and the bare program ran 1.46 times as fast with 55% of the bytes.
