# One sick host got three healthy ones expelled

**Found by** a tester of grey failures (a model).

**How it showed.** A host dropped large packets, and used one stream at a time. Each of its partners in turn was expelled.

**Cause.** One complaint is a tie, which the later host lost, and pairs with expelled machines were forgotten.

**Fix.** Both ends of a complaint dial their neighbours, with a handshake padded to 9,000 bytes each way. The greeting is at the head of a full packet, so its arrival is the proof. An end that gets through clears itself by gossip, and the other goes. If both or neither do, complaints count, now also those whose other end is gone.

The first plan was to probe on real links and wait for further complaints. That takes 18 s, where a handshake takes milliseconds and fits into the 2 s between complaint and vote.

**Cost.** Up to 8 dials every 0.5 s, on a machine that is named and not yet cleared.

**Tests.** `cases/grey/wrong_culprit`, and two stories of stuck pairs in `unit/membership_test.cpp`. Trials have since been [graded](sick_host.md), and the simulator models them.
