"""Shows that the checker can fail: breaks a scratch copy of Tidelock in four ways.

    PYTHONPATH=tests python3 -m audit.mutations [NAME ...]
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from audit.run import run
from audit.tickets.check import examine
from audit.trials import tickets
from harness.launcher import ROOT, Launcher

SEEDS = range(1, 7)
TRIAL = tickets("allocate", 20, 5, 30, "pause+kill+kill " * 3 + "kill+kill crash")

# For each: the promise that the checker must find broken, and edits as (file, text, replacement).
MUTATIONS = {
    "remove-the-fence": (
        "fencing",
        [
            (
                "src/protocol/rma/reclaim.cpp",
                "holder.state = Epoch::State::kRevoking;",
                """target.ledger.file(holder.writer, holder.origin, holder.cause, false,
                                      allowance_);
                   target.lock.remove(holder);
                   target.ledger.close(holder.writer);
                   holder.mode = wire::Mode::kActive;
                   target.lockless.push_back(holder);
                   schedule(target);
                   return;""",
            )
        ],
    ),
    "acknowledge-before-applying": (
        "true reads",
        [
            (
                "src/protocol/rma/server.cpp",
                "bool Server::operate(Epoch& epoch, Bytes body) {",
                """bool Server::operate(Epoch& epoch, Bytes body) {
                     static thread_local std::vector<std::byte> late;
                     static thread_local Key where;
                     if (Bytes peek = body;
                         wire::take<wire::Operation>(peek)->action == wire::Action::kPut) {
                       Target* earlier = find_target(where.first, where.second);
                       if (earlier != nullptr && Operation::scratch().decode(late)) {
                         Operation::scratch().apply(*earlier->memory, nullptr);
                       }
                       late.assign(body.begin(), body.end());
                       where = {epoch.target->rank, epoch.target->window};
                       return true;
                     }""",
            )
        ],
    ),
    "widen-a-range": (
        "exact reports",
        [
            (
                "src/protocol/rma/ledger.cpp",
                "const Run run = ascending(given);\n  Batch& batch",
                "Run run = ascending(given); run.length += run.count == 1 ? 8 : 0; Batch& batch",
            )
        ],
    ),
    "split-an-element": (
        "whole elements",
        [
            (
                "src/mpi/rma/transfer.cpp",
                "kFragmentBytes) / element * element;",
                "kFragmentBytes) - 4;",
            ),
            (
                "src/mpi/rma/transfer.cpp",
                "transfer.target.type->element,",
                "transfer.bytes > 64 ? Element::kUint32 : transfer.target.type->element,",
            ),
        ],
    ),
}


def build_mutant(tree, edits):
    """Builds the tree with the edits, and leaves its sources as they were."""
    originals = {tree / name: (tree / name).read_text() for name, _, _ in edits}
    for name, text, replacement in edits:
        source = (tree / name).read_text()
        assert source.count(text) == 1, f"{name} no longer has {text!r} exactly once"
        (tree / name).write_text(source.replace(text, replacement))
    jobs = str(len(os.sched_getaffinity(0)))
    command = ["ninja", "-C", tree / "build", "-j", jobs, "mpiexec", "audit.tickets"]
    env = os.environ | {"CCACHE_BASEDIR": str(tree)}
    built = subprocess.run(command, capture_output=True, text=True, env=env)
    assert built.returncode == 0, built.stdout
    for path, source in originals.items():
        path.write_text(source)


def is_caught(name, rule, build):
    for seed in SEEDS:
        with tempfile.TemporaryDirectory() as folder, Launcher(build) as launcher:
            run(launcher, TRIAL, seed, Path(folder))
            broken = examine(folder, TRIAL.limits).broken
        found = [f"{what} {subject}" for promise, subject, what in broken if promise == rule]
        if found:
            print(f"{name}: caught with seed {seed}, {len(found)} times. {found[0]}", flush=True)
            return True
    print(f"{name}: NOT caught in {len(SEEDS)} runs", flush=True)
    return False


def main():
    caught = []
    with tempfile.TemporaryDirectory() as scratch:
        tree = Path(scratch) / "tree"
        shutil.copytree(ROOT, tree, ignore=shutil.ignore_patterns("build", "build-*", ".git"))
        configure = ["cmake", "-S", tree, "-B", tree / "build", "-G", "Ninja"]
        subprocess.run(configure, check=True, stdout=subprocess.DEVNULL)
        for name in sys.argv[1:] or MUTATIONS:
            rule, edits = MUTATIONS[name]
            build_mutant(tree, edits)
            caught.append(is_caught(name, rule, tree / "build"))
    return int(not all(caught))


if __name__ == "__main__":
    sys.exit(main())
