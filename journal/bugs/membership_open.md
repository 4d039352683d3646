# Membership: what is still open

Each was found by a tester (a model) or the simulator.

| Bug | What a user sees | Why it stays |
|---|---|---|
| `operator/abort_expelled` | With `--self`, the majority exits 0 | [No fix exists](aborts_behind_a_cut.md) |
| `operator/rival_aborts` | Two aborts across a cut of over 2.5 s give hosts different statuses, neither 0 | To agree, every abort beside a silent host would wait for `--expel-after`. A last word on the lifelines, which the kernel would repeat, is untried |
| `network/cut_pair` | Calls across a cut pair wait up to 10 s | Nobody has crashed, and a shorter limit fails calls on slow streams. We tried 3.2 s in place of 8: the longest call took 4.0 s, but 3 of 40 seeds of `full-link` then suspected a machine with no fault. Relaying such a link is untried. The relays for crowds could carry it, but only with 16 KiB under way |
| `network/carrier_flapping` | Flaps of under 2 s can fail calls | The kernel's `arp_evict_nocarrier` leaves no packet through in a short gap. Only root can change it. The case slows the kernel's retries, so that none falls in a gap by luck |
| A machine that wakes after the others have left (`--patient`, seed 2138) | With no handler on a window, its calls wait `--expel-after` from its waking | It sees just what a short cut would show |
| A machine of a job of over 64 that is silent from the start | It is noticed after 11.6 s | Starting ranks only once all have been heard is untried |
| Heavy loss | Calls can pass 5 s | No fix was tried |
