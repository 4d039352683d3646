"""Shows that the history checker can fail: breaks a scratch copy of Tidelock in four ways.

    PYTHONPATH=tests python3 -m history.mutations [NAME ...]
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from harness.launcher import ROOT, Launcher
from history.run import run

SEEDS = range(1, 7)

# For each: the checker's rule that must catch it, and edits as (file, text, replacement).
MUTATIONS = {
    "remove-the-fence": (
        "fence",
        [
            (
                "src/protocol/rma/reclaim.cpp",
                "holder.state = Epoch::State::kRevoking;",
                """target.ledger.file(holder.writer, holder.origin, holder.cause, false);
                   target.lock.remove(holder);
                   target.ledger.close(holder.writer);
                   holder.mode = wire::Mode::kActive;
                   deferred_.emplace(target.rank, target.window);
                   return;""",
            )
        ],
    ),
    "acknowledge-before-applying": (
        "bytes",
        [
            (
                "src/protocol/rma/server.cpp",
                "bool Server::operate(Epoch& epoch, Bytes body) {",
                """bool Server::operate(Epoch& epoch, Bytes body) {
                     static std::vector<std::byte> late;
                     static Key where;
                     if (Bytes peek = body;
                         wire::take<wire::Operation>(peek)->action == wire::Action::kPut) {
                       Target* earlier = find_target(where.first, where.second);
                       if (earlier != nullptr && operation_->decode(late)) {
                         operation_->apply(*earlier->memory, nullptr);
                       }
                       late.assign(body.begin(), body.end());
                       where = {epoch.target->rank, epoch.target->window};
                       return true;
                     }""",
            )
        ],
    ),
    "widen-a-range": (
        "ranges",
        [
            (
                "src/protocol/rma/ledger.cpp",
                "owner.ranges->assign(start, end,",
                "owner.ranges->assign(start, end + 8,",
            )
        ],
    ),
    "split-an-element": (
        "element",
        [
            (
                "src/mpi/rma/transfer.cpp",
                "/ element * element);\n    std::int64_t bytes",
                "- 4);\n    std::int64_t bytes",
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
    command = ["ninja", "-C", tree / "build", "-j", jobs, "mpiexec", "history.workload"]
    built = subprocess.run(command, capture_output=True, text=True)
    assert built.returncode == 0, built.stdout
    for path, source in originals.items():
        path.write_text(source)


def is_caught(name, rule, build):
    for seed in SEEDS:
        with tempfile.TemporaryDirectory() as folder, Launcher(build) as launcher:
            audit = run(launcher, Path(folder), seconds=40, seed=seed)
        found = [violation for violation in audit.violations if violation.startswith(rule)]
        if found:
            print(f"{name}: caught in history {seed}, {len(found)} times. {found[0]}", flush=True)
            return True
    print(f"{name}: NOT caught in {len(SEEDS)} histories", flush=True)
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
