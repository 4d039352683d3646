# A comment after a member's name made a new member

Found by a tester (a model).

**How it showed.** `warm  # looks good` ran a done member again, under that whole line as its name.

**Cause.** Only whole lines were comments.

**Fix.** A `#` that stands alone begins a comment anywhere.

**Cost.** A name cannot hold such a `#`.

**Tests.** `ensemble/member_comment`.
