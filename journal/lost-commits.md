# Commits that the journal names and the history lacks

The work between `b46cdb6` and `fb3e3b2` was made in many commits, of which only the last state was kept. `fb3e3b2` is that state.
Any hash in this folder that `git show` does not know, such as `508cb60`, `7f1d497` or `d68e018`, is one of its drafts.
Figures that name one were measured on that draft, and not again on `fb3e3b2`. The patches in `paths/` that were made against a draft may need adjusting.

## The first draft of 0.4.0

A first draft of this release was lost whole. Its one run of CI came too late to mend, and the commit that held it as a bundle was refused for a failure whose output was not kept.
The fixes of 0.4.0 were written again from a list of the bugs' names, and each bug was shown again first. A file in `bugs/` that speaks of "a draft" means this one, and what it says of it is from memory.

| What turned the draft red | What we took from it |
|---|---|
| A fix for `lock_all_handed_on` deadlocked eight tests of flushes among threads, which its author had not run | Run the existing tests of whatever a change touches, before it is merged |
| A cut pair that complained after 3.8 s held 11 sockets more, against a bound of 10. It showed only under the sanitizers | Run them there too |
| A case mounted a small disk over `/tmp`, which hid the installed copy. It passed where `TMPDIR` was elsewhere | A case may hide only folders that it made |
| The suite was run under `nohup`, so a launcher ignored the `SIGHUP` that a test sent it | The last two causes were likely, and never confirmed |
