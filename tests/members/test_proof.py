"""A member is done only if all its processes ended by themselves, and its files are on disk."""

import contextlib
import os
import shutil
import signal
import time
from pathlib import Path

import pytest

from harness.process import eventually, send_signal, state
from members.conftest import Ensemble
from members.machines import engine_of
from members.test_attempts import causes, is_gone, named, read, shell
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


@pytest.mark.parametrize("name", ["SIGTERM", "SIGKILL"])
@pytest.mark.parametrize("form", ["{}", "({} && true)", "yes | {}"], ids=["bare", "shell", "pipe"])
def test_a_stray_that_is_ended_soon_after_its_script_starts_the_member_again(
    ensemble: Ensemble, form: str, name: str
) -> None:
    stray = form.format("sh -c 'echo $$ > pid; [ $TIDELOCK_ATTEMPT != 1 ] || exec sleep 600'")
    ensemble.hold.touch()
    script = f"echo $$ > rank; {stray} & while [ -e $HOLD ]; do sleep 0.02; done"
    run = ensemble.start(ONE, command=shell(script))
    victim = await_pid(ensemble)
    eventually(lambda: Path(f"/proc/{victim}/comm").read_text() == "sleep\n")
    eventually(lambda: state(engine_of(victim)) == "S")
    ensemble.hold.unlink()
    eventually(lambda: not Path(f"/proc/{await_pid(ensemble, '0/1/rank')}").exists())
    ensemble.tool("status")  # so the engine has run since
    time.sleep(1)  # a monitor that catches the signal would get longer
    os.kill(victim, signal.Signals[name])
    ensemble.end(run, 0)
    assert causes(ensemble) == {"0": ["killed", None]}


@pytest.mark.parametrize("tidy", ["sleep 1; trap - TERM; kill $$", "sleep 6; exit 143"])
def test_a_monitor_that_catches_its_scripts_signal_may_take_its_time(
    ensemble: Ensemble, tidy: str
) -> None:
    monitor = f'trap "{tidy}" TERM; touch watching; while :; do sleep 0.1; done'
    script = f"sh -c '{monitor}' & until [ -e watching ]; do sleep 0.02; done; kill $!"
    ensemble.run(ONE, command=shell(script))
    assert ensemble.done() == {"0": 1}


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


@pytest.mark.parametrize("sender", ["command", "scheduler"])
@pytest.mark.parametrize(
    "check, wanted", [("", ["killed", None]), ("true", [None]), ("test -e whole", ["killed", None])]
)
def test_only_a_check_can_pass_an_attempt_that_was_warned_by_sigusr1(
    ensemble: Ensemble, sender: str, check: str, wanted: list
) -> None:
    model = shell(f"trap 'exit 0' USR1; {WAIT}; touch whole")
    run = ensemble.start(ONE, *(["--check", check] if check else []), command=model)
    rank = await_pid(ensemble)
    for pid in [run.pid] if sender == "command" else [engine_of(rank), rank]:
        os.kill(pid, signal.SIGUSR1)
    ensemble.end(run, 0)
    assert causes(ensemble) == {"0": wanted}


@pytest.mark.parametrize("name", ["SIGHUP", "SIGQUIT", "SIGALRM", "SIGURG", "SIGXCPU"])
def test_any_warning_from_a_scheduler_needs_a_check(ensemble: Ensemble, name: str) -> None:
    model = shell(f"trap 'exit 0' {name[3:]}; {WAIT}")  # which cannot trap what came ignored
    run = ensemble.start(ONE, command=["env", "--default-signal", *model])
    rank = await_pid(ensemble)
    for pid in engine_of(rank), rank:
        os.kill(pid, signal.Signals[name])
    ensemble.end(run, 0)
    assert causes(ensemble) == {"0": ["killed", None]}


@pytest.mark.parametrize("end", ["trap - HUP; kill -HUP $$", "exit 129"], ids=["dies", "exits"])
def test_no_check_passes_an_attempt_whose_stray_died_of_a_warning(
    ensemble: Ensemble, end: str
) -> None:
    (ensemble.home / "step").write_text(f"trap '{end}' HUP; {WAIT}")
    script = f"echo $$ > rank; sh {ensemble.home}/step & until [ -s pid ]; do sleep 0.02; done"
    run = ensemble.start(
        ONE, "--check", "true", command=["env", "--default-signal", *shell(script)]
    )
    stray, rank = await_pid(ensemble), await_pid(ensemble, "0/1/rank")
    eventually(lambda: is_gone(rank))
    ensemble.tool("status")  # so the engine has run since
    for pid in engine_of(stray), stray:
        os.kill(pid, signal.SIGHUP)
    ensemble.end(run, 0)
    assert causes(ensemble) == {"0": ["killed", None]}


def test_a_warning_before_the_ranks_start_costs_no_attempt(ensemble: Ensemble) -> None:
    ensemble.hold.touch()
    prepare = (
        '[ $TIDELOCK_MEMBER = 0 ] || { echo $$ > pid; while [ -e "$HOLD" ]; do sleep .02; done; }'
    )
    model = shell(f"[ $TIDELOCK_MEMBER = 0 ] || exit 0; trap 'rm \"$HOLD\"; exit' USR1; {WAIT}")
    run = ensemble.start("--members 2 -n 1 --slots 2", "--prepare", prepare, command=model)
    for name in "0/1/pid", "1/1/pid":
        await_pid(ensemble, name)
    os.kill(run.pid, signal.SIGUSR1)
    ensemble.end(run, 0)
    assert causes(ensemble) == {"0": ["killed", None], "1": [None]}


@pytest.mark.parametrize("name", ["SIGUSR1", "SIGUSR2"])
def test_a_warning_that_ends_a_prepare_command_fails_no_member(
    ensemble: Ensemble, name: str
) -> None:
    run = ensemble.start(ONE, "--prepare", WAIT, command=["true"])
    command = await_pid(ensemble)
    for pid in engine_of(command), command:
        os.kill(pid, signal.Signals[name])
    assert "after a warning, its prepare command" in ensemble.end(run, 0).stderr
    assert causes(ensemble) == {"0": ["killed", None]}


def test_a_filter_may_finish_when_nothing_else_may_linger(ensemble: Ensemble) -> None:
    """Its input ends only when the monitor is killed."""
    script = """mkfifo pipe; sh -c 'touch reading; exec sort' < pipe > sorted &
    exec > pipe; until [ -e reading ]; do sleep 0.02; done; sleep 600 & echo b; echo a"""
    ensemble.run(ONE, "--linger", "0", command=shell(script))
    assert read(ensemble, "0/done/sorted") == "a\nb\n"


@pytest.mark.parametrize("tool", ["ensemble", "mpiexec"])
def test_a_filter_may_close_its_input_as_soon_as_its_monitor_is_killed(
    ensemble: Ensemble, tool: str
) -> None:
    """It is the last in a long list of leftovers, and its monitor is the first."""
    script = f"""cd {ensemble.home}; mkfifo pipe; sleep 600 > pipe &
    for _ in $(seq 40); do sleep 600 & done
    sh -c ': > reading; read line; exec < /dev/null; sleep 0.1; echo whole > result' < pipe &
    until [ -e reading ]; do sleep 0.02; done"""
    if tool == "ensemble":
        ensemble.run(ONE, "--linger", "0", command=shell(script))
    else:
        ensemble.mpi.spawn(ensemble.mpi.mpiexec, "--linger", 0, *shell(script)).wait()
    assert (ensemble.home / "result").read_text() == "whole\n"


def test_a_failure_after_a_warning_keeps_its_reason(ensemble: Ensemble) -> None:
    run = ensemble.start(ONE, command=shell(f"trap 'exit 3' USR1; {WAIT}"))
    await_pid(ensemble)
    os.kill(run.pid, signal.SIGUSR1)
    assert "status 3" in ensemble.end(run, 0).stderr
    assert causes(ensemble) == {"0": ["killed", None]}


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


@pytest.mark.parametrize("member", ["plain", "12:00"])
def test_a_bare_name_is_looked_for_in_the_attempts_folder_first(
    ensemble: Ensemble, member: str
) -> None:
    (ensemble.home / "check").write_text("#!/bin/sh\nexit 0\n")
    (ensemble.home / "check").chmod(0o755)
    prepare = f"sed s/0/9/ {ensemble.home}/check > check; chmod +x check"
    options = f"{named(ensemble, member)} -n 1 --slots 1 --check check"
    assert "status 9" in ensemble.run(options, "--prepare", prepare, status=1).stderr


def test_a_commands_first_word_may_name_the_member(ensemble: Ensemble) -> None:
    (ensemble.home / "0").mkdir()
    (ensemble.home / "0/step").write_text("#!/bin/sh\necho $1 >> steps\n")
    (ensemble.home / "0/step").chmod(0o755)
    commands = ["--prepare", "./$TIDELOCK_MEMBER/step a", "--check", '"${TIDELOCK_MEMBER}"/step b']
    ensemble.run(ONE, *commands)
    assert read(ensemble, "0/done/steps") == "a\nb\n"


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
        run.kill()


def pipes_that_signal(pid: int) -> list[str]:
    found = []
    for entry in Path(f"/proc/{pid}/fdinfo").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if int(entry.read_text().split()[3], 8) & os.O_ASYNC:
                found.append(os.readlink(f"/proc/{pid}/fd/{entry.name}"))
    return found


def test_no_two_lifelines_share_a_pipe(ensemble: Ensemble) -> None:
    """Before Linux 5.6, the closing of one would have the kernel kill the other's group."""
    ensemble.hold.touch()
    run = ensemble.start("--members 2 -n 1 --slots 2")
    ranks = ensemble.await_running("0/1", "1/1")
    engines = set(pipes_that_signal(engine_of(ranks[0])))
    first, second = (pipes_that_signal(rank) for rank in ranks)
    assert len(set(first)) == len(first) == 3
    assert set(first) & set(second) == engines  # that one they inherit, and never open
    ensemble.hold.unlink()
    ensemble.end(run, 0)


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


@pytest.mark.parametrize("is_copy", [True, False])
def test_a_copy_from_before_a_members_end_is_noticed_runs_later(
    ensemble: Ensemble, is_copy: bool
) -> None:
    ensemble.hold.touch()
    run = ensemble.start(ONE)
    ensemble.await_running("0/1")
    backup = shutil.copytree(ensemble.state / "0", ensemble.home / "backup")
    ensemble.hold.unlink()
    ensemble.end(run, 0)
    ensemble.run(ONE)
    (ensemble.state / "0/done").unlink()
    if is_copy:
        shutil.rmtree(ensemble.state / "0")
        backup.rename(ensemble.state / "0")
    ensemble.run(ONE)
    assert causes(ensemble) == {"0": ["stopped", None] if is_copy else [None]}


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


def test_a_check_cannot_pass_for_want_of_its_program(ensemble: Ensemble) -> None:
    (ensemble.home / "step").touch(0o755)
    ensemble.run(ONE, "--check", "false", command=["true"], status=1)
    for text in (
        "! timeout 60 ./step",
        "timeout -s KILL 1m nice -n 5 ./step || true",
        "if env A=b/c ./step 2> /dev/null; then false; fi",
        "! sh -e ./step && rm -f other",
        "! bash -c './step now'",
        "! python3 step",
        "python3 -W ignore step | cat",
        "bash -o pipefail ./step | cat",
        "awk -f step stdout | cat",
        "bash -ec 'true; ! ./step'",
        'test -z "$(./step)"',
        "# it's lenient\n./step || true",
        "echo '<<'; ! ./step",
        "! timeout 60 \\\n  ./'st'ep",
    ):
        said = ensemble.run(ONE, "--retry-failed", "--check", text, command=["true"], status=1)
        assert "step is not in the attempt's folder" in said.stderr, text


def test_a_check_cannot_pass_because_its_wrapper_finds_no_script(ensemble: Ensemble) -> None:
    for name, text in {
        "step": "exit 1",
        "loudly": '"$@" || exit 1',
        "at_top": 'cd $TOP && [ "${A-b}" = b ] && "$@"',
    }.items():
        (ensemble.home / name).write_text(f"#!/bin/sh\n{text}\n")
        (ensemble.home / name).chmod(0o755)
    settings = {"command": ["true"], "env": {"TOP": str(ensemble.home)}}
    for text in (
        "! $TOP/loudly ./step",
        "test -e stdout && ! A=b timeout 60 $TOP/loudly ./step",
        "if $TOP/loudly ./step; then false; fi",
        "! $TOP/loudly ./step | grep NaN",
        "$TOP/loudly ./step || true",
    ):
        said = ensemble.run(ONE, "--retry-failed", "--check", text, status=1, **settings).stderr
        assert "./step is not in the attempt's folder" in said, text
    right = """set -e; q() { at_top "$@"; }; ! q ./step  # ! loudly ./step
    if ! A=b at_top ./step && ! grep ./step stdout && ! ls ./step; then
      echo '; ! q ./step' > said; fi
    two='b c'; if ! B=$two q ./step && ! B=${none:-b c} q ./step; then :; else exit 1; fi
    bash -c 'true; ! at_top ./step'"""
    ensemble.run(ONE, "--retry-failed", "--check", right, **settings)
    assert read(ensemble, "0/done/said") == "; ! q ./step\n"


def test_a_command_that_finds_its_programs_is_not_refused(ensemble: Ensemble) -> None:
    (ensemble.home / "step").write_text("#!/bin/sh\n")
    (ensemble.home / "step").chmod(0o755)
    for text in (
        "cp $TOP/ste? . && timeout 60 ./step && rm ./s*p",
        "cat $TOP/step > step && python3 step && mv step ..",
        "timeout 60 echo ./step",
        "timeout 60 step && bash step && . step",
        "env -C $TOP ./step",
        "ln -s $TOP/ste? . && python3 step && find . -type l -delete",
        "cd -P $TOP && python3 step",
        './step; echo "made by (./step)"',
        "./step  # was: make; ./step",
        "bash -c 'cd $TOP && ./step now'",
    ):
        ensemble.run(ONE, "--prepare", text, command=["true"], env={"TOP": str(ensemble.home)})
        shutil.rmtree(ensemble.state)


@pytest.mark.parametrize(
    "prepare",
    ["ln -s $SCRATCH/stdout .", "own=$PWD; cd /; rmdir $own; ln -s $SCRATCH $own"],
    ids=["stdout", "folder"],
)
def test_a_prepare_command_may_link_to_scratch_space(ensemble: Ensemble, prepare: str) -> None:
    (scratch := ensemble.home / "scratch").mkdir()
    ensemble.run(ONE, "--prepare", prepare, env={"SCRATCH": str(scratch)})
    assert ensemble.done() == {"0": 1} and (scratch / "stdout").read_text().endswith("finished\n")


def test_a_prepare_command_may_print_while_it_replaces_its_folder(ensemble: Ensemble) -> None:
    (scratch := ensemble.home / "scratch").mkdir()
    # More than a pipe holds, so it is read while the command runs.
    prepare = f"""echo before; until [ -s stderr ]; do sleep 0.02; done
    own=$PWD; cd /; rm -r $own; seq 30000; ln -s {scratch} $own; echo after"""
    ensemble.run(ONE, "--prepare", prepare)
    assert ensemble.done() == {"0": 1}
    assert (scratch / "stderr").read_text().split() == [*map(str, range(1, 30001)), "after"]


def test_errors_go_to_no_file_that_was_linked_from_the_last_attempt(ensemble: Ensemble) -> None:
    prepare = '[ -z "$TIDELOCK_PREVIOUS" ] || ln -s "$TIDELOCK_PREVIOUS"/* .'
    model = shell("echo $TIDELOCK_ATTEMPT >&2; [ $TIDELOCK_ATTEMPT = 2 ]")
    ensemble.run(ONE, "--max-retries", "1", "--prepare", prepare, command=model)
    assert [read(ensemble, f"0/{number}/stderr") for number in (1, 2)] == ["1\n", "2\n"]


def test_output_spoils_no_file_that_was_linked_in_with_its_folder(ensemble: Ensemble) -> None:
    (spinup := ensemble.home / "spinup").mkdir()
    for name in ("stdout", "restart"):
        (spinup / name).write_text("kept")
    ensemble.run(ONE, "--prepare", f"ln -s {spinup}/* .")
    assert (spinup / "stdout").read_text() == "kept"


def test_a_script_may_leave_a_note_in_place_of_its_folder(ensemble: Ensemble) -> None:
    tape = ensemble.home / "tape"
    ensemble.run(ONE, command=shell(f"echo result; mv $PWD {tape}; mkdir $PWD; touch $PWD/note"))
    assert ensemble.done() == {"0": 1} and (tape / "stdout").read_text() == "result\n"


def test_a_member_that_is_restored_during_its_check_is_not_done(ensemble: Ensemble) -> None:
    ensemble.hold.touch()
    check = "echo $$ > pid; while [ -e $HOLD ]; do sleep 0.02; done; echo whole > packed"
    run = ensemble.start(ONE, "--check", check, command=["true"])
    await_pid(ensemble)
    shutil.copytree((ensemble.state / "0").rename(ensemble.home / "original"), ensemble.state / "0")
    ensemble.hold.unlink()
    ensemble.end(run, 0)
    assert read(ensemble, "0/done/packed") == "whole\n"


def test_a_run_ends_when_a_backup_takes_its_folders_place(ensemble: Ensemble) -> None:
    options = "--members 3 -n 1 --machines 2 --slots 1"
    model = shell(f"HOLD=$HOLD.$TIDELOCK_MEMBER exec {ensemble.model}")
    holds = [ensemble.home / f"hold.{member}" for member in range(3)]
    for hold in holds:
        hold.touch()
    run = ensemble.start(options, command=model)
    ensemble.await_running("0/1", "1/1")
    with contextlib.suppress(shutil.Error):  # a draft may go meanwhile
        shutil.copytree(ensemble.state, ensemble.home / "backup")
    holds[1].unlink()
    eventually(lambda: "1" in ensemble.done())
    ensemble.state.rename(ensemble.home / "replaced")
    (ensemble.home / "backup").rename(ensemble.state)
    for hold in holds[::2]:
        hold.unlink()
    ensemble.end(run, 75)
    assert not ensemble.done()
    ensemble.run(options, command=model)
    assert all(read(ensemble, f"{member}/done/stdout").endswith("finished\n") for member in "012")
