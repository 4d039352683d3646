# A sync succeeded and flushed nothing

Found by testers of the system, the clients and restores (models).

**How it showed.** After a failed sync, the next one and the close succeeded. After the manual's recovery from a merger's death, the reopened file's sync flushed nothing.

**Cause.** A flag skipped the flush unless this handle had written since the last attempt.

**Fix.** The flag is gone: a writable file is always flushed. The first failure is kept and returned from then on, because Linux reports a write-back error once and drops the pages, so a retry would succeed.

**Cost.** Ranks that wrote nothing now call `fdatasync` too. A file whose flush has failed must be reopened.

**Tests.** `system/sync_again`, `restores/reopened_sync`.
