# A newcomer's trial of 0.6.0

A tester who had written none of the code or the manual read the shortened users' pages, and followed them. The commit was `5fc48a07`. The package, the example's losses and the last release's listings ran again at `45c276f3`.
All machines were stand-ins on six cores of a busy Debian 12 host, so no time was judged. Most trials ran once. Every verdict here is model-labelled.

**No job gave other bits than its calm run, hung, or had a wrong status. Every command that was run worked as printed.** The finds are gaps in the manual, and two blemishes.

## What was tried

| Subject | Trials | Result |
|---|---|---|
| A fresh clone | `make`, the README's job, `make demo`, and `make test` with three paths in `PYTEST_FLAGS` | Both demos gave the same bits, and 36 tests passed. The compiler's cache was warm. |
| The package | `make package` and `cmake --install`, each with the build tree moved away afterwards. The package was unpacked into a private folder, and `apt-get -s` accepted it. | Both demos ran from the package, and the listings of the guide, `new-ranks.md`, `repairing.md` and `unchanged-models.md` from the prefix. |
| The main job, from the package | 32 members: calm, a holder killed, a machine crashed, a machine silent | `ccfe5ce228088f50` each time |
| The listings of 0.5.0 (`4e57cece`) | Its guide's four programs with and without `die`, its checkpoint commands, and its first ensemble with its own `lorenz.f90` | The printed output and statuses. All six final states matched a calm run's. |
| Programs that 0.5.0 linked | After 0.6.0 was installed over it, and from another prefix | They ran. From another prefix they needed `LD_LIBRARY_PATH`, as `upgrading.md` says. |
| Folders that 0.5.0 wrote | A checkpoint folder, an ensemble with 2 of 12 members done, and the example with two members half way | All went on. The example gave 0.5.0's answer, and the six members that were compared matched. |
| Stored samples | The 20 tests that open checkpoint folders 1 and 2, ensemble folders 1 and 2, the example's saves 2, 3 and 4, and those of queues, mirrored windows and State | All passed. |

## Two models from the manual alone

Both use teams, State and a queue, and both ran at the first try. The Fortran one has `use mpi`, a protected section of an allocatable array, a random generator's seed, and halos put under locks into its own array. The Python one makes and protects a new array in each step. Its calls' arguments came from the docstrings, as the manual directs.

| Fault | Fortran | Python |
|---|---|---|
| A killed rank | Same bits, with and without a save | Same bits, without a save |
| A crashed machine under all three teams | Same bits, from saves | The same |
| A silent machine | Same bits, with and without a save | Same bits, from a save |
| `SIGTERM` with `--checkpoint-dir`, and the same command again | 75, then the same bits | The same |
| A crash, a pause and `SIGTERM`; then a second job with `tidelock add`, a drain and a silence of 8 s | 75, then the same bits | The same |

Tasks of about 6 s often made no save by themselves, as `state.md` allows. So these trials call `tidelock save` before the fault.

One stop took about 7 s. Its events show that the last team had waited for a core for nine tenths of the job, beside other work. In 24 further stops after a crash and during a pause, the job exited with 75 within 1.5 s.

## Finds

| Find | Outcome |
|---|---|
| The README gave the halo's 2.6 times for "one host". That figure is for four stand-ins, and within one machine it is 1.5. | The row says so. |
| The README's first job prints nothing, and the page did not say where its result is. | It names `storms.txt`. |
| The guide's Fortran listing did not define `long` or `team`, and its commands named no folder. | Added |
| No page said where an installation has the storm-surge program. | `ensemble.md` does. |
| Python's constants, the need for a virtual environment, and a line on PID namespaces were missing or obscure. | Reworded |
| `tidelock status` shows `0 operations, 0 epochs` for the guide's job, whose ranks put directly within their machines. Across machines, or on a program's own array, it counts them. | `watching.md` says so. The count is unchanged. |
| Installing over 0.5.0 leaves 20 or so old pages in `share/doc/tidelock/docs`, such as `health.md`. | Left. `cmake --install` removes only the example's old sources. |

## Not tried

- `pip install mpi4py`, since the host could not reach PyPI. The Python model ran on Debian's mpi4py 3.1.4, as `.ci/mpi4py.sh` builds it, though the manual asks for 4.
- Installing the package into the system, a build with a cold cache or missing packages, and the ways with conda and Spack.
- Real hosts, ssh, Slurm and PBS, so also the batch scripts of both manuals. The recipes for MITgcm and ROMS.
- The whole test suite.
