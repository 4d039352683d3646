# Small bugs that are still open

Found by models that tested or read the code. No fix was tried. Their cases, in `tests/cases/remains`, are expected to fail.

| Case | What a user sees | Cause |
|---|---|---|
