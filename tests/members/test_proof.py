"""A member is done only if all its processes ended by themselves, and its files are on disk."""

import os
import shutil
import signal
import time

import pytest

from harness.process import eventually, send_signal, state
from members.conftest import Ensemble
from members.machines import engine_of
from members.test_attempts import causes, is_gone, read, shell
from members.test_losses import start_share

# Only first attempts wait.
WAIT = "echo $$ > pid; while [ $TIDELOCK_ATTEMPT = 1 ]; do sleep 0.02; done"
ONE = "--members 1 -n 1 --slots 1"


def await_pid(ensemble: Ensemble, name: str = "0/1/pid") -> int:
    return int(eventually(lambda: read(ensemble, name)))


@pytest.mark.parametrize("disguise", ["env -i", "setsid env -i", "timeout 60 env -i"])
def test_a_stray_is_awaited_whatever_it_sheds(ensemble: Ensemble, disguise: str) -> None:
    stray = f"{disguise} /bin/sh -c 'sleep 1.5; echo whole > result' > /dev/null 2>&1"
    ensemble.run(ONE, command=shell(f"{stray} & sleep 0.2"))
    assert read(ensemble, "0/done/result") == "whole\n"


def test_a_stray_that_is_killed_starts_the_member_again(ensemble: Ensemble) -> None:
    run = ensemble.start(ONE, command=shell(f"echo $$ > rank; sh -c '{WAIT}' &"))
    stray = await_pid(ensemble)
    eventually(lambda: is_gone(read(ensemble, "0/1/rank")))
    time.sleep(1)  # so the script cannot have sent the signal
    os.kill(stray, signal.SIGKILL)
    ensemble.end(run, 0)
    assert causes(ensemble) == {"0": ["killed", None]}


@pytest.mark.parametrize("ending", ["kill $!", "kill -9 $!", "trap '' TERM; kill 0"])
def test_a_script_may_end_its_own_monitor(ensemble: Ensemble, ending: str) -> None:
    script = f"sleep 600 & sleep 0.2; {ending}"
    ensemble.run(ONE, "--prepare", script, "--check", script, command=shell(script))
    assert "0" in ensemble.done()


@pytest.mark.whole_cores
@pytest.mark.parametrize("trap", ["", "trap 'exit 0' TERM; "], ids=["dies", "exits"])
@pytest.mark.parametrize("step", ["model", "--prepare", "--check"])
def test_sigterm_may_reach_children_first(ensemble: Ensemble, step: str, trap: str) -> None:
    words = [] if step == "model" else [step, trap + WAIT]
    run = ensemble.start(ONE, *words, command=["true"] if words else shell(trap + WAIT))
    engine = engine_of(child := await_pid(ensemble))
    os.kill(child, signal.SIGTERM)
    while not is_gone(child):
        time.sleep(0.001)
    time.sleep(0.02)
    os.kill(engine, signal.SIGTERM)
    ensemble.end(run, 75)
    assert causes(ensemble) == {"0": ["stopped"]}


@pytest.mark.parametrize("fate", ["late", "late-wrapped", "abort-0"])
def test_ranks_that_were_cut_short_make_no_member_done(ensemble: Ensemble, fate: str) -> None:
    (ensemble.home / "names").write_text(fate)
    model = ensemble.mpi.program("members/faulty")
    # The script reaps nothing for a while, so that any kernel tells how the model ended.
    command = shell(f"{model} & exec sleep 3") if fate == "late-wrapped" else [model]
    ensemble.run("--members-from names -n 2 --slots 2", command=command, status=1)
    assert causes(ensemble) == {fate: ["program"]}


def test_a_copy_of_a_running_attempts_folder_is_not_done(ensemble: Ensemble) -> None:
    ensemble.hold.touch()
    run = ensemble.start(ONE)
    ensemble.await_running("0/1")
    original = (ensemble.state / "0/1").rename(ensemble.home / "original")
    shutil.copytree(original, ensemble.state / "0/1")
    ensemble.hold.unlink()
    ensemble.end(run, 0)
    assert read(ensemble, "0/done/stdout").endswith("finished\n")


def test_an_attempt_is_previous_though_no_other_machine_heard_that_it_ran(
    ensemble: Ensemble, network
) -> None:
    net = network(3)
    ensemble.hold.touch()
    prepare = 'echo "$TIDELOCK_PREVIOUS" > previous; while [ -e $HOLD ]; do sleep 0.01; done'
    (ensemble.home / "prepare").write_text(f"#!/bin/sh\n{prepare}\n")
    (ensemble.home / "prepare").chmod(0o755)
    options = "--members 1 --prepare ./prepare"
    shares = [start_share(ensemble, net, host, options) for host in net.hosts]
    eventually(lambda: read(ensemble, "0/1/previous"))
    net.isolate(0)
    ensemble.hold.unlink()
    ensemble.await_running("0/1")
    for share, status in zip(shares, (75, 0, 0), strict=True):
        ensemble.end(share, status)
    assert read(ensemble, "0/2/previous") == f"{ensemble.state}/0/1\n"


def test_a_check_command_of_the_attempts_own_comes_before_its_template(ensemble: Ensemble) -> None:
    (ensemble.home / "check").write_text("#!/bin/sh\nexit 9\n")
    (ensemble.home / "check").chmod(0o755)
    prepare = f"sed s/9/0/ {ensemble.home}/check > check; chmod +x check"
    ensemble.run(ONE, "--prepare", prepare, "--check", "./check")
    assert ensemble.done() == {"0": 1}


@pytest.mark.parametrize("link", ["ln", "ln -s"])
def test_output_spoils_no_file_that_was_linked_from_the_last_attempt(
    ensemble: Ensemble, link: str
) -> None:
    prepare = f'[ -z "$TIDELOCK_PREVIOUS" ] || {link} "$TIDELOCK_PREVIOUS"/* .'
    model = shell("echo $TIDELOCK_ATTEMPT; [ $TIDELOCK_ATTEMPT = 2 ]")
    ensemble.run(ONE, "--max-retries", "1", "--prepare", prepare, command=model)
    assert [read(ensemble, f"0/{number}/stdout") for number in (1, 2)] == ["1\n", "2\n"]


def test_a_scripts_children_pause_and_die_with_their_machine(ensemble: Ensemble) -> None:
    run = ensemble.start(ONE, command=shell("echo $$ > rank; sleep 600 & echo $! > pid; wait"))
    child = await_pid(ensemble)
    agent = engine_of(engine_of(await_pid(ensemble, "0/1/rank")))
    ensemble.tool("fault", "pause", "--machine", "0", "--for", "2")
    eventually(lambda: state(child) == "T")
    eventually(lambda: state(child) != "T")
    send_signal([run.pid], signal.SIGSTOP)  # so only the kernel can clear up
    os.kill(agent, signal.SIGKILL)
    eventually(lambda: state(child) == "Z")
    run.kill()


@pytest.mark.unsanitized
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_scripts_children_die_with_an_engine_whose_agent_is_stopped(ensemble: Ensemble) -> None:
    run = ensemble.start(ONE, command=shell("echo $$ > rank; sleep 600 & echo $! > pid; wait"))
    child = await_pid(ensemble)
    agent = engine_of(engine := engine_of(await_pid(ensemble, "0/1/rank")))
    send_signal([run.pid, agent], signal.SIGSTOP)  # so only the kernel can clear up
    try:
        eventually(lambda: state(agent) == "T")
        os.kill(engine, signal.SIGKILL)
        eventually(lambda: state(child) == "Z", timeout=3)
    finally:
        os.kill(agent, signal.SIGKILL)
        eventually(lambda: state(child) == "Z")
        run.kill()


@pytest.mark.parametrize("copied, attempt", [("never", 2), ("running", 2), ("finished", 1)])
def test_a_record_without_its_link_counts_only_for_a_finished_folder(
    ensemble: Ensemble, copied: str, attempt: int
) -> None:
    ensemble.hold.touch()
    run = ensemble.start(ONE)
    ensemble.await_running("0/1")
    backup = shutil.copytree(ensemble.state / "0", ensemble.home / "backup")
    ensemble.hold.unlink()
    ensemble.end(run, 0)
    (ensemble.state / "0/done").unlink()
    if copied != "finished":
        shutil.rmtree(ensemble.state / "0")
        [mark] = ensemble.state.glob(".finished-*")
        mark.unlink()
    if copied == "running":
        backup.rename(ensemble.state / "0")
    ensemble.run(ONE)
    assert ensemble.done() == {"0": attempt}
    assert read(ensemble, "0/done/stdout").endswith("finished\n")


@pytest.mark.parametrize("option", ["--prepare", "--check"])
@pytest.mark.parametrize("text", ["true && A=b './my scripts/step'; true", "(./step) | cat"])
def test_a_later_program_that_only_the_starting_folder_has_is_named(
    ensemble: Ensemble, option: str, text: str
) -> None:
    (ensemble.home / "my scripts").mkdir()
    for name in ("step", "my scripts/step"):
        (ensemble.home / name).touch(0o755)
    said = ensemble.run(ONE, option, text, status=1).stderr
    assert "/step is not in the attempt's folder; give its absolute path" in said


@pytest.mark.parametrize(
    "prepare",
    ["ln -s $SCRATCH/stdout .", "own=$PWD; cd /; rmdir $own; ln -s $SCRATCH $own"],
    ids=["stdout", "folder"],
)
def test_a_prepare_command_may_link_to_scratch_space(ensemble: Ensemble, prepare: str) -> None:
    (scratch := ensemble.home / "scratch").mkdir()
    ensemble.run(ONE, "--prepare", prepare, env={"SCRATCH": str(scratch)})
    assert ensemble.done() == {"0": 1} and (scratch / "stdout").read_text().endswith("finished\n")
