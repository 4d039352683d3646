# The baseline

The tag `baseline` is commit `5c015167fea1b45c37fc4f43c2a27acceb3a8542`, the first that was shown to do the whole job. Later speed is measured against it.

It ran the ensemble on 11 real one-core machines (44 ranks, 256 MiB windows, `--members 66 --steps 200`), once undisturbed and once with the machine of
rank 0 and of the queue destroyed mid-run. Both gave the answer `6115208263d3e0b0`.

| | No fault | One machine destroyed |
|---|---|---|
| Operations a second | 55,789 | 38,943 |
| Longest wait between two steps | 0.14 s | 3.69 s |
| Wait in the final gathering | 0.02 s | 13.3 s |

The gathering is a collective, and by contract those wait for the silent machine's expulsion, 30 s after the fault.
