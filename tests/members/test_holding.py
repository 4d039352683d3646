"""tidelock stop --member, and tidelock resume."""

import json

from harness.process import eventually

# It notes its SIGTERM, and then exits as if all were well.
MODEL = [
    "sh",
    "-c",
    'trap "touch warned; exit 0" TERM; echo $$ >pid.0; echo running;'
    ' while [ -e "$HOLD" ]; do sleep 0.05; done',
]


def status(ensemble):
    return json.loads(ensemble.tool("status", "--json", "--interval", "0"))


def running(ensemble):
    return {each["member"] for each in status(ensemble)["rank_states"]}


def test_a_stopped_member_stays_held_until_it_is_resumed(ensemble):
    ensemble.hold.touch()
    options = "--members 3 -n 1 --machines 3 --slots 1 --max-restarts 0 --events events"
    run = ensemble.start(options, command=MODEL)
    ensemble.await_running("0/1", "1/1", "2/1")
    assert "held back" in ensemble.tool("stop", "--member", "0")
    eventually(lambda: running(ensemble) == {"1", "2"})
    assert (ensemble.state / "0/1/warned").exists()
    assert "Members held back: 0\n" in ensemble.tool("status")

    ensemble.tool("fault", "kill", "--machine", "0")  # the leader, whose slot was free
    eventually(lambda: status(ensemble)["machines"][0]["state"] == "crashed")
    ensemble.tool("stop", "--member", "1")
    eventually(lambda: running(ensemble) == {"2"})
    assert status(ensemble)["held_members"] == ["0", "1"]
    assert "is resumed" in ensemble.tool("resume", "--member", "1")
    ensemble.await_running("1/2")
    assert "was not held back" in ensemble.tool("resume", "--member", "2")

    ensemble.hold.unlink()
    assert "only members that were held back are left" in ensemble.end(run, 75).stderr
    assert (ensemble.attempts(), ensemble.done()) == ({"0": 1, "1": 2, "2": 1}, {"1": 2, "2": 1})
    ensemble.run(options, command=MODEL)
    assert ensemble.done()["0"] == 2
    report = json.loads(ensemble.tool("report", ensemble.state, "--json"))
    assert [(each["group"], each["cause"]) for each in report["restarts"]] == [
        ("member 1", "stopped")
    ]
    assert [each["name"] for each in report["groups"]] == ["member 0", "member 1", "member 2"]


def test_a_run_that_goes_on_after_all_asks_again_for_the_last_writes(ensemble, points):
    ensemble.hold.touch()
    asked = points.hold("asked_for_last_writes")
    order = points.hold("resuming_member")
    run = ensemble.start("--members 2 -n 1 --machines 3 --slots 1", command=MODEL)
    ensemble.await_running("0/1", "1/1")
    ensemble.tool("stop", "--member", "0")
    eventually(lambda: running(ensemble) == {"1"})
    tool = ensemble.mpi.build / "bin/tidelock"
    resume = ensemble.mpi.spawn(tool, "resume", "--member", "0", env=ensemble.own_jobs)
    order.wait()
    taken = points.watch("taking_member_order")
    ensemble.hold.unlink()
    asked.wait(2)  # by both other machines, of which the first has yet to answer
    order.release()
    taken.wait(2)
    asked.release()
    resume.wait(check=False)  # the held machine may answer that the member is done
    ensemble.end(run, 0)
    assert ensemble.done() == {"0": 2, "1": 1} and len(asked.arrivals()) >= 4


def test_a_member_that_has_yet_to_start_can_be_held(ensemble):
    ensemble.hold.touch()
    run = ensemble.start("--members 3 -n 1 --slots 1", command=MODEL)
    ensemble.await_running("0/1")
    ensemble.tool("stop", "--member", "1")
    tool = ensemble.mpi.build / "bin/tidelock"
    for name in "3", "":
        wrong = ensemble.mpi.spawn(tool, "stop", "--member", name, env=ensemble.own_jobs)
        result = wrong.wait(check=False)
        assert result.returncode == 1 and f"has no member {name}" in result.stderr
    ensemble.hold.unlink()
    ensemble.end(run, 75)
    assert ensemble.done() == {"0": 1, "2": 1}
