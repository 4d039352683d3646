# What the check wrote was not synced by its host

Found by a tester (a model).

**How it showed.** On three hosts, 4 of 6 archives were synced only by another host.

**Cause.** Each host synced before the check.

**Fix.** The first machine kills what the check left running, and syncs again.

**Cost.** A second walk of the folder.

**Tests.** `ensemble/check_unsynced`.
