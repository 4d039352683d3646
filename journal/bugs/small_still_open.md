# Small bugs that were open

This was a list of small bugs that models had found. It is empty, and [the manual](../../docs/known-issues.md) has all that are open.
