# Full paths: what is still open

Testers (models) saw this in trying to break [the fix for full links](full_link.md). No fix has been tried.

- The log can say that a link "is full at 0.0 Mbit/s". The figure counts only what was acted on in the last second.
