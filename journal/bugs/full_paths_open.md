# Full paths: what is still open

Testers (models) saw these in trying to break [the fix for full links](full_link.md). No fix has been tried.

- `--join` and `tidelock status` got no answer from a host behind a full link of 1 Mbit/s with a queue of 2 s. They allow 2 to 5 s for several round trips. `links/late_status` shows it for the status, and is expected to fail.
- The log can say that a link "is full at 0.0 Mbit/s". The figure counts only what was acted on in the last second.
