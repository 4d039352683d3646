# MPI_IN_PLACE changed how a long sum was rounded

**Found by** a tester of clients (a model).

**How it showed.** On three machines, a fifth of the sums differed between the two forms.

**Cause.** To save a copy, one sender's data lands in the result and is folded first. In place it cannot land there, and was folded last.

**Fix.** It is folded first in both forms.

**Cost.** One more copy of a share, in place.

**Tests.** `cases/messages/in_place_bits`.
