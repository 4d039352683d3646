# Membership: what is still open

None of these loses data. No fix was tried for any of them; each was found by a tester (a model) or on real machines.

| Bug | What a user sees | Plan, and why it waits |
|---|---|---|
| `operator/late_handler` | A death ends the job if no rank sets a handler within 1 s | Start the grace at the first call that communicates. But a job without handlers would then compute on after a loss, for as long as it makes no such call |
| First dials | On 1,000 machines, a call between live machines can give `MPIX_ERR_UNREACHABLE` after 8 s | Give a link that never connected until `--expel-after`. That breaks the 10 s bound for a cut pair, and needs real machines to check |
| Mass silence, overload | Live machines take each other for silent, and can be expelled or resign | Let a lonely machine sweep the job faster |
| `operator/short_list`, `missed_end`, `rival_aborts`, `guide/false_loss` | The closing list misses or adds ranks, or hosts differ in status | Keep news flowing during the farewell |
| `grey/carrier_flapping` | Flaps of under 2 s can fail calls | The cause is the kernel's `arp_evict_nocarrier` |
