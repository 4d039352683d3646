"""The command line of `tidelock ensemble`, the order of members, and their budgets."""

import json
import re
import shlex
import shutil
from pathlib import Path

import pytest

from harness.launcher import ROOT

SAMPLE = Path(__file__).parent / "sample-1"
SHOW = 'echo "$TIDELOCK_ATTEMPT ${TIDELOCK_CAUSE-none} ${TIDELOCK_PREVIOUS-none}" >> ../seen'


def script(text):
    return ["/bin/sh", "-c", text]


def test_each_member_runs_once_in_its_own_folder_and_world(ensemble):
    options = "--members 7 -n 3 --machines 3 --slots 2"
    for _ in range(2):
        assert ensemble.run(options).output == "tidelock: 7 of 7 members done\n"
        assert ensemble.done() == ensemble.attempts() == dict.fromkeys("0123456", 1)
    assert (ensemble.state / "6/done/stdout").read_text() == "running on 3\nfinished\n"


def test_named_members_start_in_order_and_may_be_added(ensemble):
    command = [*script('echo "$TIDELOCK_MEMBER $0" >> ../../../order'), ":"]
    for text in ("\ufeffwet year\r\n\r\ndry \r\n", "née\ndry\n-x\nwet year"):
        (ensemble.home / "names").write_bytes(text.encode())
        ensemble.run("--members-from names -n 1 --slots 1", command=command)
    assert (ensemble.home / "order").read_text("utf-8") == "wet year :\ndry :\nnée :\n-x :\n"


def test_control_characters_in_a_name_are_spelled_out(ensemble):
    name = "né\x1b[2J"
    for text, status, mentions in [(name, 1, 3), (f"{name}/", 2, 1)]:
        (ensemble.home / "names").write_bytes(text.encode())
        options = "--members-from names -n 1 --max-retries 0"
        said = ensemble.run(options, command=script("exit 3"), status=status).stderr
        assert "\x1b" not in said and said.count(r"né\x1b[2J") == mentions
    assert (ensemble.state / name).is_dir()


def test_a_wrong_command_is_refused_before_anything_is_made(ensemble):
    (ensemble.home / "names").write_text("a\nb\na\n")
    for options, words in {
        "-n 1": "needs --members",
        "--members 2": "needs -n",
        "--members 0 -n 1": "--members",
        "--members-from names -n 1": "line 3: the name 'a' repeats line 1",
        "--members-from absent -n 1": "cannot read the list of members",
        "--members 2 -n 5 --machines 2 --slots 2": "needs 5 slots",
        "--members 2 -n 1 --max-retries -1": "--max-retries",
        "--members 2 -n 1 --spare-machines 1": "tidelock ensemble --help",
        "--members 2 -n 1 --state names": "Not a directory",
    }.items():
        assert words in ensemble.run(options, status=2).stderr
    ensemble.run("--members 2 -n 1", command=["./absent"], status=127)
    assert "--max-restarts N" in ensemble.run("--help").stdout
    assert not ensemble.state.exists()


def test_a_folder_is_for_one_program_with_its_arguments_and_ranks(ensemble):
    ensemble.run("--members 1 -n 1")
    for ranks, command in ((2, None), (1, [ensemble.model, "0"]), (1, ["true"])):
        refusal = ensemble.run(f"--members 2 -n {ranks}", command=command, status=2)
        assert f"was made for '-n 1 -- {ensemble.model}'" in refusal.stderr
    assert ensemble.attempts() == {"0": 1}


def test_the_budgets_are_separate_and_a_failed_member_stays_so(ensemble):
    fates = "case $TIDELOCK_MEMBER$TIDELOCK_ATTEMPT in 0[14]) exit 3;; 0[23]|1?) kill -9 $$; esac"
    options = "--members 3 -n 1 --max-restarts 2 --max-retries 1 --events events"
    for _ in range(2):
        result = ensemble.run(options, command=script(fates), status=1)
        assert "1 of 3 members done; 2 failed (0" in result.stderr
        assert ensemble.attempts() == {"0": 4, "1": 3, "2": 1}
    events = map(json.loads, (ensemble.home / "events").read_text().splitlines())
    failed = {each["member"]: each["cause"] for each in events if each["event"] == "member_failed"}
    assert failed == {"0": "program", "1": "killed"}
    ensemble.run(options, "--retry-failed", command=script(fates), status=1)
    assert ensemble.attempts() == {"0": 5, "1": 6, "2": 1}
    assert ensemble.done() == {"0": 5, "2": 1}


@pytest.mark.parametrize("runs", [1, 5])
def test_an_attempt_is_told_the_cause_and_the_last_that_was_prepared(ensemble, runs):
    prepare = f"{SHOW}; case $TIDELOCK_ATTEMPT in 1|3) exit 1; esac"
    commands = ["--prepare", prepare, "--check", "[ $TIDELOCK_ATTEMPT = 5 ]"]
    options = f"--members 1 -n 2 --retry-failed --max-retries {5 - runs}"
    for status in [1] * (runs - 1) + [0]:
        settings = {"command": script("[ $TIDELOCK_ATTEMPT != 2 ]"), "status": status}
        ensemble.run(options, *commands, env={"TIDELOCK_PREVIOUS": "stale"}, **settings)
    member = ensemble.state / "0"
    assert (member / "seen").read_text().splitlines() == [
        "1 none none",
        "2 prepare none",
        f"3 program {member}/2",
        f"4 prepare {member}/2",
        f"5 check {member}/4",
    ]


@pytest.mark.parametrize("is_linked", [False, True])
def test_the_manuals_prepare_command_brings_the_whole_restart_files(ensemble, is_linked):
    manual = (ROOT / "docs/unchanged-models.md").read_text()
    [sample] = re.findall(r"```sh\n(#!/bin/sh\nset -e\n[^`]*)```", manual)
    (ensemble.home / "sample").write_text(sample.replace("/data/inputs", str(ensemble.home)))
    (ensemble.home / "0.nml").write_text("input\n")
    link = f"own=$PWD; cd $(mktemp -dp {ensemble.home}); rm -r $own; ln -s $PWD $own; "
    model = """case $TIDELOCK_ATTEMPT in
    1) kill -9 $$;;
    2) echo whole | gzip > restart.1.gz; head -c 15 restart.1.gz > restart.2.gz; kill -9 $$;;
    esac; cat input.nml; gzip -dc restart.*.gz"""
    prepare = f"{link * is_linked}sh {ensemble.home}/sample"
    ensemble.run("--members 1 -n 1", "--prepare", prepare, command=script(model))
    assert ensemble.done() == {"0": 3}
    assert (ensemble.state / "0/done/stdout").read_text() == "input\nwhole\n"


def test_a_terminal_shows_progress(ensemble):
    tool = ensemble.mpi.build / "bin/tidelock"
    words = [str(tool), "ensemble", "--state=state", "--members=3", "-n", "1", "--slots=1"]
    words += script(f"[ $TIDELOCK_MEMBER = 0 ] || HOLD={ensemble.hold} exec {ensemble.model}")
    ensemble.hold.touch()
    terminal = ["script", "-qefc", shlex.join(words), "/dev/null"]
    job = ensemble.mpi.spawn(*terminal, cwd=ensemble.home, env={"TERM": "xterm"})
    job.wait_for(r"1 of 3 done, 1 running, 1 waiting; about \d+ s left")
    ensemble.hold.unlink()
    assert re.split(r"\r\x1b\[K", job.wait().stdout)[-1] == "tidelock: 3 of 3 members done\r\n"


def test_a_folder_of_version_1_is_continued(ensemble):
    """Its members are done, failed, and killed with their run after using a restart."""
    owner = shutil.ignore_patterns("job-*")  # which would be awaited for 30 s
    shutil.copytree(SAMPLE, ensemble.state, symlinks=True, ignore=owner)
    settings = {"command": script('eval "$STEP"'), "status": 1}
    options = "--members 4 -n 1 --max-restarts 1"
    ensemble.run(options, env={"STEP": f"{SHOW}; kill -9 $$"}, **settings)
    assert ensemble.attempts() == {"0": 1, "1": 1, "2": 3, "3": 2}
    assert ensemble.done() == {"0": 1}
    assert (ensemble.state / "2/seen").read_text() == f"3 stopped {ensemble.state}/2/2\n"


def test_a_damaged_history_is_named_and_left_alone(ensemble):
    ensemble.run("--members 1 -n 1")
    history = ensemble.state / ".tidelock/history"
    history.write_text(damaged := history.read_text().replace("listed", "lifted"))
    assert f"{history} is damaged" in ensemble.run("--members 2 -n 1", status=2).stderr
    assert history.read_text() == damaged
    shutil.rmtree(history.parent)
    ensemble.run("--members 2 -n 1")
    assert ensemble.attempts() == {"0": 1, "1": 1}


def test_a_folder_of_version_2_is_continued(ensemble):
    """Its members are done without a link, and stopped after an attempt that was excused."""
    shutil.copytree(SAMPLE.with_name("sample-2"), ensemble.state)
    ensemble.run("--members 2 -n 1", command=script('eval "$STEP"'))
    assert ensemble.done() == ensemble.attempts() == {"0": 1, "1": 3}
