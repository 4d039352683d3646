# `--leave-slow` stopped a member that had nowhere to go

Found by a tester (a model).

**How it showed.** A member needed all three hosts, and one was slow. The run then sat idle.

**Cause.** The attempt was stopped without asking for room. The scheduler refused slow slots, but counted them as a reason to go on.

**Fix.** A slow machine is left, and its slots refused, only while the good ones have enough.

**Cost.** None.

**Tests.** `ensemble/slow_and_needed`.
