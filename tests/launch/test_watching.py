"""The tidelock command, and the lines and records that tell of events."""

import json
import os
import re
import signal
import socket
import threading

import pytest

from harness.process import eventually, state
from launch.support import GREETING_AND_PROOF, SUBJECT, only_message, ready, reports, stop_machine


@pytest.fixture
def job(mpi, go, key_file):
    """Rank 1 holds a lock on rank 0, which rank 2 waits for. Each has a machine to itself."""
    options = ["--events", "events", "--key-file", key_file, "--expel-after", 8]
    job = mpi.start(SUBJECT, "contend", go, ranks=4, machines=4, options=options)
    job.ranks = ready(job, 3)
    job.wait_for("waiting rank 2")
    return job


def records(event):
    with open("events") as file:
        return [record for record in map(json.loads, file) if record["event"] == event]


def contended(tool, *arguments):
    status = tool.json("status", *arguments)
    return status if any(lock["waiters"] for lock in status["locks"]) else None


def test_status_shows_holders_waiters_and_rates_from_any_machine(job, tool):
    status = eventually(lambda: contended(tool, "--host", job.ranks[3]["host"]))
    assert status["seen_by"] == job.ranks[3]["host"]
    assert [machine["state"] for machine in status["machines"]] == ["live"] * 4
    (lock,) = status["locks"]
    assert (lock["target"], lock["host"]) == (0, job.ranks[0]["host"])
    assert [[user["rank"] for user in lock[part]] for part in ("holders", "waiters")] == [[1], [2]]
    assert lock["holders"][0]["seconds"] >= lock["waiters"][0]["seconds"] > 0
    eventually(lambda: tool.json("status")["per_second"]["operations"] > 0)

    assert re.search(r"held by rank 1 \(exclusive.*\n.*awaited by rank 2", tool("status").stdout)
    metrics = tool("status", "--prometheus").stdout
    assert re.search(r'^tidelock_lock_waiters\{.*target="0"\} 1$', metrics, re.MULTILINE)
    for line in metrics.splitlines():
        assert re.fullmatch(r'# (HELP|TYPE) \w+ .+|\w+\{(\w+="[^"]*",?)+\} [-+.e\d]+', line)


def test_status_shows_the_rates_of_a_model_that_only_passes_messages(mpi, tool, go):
    job = mpi.start(SUBJECT, "talk", go, ranks=4, machines=2)
    ready(job, 4)
    eventually(lambda: tool.json("status", "--interval", 0)["totals"]["messages"] > 400)
    status = tool.json("status")
    totals = status["totals"]
    assert totals["operations"] == 0 and status["per_second"]["messages"] > 0
    assert totals["message_bytes"] == pytest.approx(1000 * totals["messages"], rel=0.1)
    assert totals["collectives"] == pytest.approx(totals["messages"], rel=0.1)
    assert re.search(r"Messages per second: [1-9].* [1-9]\d* collective", tool("status").stdout)
    assert "tidelock_messages_total{" in tool("status", "--prometheus", "--interval", 0).stdout
    go.touch()
    job.wait()


def test_the_start_the_end_and_an_abort_are_recorded(mpi):
    settings = {"machines": 2, "options": ["--events", "events"], "check": False}
    message = only_message(mpi.run(SUBJECT, "abort", 1, 7, **settings))
    (start,), (abort,), (end,) = map(records, ("job_started", "rank_aborted", "job_ended"))
    assert start["command"] == [str(mpi.program(SUBJECT)), "abort", "1", "7"]
    assert (start["size"], abort["rank"], abort["host"]) == (2, 1, start["machines"][1])
    assert abort["status"] == end["status"] == 7 and message.endswith(end["cause"])
    assert start["job"] == abort["job"] == end["job"]
    assert start["time"] <= abort["time"] <= end["time"]


def test_a_killed_holder_shows_in_status_lines_and_records(job, tool, go):
    tool("fault", "kill", "--rank", 1)
    job.wait_for("served rank 2")
    status = eventually(lambda: (found := tool.json("status"))["lost_windows"] and found)
    assert status["lost_windows"] == [1]
    assert [(r["rank"], r["cause"]) for r in status["locks"][0]["reports"]] == [(1, "failed")]
    assert "rank 1 (failed) left" in tool("status").stdout
    assert "not running" in only_message(tool("fault", "kill", "--rank", 1, check=False))
    go.touch()
    errors, host = job.wait().stderr, job.ranks[1]["host"]
    assert errors.count(f"rank 1 on {host} was killed by signal 9") == 1
    assert errors.count(f"reclaimed 1 lock at rank 0 from rank 1 on {host} (failed)") == 1
    assert [(r["rank"], r["target"], r["host"]) for r in records("lock_reclaimed")] == [
        (1, 0, host)
    ]
    assert [record["rank"] for record in records("rank_failed")] == [1]


def test_a_paused_holder_comes_back_and_is_refused(job, tool, go):
    tool("fault", "pause", "--rank", 1, "--for", 6)
    job.wait_for("served rank 2")
    go.touch()
    result = job.wait()
    assert 1 in reports(result.stdout, "refused")
    assert [record["cause"] for record in records("lock_reclaimed")] == ["paused"]


def test_a_silenced_machine_is_unreachable_and_then_expelled(job, tool, go):
    host = job.ranks[1]["host"]
    tool("fault", "silence", "--machine", host)
    eventually(lambda: tool.json("status")["machines"][1]["state"] == "unreachable")
    job.wait_for("was expelled")
    eventually(lambda: tool.json("status")["lost_windows"] == [1])
    go.touch()
    job.wait()
    for event in "machine_unreachable", "machine_expelled":
        assert [(record["host"], record["ranks"]) for record in records(event)] == [(host, [1])]


def test_a_paused_machine_comes_back(job, tool, go):
    tool("fault", "pause", "--machine", 3, "--for", 1)
    eventually(lambda: state(job.ranks[3]["pid"]) == "T")
    go.touch()
    assert len(reports(job.wait().stdout, "done")) == 4


def test_a_lock_held_for_30_seconds_names_its_holder(job):
    job.wait_for(rf"rank 1 on {job.ranks[1]['host']} held a lock at rank 0 for 30 s", timeout=90)


def test_many_deaths_share_a_line(mpi, tool, go):
    job = mpi.start(SUBJECT, "wait", go, ranks=3 * 127, machines=3, options=["--events", "events"])
    ranks = ready(job, 3 * 127)
    tool("fault", "kill", "--machine", 0)
    job.wait_for("crashed")
    stop_machine(ranks[127])  # so that its engine finds them all at once
    for rank in range(127, 254):
        os.kill(ranks[rank]["pid"], signal.SIGKILL)
    os.killpg(ranks[127]["group"], signal.SIGCONT)
    go.touch()
    errors = job.wait().stderr
    assert errors.count("crashed, with 127 ranks (0-126)") == 1
    assert "lost 127 ranks (127-253)" in errors
    assert len(errors.splitlines()) < 10
    assert len(records("rank_failed")) == 127


def test_ranks_whose_deaths_end_the_job_are_all_listed(mpi, go):
    job = mpi.start(SUBJECT, "wait", go, ranks=16, machines=2)
    ranks = ready(job, 16)
    stop_machine(ranks[8])
    for rank in range(8, 16):
        os.kill(ranks[rank]["pid"], signal.SIGKILL)
    go.touch()
    eventually(lambda: job.output.count("done rank") == 8)
    os.killpg(ranks[8]["group"], signal.SIGCONT)
    assert "lost 8 ranks (8-15)" in job.wait().stderr


def test_spares_and_checkpoints_show_in_the_status_and_events(mpi, tool, go):
    job = mpi.start(SUBJECT, "save", go, ranks=4, machines=4, options=["--events", "events"])
    ready(job, 1)
    eventually(lambda: "Spares: 3 ranks (1-3)" in tool("status").stdout)
    assert re.search(r'"tide": step 7, .* two copies', tool("status").stdout)
    metrics = tool("status", "--prometheus").stdout
    assert re.search(r'^tidelock_checkpoint_step\{.*name="tide"\} 7$', metrics, re.MULTILINE)
    tool("fault", "kill", "--machine", 2)
    job.wait_for('checkpoint "tide": on two machines again')
    for event in "checkpoint_at_risk", "checkpoint_safe":
        assert [(record["name"], record["step"]) for record in records(event)] == [("tide", 7)]
    go.touch()
    job.wait()


def test_mistakes_get_one_message(mpi, job, tool, go):
    assert "ranks are 0 to 3" in only_message(tool("fault", "kill", "--rank", 4, check=False))
    assert "no machine x" in only_message(tool("fault", "kill", "--machine", "x", check=False))
    assert "no job 123" in only_message(tool("status", "--job", 123, check=False))
    ready(mpi.start(SUBJECT, "wait", go), 2)
    assert "several jobs" in only_message(tool("stop", check=False))


def engine_port(tool):
    return int(tool.json("status", "--interval", 0)["machines"][0]["address"].partition(":")[2])


def test_the_key_is_needed_and_idle_strangers_do_not_lock_the_owner_out(job, tool, tmp_path):
    port = engine_port(tool)
    (tmp_path / "wrong").write_text("wrong")
    (tmp_path / "wrong").chmod(0o644)
    assert "other users" in only_message(tool("status", "--key-file", "wrong", check=False))
    (tmp_path / "wrong").chmod(0o600)
    result = tool("stop", "--port", port, "--key-file", "wrong", check=False)
    assert "different key" in only_message(result)
    strangers = [socket.create_connection(("127.0.0.1", port)) for _ in range(100)]
    for stranger in strangers:
        stranger.sendall(b"TLad")
    assert tool.json("status", "--port", port, "--key-file", "key")["ranks"] == 4
    for stranger in strangers:
        stranger.close()


def test_a_recorded_request_gets_no_answer_when_replayed(job, tool):
    port, recording = engine_port(tool), bytearray()

    def copy(source, sink, log):
        while data := source.recv(65536):
            log.extend(data)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)

    def relay(listener):
        with listener.accept()[0] as near, socket.create_connection(("127.0.0.1", port)) as far:
            back = threading.Thread(target=copy, args=(far, near, bytearray()))
            back.start()
            copy(near, far, recording)
            back.join()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=relay, args=[listener], daemon=True).start()
        tool("status", "--port", listener.getsockname()[1], "--key-file", "key")

    assert len(recording) > GREETING_AND_PROOF
    with socket.create_connection(("127.0.0.1", port), timeout=60) as replay:
        replay.sendall(recording)
        assert len(replay.makefile("rb").read()) <= GREETING_AND_PROOF


def test_control_characters_in_the_name_of_a_program_are_spelled_out(mpi, go, tool, tmp_path):
    program = tmp_path / "model\x1b[2J"
    program.symlink_to(mpi.program(SUBJECT))
    job = mpi.spawn(mpi.build / "bin/mpiexec", "-n", 4, program, "contend", go)
    ready(job, 3)
    for command in ("jobs", "status"):
        shown = tool(command).stdout
        assert "model\\x1b[2J" in shown and "\x1b" not in shown
    assert tool.json("jobs")[0]["program"] == str(program)
