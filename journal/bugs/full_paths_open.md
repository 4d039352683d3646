# Full paths: what is still open

The waits are the price of [the fix for full links](full_link.md), since a shorter one expelled healthy hosts in jobs with no fault. Each has a test that is expected to fail.

| What a user sees | Test |
|---|---|
| A silence is noticed later, by the time in the queue: up to 7.3 s in 20 seeds | `test_a_power_loss_behind_a_full_link_is_noticed_within_5_s` |
| Calls between a pair that cannot talk fail after 27 s, in place of 8 | `links/full_pair` |
| A late host stays until its kernel has [sent what it had taken](sick_with_bulk.md): over 60 s with buffers of 4 MB at 256 kbit/s | `links/sick_holder-late-roomy` |
| A host that [loses only large packets](no_witness.md) stays | `links/no_witness-large` |

A tester (a model) also saw the log say that a link "is full at 0.0 Mbit/s". The figure counts only what was acted on in the last second. No fix has been tried.
