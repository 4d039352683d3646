# A respawn did not wait for a frozen spare

**Found by** a tester (a model). The only spare machine was frozen for 14 s, and another crashed. `MPIX_Comm_respawn` gave `MPIX_ERR_NO_SPARE` after 5 s, and the guide's program ended.

Only live machines' slots were considered. Since `ab75f8fa` a request waits while the free slots of silent machines would be enough. If the spare has gone for good, the error now comes at its expulsion. Having the guide repeat the call was rejected: every program would have to, and could not tell when to stop.

The test is `cases/machines/frozen_spare`.
