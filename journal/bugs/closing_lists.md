# Wrong closing lists, and statuses that differed

**Found by** testers of the operator's tools and of the guide (models).

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `operator/missed_end`, also `plain` | After a cut of 3 s at the end, hosts were listed as crashed, or exited 0, 1, 1 | Machines left after 2.5 s, and their closes passed for crashes | They stay until their links have the status, up to `--expel-after`. A link that others still hear is left to those |
| `operator/short_list` | Ranks killed just before an abort were missing | News stopped with the abort | Deaths by a signal are still told, until ranks are dismissed |
| `guide/false_loss` | A rank that had finished was listed as lost | Every unreachable machine was listed | Not if its ranks are known to have ended |

**Cost.** A host that falls silent after its ranks have ended delays its neighbours' exit by up to `--expel-after`.
