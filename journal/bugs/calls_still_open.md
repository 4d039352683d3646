# Bugs of the calls that are still open

Found by testers (models). No fix was tried: time ran out. Their cases are expected to fail.

| Case | What a user sees | Cause, and what a fix needs |
|---|---|---|
| `scale/revokes` | Every rank grows with every revocation in the job | Revocations go to everybody, and are never forgotten. They would have to name their members |
