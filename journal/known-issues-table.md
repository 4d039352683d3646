# One table of known issues, and shorter pages for operators

**The problem.** Known issues stood in three places: 29 bundles in the README, 58 entries under "Known issues" on the limits page, and others among that page's limits or on the page of their feature. One entry could hold several unrelated faults, and few said what to do.
The pages on operating Tidelock and on the parts of MPI had 26,000 words, and the changelog 10,900.

## The list

A model went through those three places, `tests/cases/open`, and every test that is marked as expected to fail. [The page](../docs/known-issues.md) now has a row for each fault.

- Some faults with a test that is expected to fail were in neither list. The old copy of a mirrored window that a paused machine can serve was told only on that feature's page. Others were filed as limits, such as a save that `scancel` loses under a direct `srun`.
- Most remedies are what the case's `control` does. The others follow from the cause, and were not run.

## The other pages

| Option | Outcome |
|---|---|
| Keep each sentence, and write tersely | Tried in [an earlier cut](left-out-of-the-manual.md), and newcomers could not read the result |
| Delete corner cases | Loses facts that a bug report would need |
| **Keep each promise, command, event and error, and move thresholds, corner cases and JSON fields to the design pages** | Chosen. The pages have about 11,000 words with the list and the upgrade steps |

About 4,500 words are therefore moved and not gone, as are the glossary, the outside suites' results, and the upgrade steps of releases before 0.5.0.
The changelog's lists of fixes up to 0.5.0 were deleted, since [`bugs/`](bugs) has their causes. `git show 02f6aa48:CHANGELOG.md` has them.

## What was false

- The limits page said that a team never moves merely to finish sooner, and that the last teams are not spread over idle machines. Both had been built.
- Two pages said that Tidelock moves no running rank, and that health moves none. Teams that offer saves do move.
- Exit status 0 after a loss was said to need a survivor that noticed it, which does not hold for teams.
