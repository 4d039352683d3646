"""What engines and the launcher do for ranks that start while the job runs."""

import os
import re
import shutil
import signal
import time
from pathlib import Path

import pytest

from harness.process import eventually, state
from launch.sites import SlurmSite
from launch.support import Tool, only_message, ready, reports, stop, stop_machine
from worlds.puppets import PUPPET, Puppets

# Set this to 1000 for a long series.
DEATHS = int(os.environ.get("TIDELOCK_TEST_DEATHS", 60))


@pytest.fixture
def start(mpi, tmp_path, monkeypatch):
    monkeypatch.setenv("TIDELOCK_RUN_DIR", str(tmp_path / "run"))  # the tool sees no other job

    def starter(ranks, machines=None, spare=0, options=(), program=(PUPPET,), more=(), **settings):
        options = ["--spare-machines", spare, *options]
        layout = {"ranks": ranks, "machines": machines, "options": options}
        job = mpi.start(*program, tmp_path, *more, **layout, **settings)
        ready(job, ranks)
        return Puppets(job, tmp_path)

    return starter


def slots(count):
    return ["--host", f"localhost:{count}"]


def status_of(pid):
    return dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())


def surroundings(rank):
    """A rank's arguments, working directory and environment, less what names it and its slot."""
    process = Path(f"/proc/{rank['pid']}")
    settings = (process / "environ").read_text().split("\0")
    kept = {each for each in settings if not re.match("TIDELOCK_(?!APPNUM|JOB)|PMI_FD", each)}
    return {(process / "cmdline").read_text(), (process / "cwd").readlink(), *kept}


def test_a_crashed_machine_is_replaced_by_the_spare_and_its_ranks_can_be_watched(start, mpi):
    ranks = start(6, 4, spare=1)
    assert [ranks.machine(rank) for rank in range(6)] == [0, 0, 1, 1, 2, 2]
    ranks.crash(2)
    ranks.do([0, 1, 4, 5], "respawn 2")
    assert [ranks.machine(6), ranks.machine(7)] == [3, 3]
    ranks.do([0, 1, 4, 5, 6, 7], "work 10")

    status = Tool(mpi).json("status")
    states = [rank["state"] for rank in status["rank_states"]]
    assert states == ["running"] * 2 + ["failed"] * 2 + ["running"] * 4
    assert status["machines"][3]["ranks"] == [6, 7]
    Tool(mpi)("fault", "kill", "--rank", 7)
    ranks.do([0, 1, 4, 5, 6], "respawn 1")
    ranks.crash(8)
    ranks.do([0, 1, 4, 5], "evict 2")
    eventually(lambda: len(ranks.events("machine_crashed")) == 2)
    result = ranks.finish()
    joined = sorted((record["rank"], record["like"]) for record in ranks.events("rank_joined"))
    assert joined == [(6, 2), (7, 3), (8, 3)]
    assert [record["ranks"] for record in ranks.events("machine_crashed")] == [[2, 3], [6, 8]]
    assert re.search(r"lost rank 7 on \S+-m3: was killed", result.stderr)


def test_some_machine_must_be_left_for_the_ranks(mpi):
    result = mpi.run(PUPPET, machines=2, options=["--spare-machines", 2], check=False)
    assert "leaves no machine" in only_message(result) and result.returncode == 2


def test_the_loss_of_an_empty_machine_fails_no_job(start, mpi):
    ranks = start(2, 3, spare=1, options=["-x", "NO_HANDLER=1"])
    Tool(mpi)("fault", "kill", "--machine", 2)
    ranks.job.wait_for("crashed, with no ranks")
    ranks.finish()


def test_a_new_rank_has_the_surroundings_of_the_one_that_it_replaces(start, mpi, tmp_path):
    second = [":", "-n", 1, "-wdir", "/usr", "-env", "PART", "two", mpi.program(PUPPET)]
    ranks = start(1, more=[*second, tmp_path, "an argument"])
    before, processors = surroundings(ranks[1]), os.sched_getaffinity(ranks[1]["pid"])
    assert {"PART=two", "TIDELOCK_APPNUM=1"} <= before
    for victim in (1, 2):
        ranks.kill(victim)
        ranks.do([0], "respawn 1")
        assert surroundings(ranks[victim + 1]) == before
        assert os.sched_getaffinity(ranks[victim + 1]["pid"]) == processors
    ranks.finish()


def test_a_spawned_rank_is_respawned_with_its_own_command(start, mpi, tmp_path):
    ranks = start(1, options=[*slots(3), "-env", "PART", "one"])
    ranks.do([0], f"spawn 2 {mpi.program(PUPPET)} {tmp_path} child")
    before = surroundings(ranks[2])
    assert {f"{mpi.program(PUPPET)}\0{tmp_path}\0child\0", "PART=one"} <= before
    ranks.kill(2)
    ranks.do([1], "respawn 1")
    assert surroundings(ranks[3]) == before
    ranks.finish()


def test_a_new_rank_writes_to_a_file_of_its_own(mpi, tmp_path):
    (tmp_path / "out.2").write_text("from an earlier job\n")
    job = mpi.start(PUPPET, tmp_path, 1, 1, options=["--outfile-pattern", tmp_path / "out.%r"])
    Puppets(job, tmp_path).order([0, 2], "finalize 0")
    job.wait()
    assert re.fullmatch(r"born 2 .*\nready rank 2 .*\n", (tmp_path / "out.2").read_text())


def test_of_two_groups_one_gets_all_the_slots_and_the_other_may_ask_again(start):
    ranks = start(6, 4, spare=1)
    ranks.do(range(6), "split 2")
    ranks.crash(2)
    ranks.crash(4)
    began = time.monotonic()
    ranks.order([0, 1], "respawn 2")
    results = ranks.results([0, 1])
    assert sorted(results) == ["no spare", "ok"] and 5 <= time.monotonic() - began < 8
    ranks.order([results.index("no spare")], "respawn 2")
    time.sleep(0.3)  # so that it has to wait for these
    ranks.kill(6, 7)
    assert ranks.results([0, 1]) == ["ok", "ok"]
    assert [ranks.machine(8), ranks.machine(9)] == [3, 3]
    ranks.finish()


def test_many_groups_that_ask_at_once_fill_the_spare_machine(start):
    ranks = start(48, 4, spare=1)
    ranks.do(range(48), "split 16")
    ranks.order(range(16, 48), "respawn 1")
    ranks.crash(0)
    assert set(ranks.results(range(16, 48))) == {"ok"}
    ranks.do(range(16, 64), "work 2")
    ranks.finish()


def test_a_new_rank_avoids_its_group_and_never_goes_to_a_silent_machine(start, mpi):
    ranks = start(4, 3, spare=1)
    ranks.kill(1)
    ranks.do([0, 2, 3], "respawn 1")
    assert ranks.machine(4) == 2
    ranks.kill(4)
    ranks.job.wait_for(r"rank 4 on \S+ was killed|\(1, 4\)")
    stop_machine({"group": ranks[4]["group"], "pid": ranks[4]["group"]})
    ranks.job.wait_for("unreachable")
    ranks.do([0, 2, 3], "respawn 1")
    assert ranks.machine(5) == 0
    os.killpg(ranks[4]["group"], signal.SIGCONT)
    ranks.finish()


def test_no_rank_starts_on_a_draining_machine(start, mpi):
    ranks = start(4, 2)
    ranks.kill(3)
    Tool(mpi)("drain", ranks[2]["host"])
    ranks.job.wait_for("draining")
    ranks.order([0, 1, 2], "respawn 1")
    time.sleep(0.5)
    assert "born 4" not in ranks.job.output
    Tool(mpi)("drain", ranks[2]["host"], "--undo")
    assert ranks.results([0, 1, 2]) == ["ok"] * 3
    ranks.finish()


def test_no_rank_starts_on_a_host_that_has_had_sigterm(start):
    ranks = start(4, 3, spare=1)
    ranks.kill(3)
    ranks.do([0, 1, 2], "respawn 1")
    assert ranks.machine(4) == 2
    os.kill(int(status_of(ranks[4]["group"])["PPid"]), signal.SIGTERM)
    time.sleep(1)  # its ranks get the signal only after 5 s
    ranks.kill(4)
    ranks.do([0, 1, 2], "respawn 1")
    assert ranks.machine(5) == 1
    ranks.finish()


def test_a_slot_is_free_when_its_rank_has_exited_although_its_world_goes_on(start, mpi, tmp_path):
    ranks = start(1, options=slots(2))
    ranks.do([0], f"spawn 1 {mpi.program(PUPPET)} {tmp_path}")
    ranks.order([0], "finalize 0")
    ranks.do([1], f"spawn 1 {mpi.program(PUPPET)} {tmp_path}")
    ranks.finish()


@pytest.mark.parametrize(
    "script, told",
    [
        (None, "no such program"),
        ("#!/no/such/shell\n", "its interpreter or loader does not exist"),
        ("#!/bin/sh\nexit 0\n", "exited with status 0"),
        ('#!/bin/sh\n[ "$TIDELOCK_RANK" = 3 ] && exit 3\nsleep 100\n', "exited with status 3"),
    ],
    ids=["missing", "no interpreter", "exits", "one of two exits"],
)
def test_a_start_that_fails_frees_its_slots_and_fails_no_job(start, mpi, tmp_path, script, told):
    program = Path(shutil.copy(mpi.program(PUPPET), tmp_path / "program"))
    ranks = start(3, program=[program])
    program.rename(tmp_path / "kept")
    if script:
        program.write_text(script)
        program.chmod(0o755)
    ranks.kill(1, 2)
    ranks.do([0], "respawn 2", "not started")
    ranks.job.wait_for(told)
    (tmp_path / "kept").rename(program)
    ranks.do([0], "respawn 2")
    ranks.do([0, 5, 6], "work 2")
    ranks.finish()


@pytest.mark.parametrize("fault", ["kill", "crash"])
def test_new_ranks_are_killed_if_all_their_callers_die(start, tmp_path, fault):
    ranks = start(4, 5, spare=1)
    ranks.do(range(4), "split 2")
    (tmp_path / "hold").touch()
    ranks.kill(2)
    ranks.order([0], "respawn 1")
    ranks.born(4)
    getattr(ranks, fault)(0)
    ranks.await_end(4)
    ranks.do([1, 3], "respawn 0")
    ranks.finish()


@pytest.mark.parametrize("dies", ["pid", "machine"])
def test_an_eviction_kills_a_stopped_rank_although_its_caller_dies_at_once(start, dies):
    ranks = start(3, 3)
    stop(ranks[1]["pid"])
    ranks.order([0], f"evict 1 {ranks[0].get(dies, 0)}")
    ranks.await_end(1)
    ranks.do([2], "evict 1")
    ranks.finish()


def test_an_expelled_machine_evicts_nobody(start):
    ranks = start(3, 3, options=["--expel-after", 5])
    stop_machine(ranks[0])
    ranks.order([0], "evict 1")
    ranks.job.wait_for("expelled")
    os.killpg(ranks[0]["group"], signal.SIGCONT)
    ranks.results([0])
    time.sleep(0.3)
    ranks.do([1, 2], "evict 0")
    ranks.finish()
    assert 1 not in [record["rank"] for record in ranks.events("rank_failed")]


@pytest.mark.parametrize(
    "order, status", [("finalize 0", 0), ("finalize 3", 3), ("abort 7", 7), (None, 137)]
)
def test_a_job_whose_first_ranks_are_all_replaced_has_the_status_of_the_new(start, order, status):
    ranks = start(2, 2, more=[2, 0])
    time.sleep(0.3)
    ranks.do([2, 3], "work 2")
    ranks.order([3], order) if order else ranks.kill(2, 3)
    ranks.finish(status)


def test_the_last_save_of_new_ranks_reaches_the_disk(start, mpi, tmp_path):
    ranks = start(2, 3, spare=1, more=[2, 0], options=["--checkpoint-dir", tmp_path / "saves"])
    time.sleep(0.3)
    ranks.order([2, 3], "save 41")
    ranks.order([2, 3], "save 42")
    ranks.finish()
    assert re.search(r"state. +42 ", Tool(mpi)("checkpoints", tmp_path / "saves").stdout)


def test_ranks_are_respawned_under_a_wrapper_and_a_limit_on_files(start, mpi):
    wrapper = ["/bin/sh", "-c", '"$0" "$@"; exit $?', mpi.program(PUPPET)]
    start(3, 2, program=wrapper, more=[9, 0], prefix=["prlimit", f"--fsize={1 << 30}"]).finish()


def test_the_last_node_of_an_allocation_can_be_the_spare(mpi, network, tmp_path):
    with SlurmSite(mpi, network(5), tmp_path) as site:
        site.start()
        command = [mpi.mpiexec, "--spare-machines", 1, mpi.program(PUPPET), tmp_path, 1, 1]
        ranks = Puppets(mpi.spawn(*site.on(0), "salloc", "-N3", *command), tmp_path)
        assert (ranks[2]["host"], ranks[2]["size"]) == ("host3", 2)
        assert {"SLURM_PROCID=1", "SLURM_NODEID=2"} <= surroundings(ranks[2])
        ranks.finish()


def test_without_a_handler_the_death_of_a_spawned_rank_ends_the_job(start, mpi, tmp_path):
    ranks = start(1, options=[*slots(3), "-x", "NO_HANDLER=1"])
    ranks.do([0], f"spawn 2 {mpi.program(PUPPET)} {tmp_path}")
    ranks.do([1, 2], "split 1")
    ranks.kill(2)
    result = ranks.job.wait(20, check=False)
    assert result.returncode == 137 and "no error handler" in result.stderr, str(result)


def test_new_ranks_are_suspended_and_warned_with_the_job(start):
    ranks = start(2, 3, spare=1)
    ranks.crash(1)
    ranks.do([0], "respawn 1")
    new = ranks[2]["pid"]  # which it cannot print once it is stopped
    os.kill(ranks.job.pid, signal.SIGTSTP)
    eventually(lambda: state(new) == state(ranks.job.pid) == "T", 10)
    os.kill(ranks.job.pid, signal.SIGCONT)
    ranks.do([0, 2], "work 2")
    os.kill(ranks.job.pid, signal.SIGTERM)
    assert ranks.job.wait(10, check=False).returncode == 128 + signal.SIGTERM
    causes = {record["rank"]: record["cause"] for record in ranks.events("rank_failed")}
    assert "signal 15" in causes[2]


def test_a_message_from_the_dead_outlasts_the_next_rank_in_their_slot(start, mpi, tmp_path):
    ranks = start(3)
    ranks.do([1], "send 2")
    ranks.kill(1)
    ranks.do([0], f"spawn 1 {mpi.program(PUPPET)} {tmp_path}")
    ranks.do([3], "work 2")
    time.sleep(0.5)  # the mailbox would have been freed by now
    ranks.do([2], "receive 1")
    ranks.do([0], "evict 1")
    ranks.finish()


def test_new_ranks_lock_each_other_without_the_engine(start, mpi):
    ranks = start(2, more=[2, 0])
    ranks.do([2, 3], "work 5000")
    assert Tool(mpi).json("status")["totals"]["operations"] < 2000  # of 20,000
    ranks.finish()


def holdings(rank):
    """Of its engine, the agent above that, and the rank itself."""
    engine = Path(f"/proc/{rank['group']}")
    status = status_of(rank["group"])
    files = list((engine / "fd").iterdir())
    arena = next(file for file in files if "memfd:tidelock" in str(file.readlink()))
    return {
        "descriptors": len(files) + len(os.listdir(f"/proc/{int(status['PPid'])}/fd")),
        "threads": int(status["Threads"]),
        "mappings": (engine / "maps").read_text().count("memfd:tidelock"),
        "rank's mappings": Path(f"/proc/{rank['pid']}/maps").read_text().count("memfd:tidelock"),
        "shared KB": arena.stat().st_blocks // 2,
        "own KB": int(status["RssAnon"].split()[0]),
    }


def test_a_series_of_deaths_leaves_little_behind(mpi, tmp_path):
    def after(deaths):
        folder = tmp_path / str(deaths)
        folder.mkdir()
        ranks = Puppets(mpi.start(PUPPET, folder, deaths, 1, ranks=3), folder)
        eventually(lambda: len(reports(ranks.job.output, "ready")) == 3, 60 + deaths)
        time.sleep(1)
        found = holdings(ranks[0])
        ranks.finish()
        return found

    few, many = after(10), after(10 + DEATHS)
    print(few, many)
    allowed = {"shared KB": 500 + DEATHS // 10, "own KB": 500 + 10 * DEATHS}
    for name in few.keys() - ({"own KB"} if mpi.sanitizers else set()):
        assert many[name] - few[name] <= allowed.get(name, 4), (name, few, many)
