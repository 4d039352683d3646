# A rack took both copies, once one had been made again

**Found by** a tester (a model).

**How it showed.** After one machine of 16 was lost and its copies remade, losing four neighbours lost 9 of 20 checkpoints.

**Cause.** A first save put the second copy half the job away, but a repair drew any other machine, and later saves kept that partner. The list of copies had the same fault: it was held by the next two
living stores in the name's line, and losses in that line could bring three neighbours together.

**Fix.** `Layout::share_domain` says whether one fault may take two stores: whether they are less than a quarter of the job's machines apart, in a ring. A partner is drawn from the machines for which it is false.
A silent one of those is preferred to a live neighbour, since waiting costs only time. A registrar's successors go on down the line until some two of them, or one and the registrar, are in different domains, or there are eight.
My first rule measured only from the registrar. A successor's line could then be shorter than its predecessor's, and leave a living store with a stale list.
Named domains need only change that one function.

**Rejected.** Drawing from the farthest quarter alone gives more margin, but all the copies of a lost machine would then go to a quarter of the job, and not to half of it.

**Cost.** A draw looks at every machine. A copy is not remade on a neighbour merely because the far half of the job has no memory for it.

**Tests.** Case `checkpoints/rack_after_repair`, and `OutliveAQuarterOfTheMachinesInARunAfterEarlierLosses` with 1,000 seeds on 8 to 24 machines.
