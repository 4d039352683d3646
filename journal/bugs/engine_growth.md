# Engines grew under long message traffic

**Found by** a soak of 30 minutes, in which an engine grew by 4,292 KiB against a limit of 4,096.

**Cause.** Probably the allocator's high-water mark: the heap was trimmed only after a death, and each queue for a paused rank could raise it.

**Fix.** The engine also trims every 10 s.

**Measured.** In `soak-messages` cut to 6 minutes (20 million messages), three engines moved between 3.2 and 8.4 MiB with no trend; the most that a median grew was 350 KiB. The same short run was not made before the fix, nor the long one after it.

**What remains.** Every engine keeps each item of news, about 100 bytes for each pause, stall or revocation.

**Test.** The scenario `soak-messages`, which is too long for CI.
