# Commits that the journal names and the history lacks

The work between `b46cdb6` and `fb3e3b2` was made in many commits, of which only the last state was kept. `fb3e3b2` is that state.
Any hash in this folder that `git show` does not know, such as `508cb60`, `7f1d497` or `d68e018`, is one of its drafts.
Figures that name one were measured on that draft, and not again on `fb3e3b2`. The patches in `paths/` that were made against a draft may need adjusting.
