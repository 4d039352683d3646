# Two faults in sharing a link (open)

Found by a tester (a model). The causes come from reading, and no fix was tried. Both cases are expected to fail.

| Case | How it shows | Cause |
|---|---|---|
| `waits/unequal_shares` | Of eight ranks that fill a link, one that puts 32 KiB at a time gets eight times the share of each other | `Backlogs::note_sent` takes a rank without long records for one with short epochs, however much it sends. It then passes the line |
| `waits/held_behind_bulk` | After a long put to a paused host, a rank's put to a healthy one leaves up to a second late | Its outbox stops at 128 KiB of backlog, but later records may pass only from 512 KiB on, or once the link counts as stalled |
