# Two hosts behind a firewall got a healthy host expelled

**Found by** a tester (a model). Two hosts joined whose firewall admitted only answers. The first was expelled, and then a healthy host went with its windows, in place of the second.

Trials only dialled outwards, so a host that nobody could dial earned the best grade. The tie went against the machine with more complaints, and the healthy one had one from the first newcomer.

Since `057da29d`, a witness dials back once for each run of trials, and a machine that gets no such call stops short of the best grade. A complaint no longer counts against the end that had the better grade. It costs one handshake for each run.

Trials that take turns in direction were not built: two machines that are each other's witnesses would end each other's dials. Nor was a rule that the machine without ranks goes, since a newcomer may have been given ranks by then.

That left [a machine whose neighbours are all behind such firewalls](walled_neighbours.md).

The tests are `cases/machines/walled_newcomers` and `MembershipTest.AMachineIsNotBlamedForAPairInWhichItWasTheBetterEnd`.
