# A free folder was refused as in use

**Found by** a tester (a model).

**How it showed.** A killed job could not be started again while another job had its hosts and ports, if that had the same key or was suspended. A copy of a living job's folder was refused too.

**Cause.** A port that answered with the owner's key, or was mute, was taken for the owner, whatever the folder's lock said.

**Fix.** A free lock overrules the ports, if the mounts of both jobs' first hosts are of a kind that shares locks. The owner's file records that. Signs of life in the folder are still awaited as before.

| Other way | Why not |
|---|---|
| The run's name in the greeting | It mends neither the suspended job nor the copy |
| Always believe a free lock | Where hosts keep locks apart, a suspended job would lose its folder |

**Cost, and what is left.** A job reads its table of mounts as it takes a folder. On other file systems the refusal remains, until `job-*` is deleted. NFS and Lustre were tested only as lines of that table.

**Tests.** Cases `checkpoints/dead_owner_lives` and `copy_in_use`, and `unit/mounts_test.cpp`. The form `unknown` of the first is expected to fail.
