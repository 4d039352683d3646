# A team that cannot move keeps the spare from one that can (open)

Found by a tester (a model). No fix was tried.

**How it shows.** Two hosts are drained, and one spare is empty. The first host's team makes no offers, and finishes where it is. The second's offers, but is never asked to move.

**Cause, by reading.** `Machine::teams_to_move` leaves out only its own machine's teams that do not offer, and deals the room to those of other machines.

**Test.** `moves/room_for_nonmover` is expected to fail.
