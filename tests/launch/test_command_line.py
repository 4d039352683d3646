"""The spellings that people type, hostfiles as they write them, and the messages for mistakes."""

import os
import sys
from pathlib import Path
import socket

import pytest

from launch.support import SUBJECT, hosts_by_rank, only_message, reports


@pytest.mark.parametrize(
    "options",
    [
        "-np 3",
        "--np=3 --oversubscribe --allow-run-as-root",
        "-n 3 -disable-auto-cleanup -envall",
        "-n 3 --with-ft ulfm --mca btl self,tcp",
        "-n 3 --with-ft=mpi --map-by :OVERSUBSCRIBE --bind-to none",
        "-ppn 3",
        "-N 3 --cpu-bind=cores -iface lo --",
        "--map-by ppr:3:node",
        "--host localhost:3",
        "-hosts localhost,localhost,localhost",
    ],
)
def test_spellings(mpi, options):
    result = mpi.spawn(mpi.build / "bin/mpirun", *options.split(), mpi.program(SUBJECT)).wait()
    assert [report["size"] for report in reports(result.stdout, "done").values()] == [3] * 3
    assert result.stderr == ""


def test_stand_ins_get_equal_blocks_and_process_groups_of_their_own(mpi):
    job = mpi.start(SUBJECT, ranks=7, machines=3)
    ranks = [report for _, report in sorted(reports(job.wait().stdout, "done").items())]
    for field in "host", "group":
        names = list(dict.fromkeys(report[field] for report in ranks))
        assert [names.index(report[field]) for report in ranks] == [0, 0, 0, 1, 1, 2, 2]
    assert job.pid not in {report["group"] for report in ranks}
    assert not job.pids()


def test_several_programs_form_one_job_with_their_own_variables_and_directories(mpi, mpiexec):
    os.mkdir("other")
    script = ["sh", "-c", f'echo "$A $B $C $D ${{PWD##*/}}"; exec {mpi.program(SUBJECT)}']
    first = ["-genv", "A", "a", "-x", "B=b=b", "-x", "D", "-n", 2, "-env", "C", "one", *script]
    second = ["-env", "C=two", "-wdir", "other", *script]
    result = mpiexec(*first, ":", *second, env={"D": "d"})
    lines = sorted(line for line in result.stdout.splitlines() if line.startswith("a "))
    here = os.path.basename(os.getcwd())
    assert lines == [f"a b=b one d {here}"] * 2 + ["a b=b two d other"]
    assert len(reports(result.stdout, "done")) == 3


def test_x_after_a_colon_is_for_that_program_alone(mpiexec):
    def part(name):
        return ["sh", "-c", f"echo {name} $A $B"]

    second = ["-x", "A=2", "-x", "B=b", *part("second")]
    result = mpiexec("-x", "A=1", *part("first"), ":", *second, ":", *part("third"))
    assert sorted(result.stdout.splitlines()) == ["first 1", "second 2 b", "third 1"]


def test_programs_may_repeat_an_option_of_the_job(mpiexec):
    part = ["--bind-to", "none", "-genv", "A", "a", "-n", 1, "sh", "-c", "echo $A"]
    assert mpiexec(*part, ":", *part).stdout == "a\na\n"


@pytest.mark.parametrize(
    "text, options, expected",
    [
        ("A\nB\n", "-n 4", "AABB"),
        ("A slots=1\nB slots=3 max_slots=8\n", "", "ABBB"),
        ("A:3\nB:1\n", "", "AAAB"),
        ("A\nB\nA\nB\nB", "", "ABABB"),
        ("A\nB\nA\nB\nB", "--map-by slot", "AABBB"),
        ("A:2\nB:2\nA\nB\n", "--map-by seq", "AABBAB"),
        ("A\nA\nB\nA\n", "-n 3", "AAB"),
        ("A\nB\nA\n", "-n 6", "AABBAA"),
        ("A\nB\nA\n", "-ppn 2", "AABB"),
        ("A\tone.site.test one # /etc/hosts\nB two slots=2\n", "", "ABB"),
        ("A 2 all.q@A UNDEFINED\nB 1 all.q@B <NULL>\nA 1 long.q@A 0,0:0,1\n", "", "AABA"),
        ("A 1 all.q@A UNDEFINED\n", "", "A"),
        ("one A\ntwo B 2\n", "", "ABB"),
        ("A A B\n", "", "AAB"),
        ("# LSB_MCPU_HOSTS\nA 1 B 2\n", "", "ABB"),
        ("A np=2\nB np=1\n", "", "AAB"),
        ("\ufeff# hosts\r\n\r\n  A\tslots = 2 # big\r\nme@B : 1\r\n", "", "AAB"),
        ('"A";"2"\r\nB,1\r\n', "", "AAB"),
        ("A max_slots=8 cpu=2\nB:1 binding=user:4,6\n", "", "AAB"),
        ("A:0\nB:2\nC:4\nD:4\n", "-n 3", "BBC"),
        ("A:1\nB:2\n", "-n 6", "AABBBB"),
        ("A:4\nB:4\n", "-n 4 -ppn 2", "AABB"),
        ("A:2\nB:2\n", "--map-by node", "ABAB"),
    ],
)
def test_hostfiles(mpi, mpiexec, tmp_path, loopback, text, options, expected):
    names = dict(zip("ABCD", loopback))
    (tmp_path / "hosts").write_bytes(text.translate(str.maketrans(names)).encode())
    result = mpiexec("-machinefile", "hosts", *options.split(), mpi.program(SUBJECT))
    assert hosts_by_rank(result.stdout) == [names[letter] for letter in expected]


def test_two_names_of_one_host_are_one_machine(mpi, mpiexec, loopback):
    result = mpiexec("--host", f"localhost,{loopback[1]},127.0.0.1", mpi.program(SUBJECT))
    assert hosts_by_rank(result.stdout) == ["localhost", loopback[1], "localhost"]


def test_a_files_only_line_may_mix_names_and_an_address(mpi, mpiexec, tmp_path, loopback):
    (tmp_path / "hosts").write_text(f"localhost {loopback[1]}\n")
    result = mpiexec("-f", "hosts", mpi.program(SUBJECT))
    assert hosts_by_rank(result.stdout) == ["localhost", loopback[1]]


def test_a_pbs_allocation_gives_the_hosts(mpi, mpiexec, tmp_path, loopback):
    nodes = [loopback[0]] * 2 + [loopback[1]] * 3
    (tmp_path / "nodes").write_text("\n".join(nodes) + "\n")
    result = mpiexec(mpi.program(SUBJECT), env={"PBS_NODEFILE": str(tmp_path / "nodes")})
    assert hosts_by_rank(result.stdout) == nodes


def test_binding_gives_ranks_different_processors(mpiexec):
    result = mpiexec("-n", 2, "--bind-to", "hwthread", "grep", "allowed_list", "/proc/self/status")
    lists = {line.split()[1] for line in result.stdout.splitlines() if line.startswith("Cpus")}
    assert lists == {str(cpu) for cpu in sorted(os.sched_getaffinity(0))[:2]}


def test_by_default_each_rank_gets_an_equal_share_of_the_processors(mpi, loopback):
    first, second = map(str, sorted(os.sched_getaffinity(0))[:2])
    both = f"{first},{second}"

    def allowed(*layout):
        command = [mpi.mpiexec, "-l", *layout, "sh", "-c", "taskset -pc $$"]
        result = mpi.spawn("taskset", "-c", both, *command).wait()
        return [line.split()[-1] for line in sorted(result.stdout.splitlines())]

    assert allowed("-n", 4) == [first, first, second, second]
    assert allowed("-n", 4, "--machines", 2) == [first, first, second, second]
    assert allowed("--host", ",".join(loopback[:2])) == [first, second]
    assert allowed("-n", 1) == [both]


@pytest.mark.cores(16)  # eight, even if each has two hardware threads
def test_spare_cores_are_shared_out_unless_threads_need_more(mpi):
    topology = "/sys/devices/system/cpu/cpu{}/topology/thread_siblings_list"
    cores = {Path(topology.format(cpu)).read_text(): cpu for cpu in os.sched_getaffinity(0)}
    if len(cores) < 8:
        pytest.skip("needs eight cores")
    eight = sorted(cores.values())[:8]

    def shares(ranks, threads=1):
        script = "import os; print(*os.sched_getaffinity(0))"
        layout = ["-n", ranks, "--machines", 2, "-x", f"OMP_NUM_THREADS={threads}"]
        command = [mpi.mpiexec, *layout, sys.executable, "-c", script]
        lines = mpi.spawn("taskset", "-c", ",".join(map(str, eight)), *command).wait().stdout
        return [set(map(int, line.split())) for line in lines.splitlines()]

    one, other = shares(2, threads=4)
    assert len(one) == len(other) == 4 and not one & other
    seven = shares(7)
    assert len(set.intersection(*seven)) == 1 and len(set(map(frozenset, seven))) == 7
    assert shares(2, threads=5) + shares(5) == [set(eight)] * 7


@pytest.mark.parametrize(
    "arguments, status, message",
    [
        ("-n 2", 2, "no program"),
        ("-n 0 true", 2, "-n needs a whole number"),
        ("-n 2x true", 2, "not '2x'"),
        ("-n", 2, "-n needs N"),
        ("--frobnicate true", 2, "unknown option --frobnicate"),
        ("--expel-after 4 true", 2, "at least 5"),
        ("--hold-limit nan true", 2, "number of seconds"),
        ("--bind-to moon true", 2, "takes one of"),
        ("-f absent true", 2, "cannot read the hostfile absent"),
        ("-f bad true", 2, "bad, line 2: a slot count"),
        ("-f racks true", 2, "racks, line 1: 'rack1' follows 'localhost'"),
        ("-f sheet true", 2, "sheet, line 2: 'NaN' follows '127.0.0.1'"),
        ("--host a@localhost,b@localhost true", 2, "both user=a and user=b"),
        ("-ppn 2 true : -N 1 true", 2, "-N is for the whole job, so it cannot be both '2' and '1'"),
        ("-genv A 1 true : -genv A 2 true", 2, "-genv A is for the whole job"),
        ("true : --host localhost true", 2, "give it before the first program"),
        ("true : --bind-to core true", 2, "give it before the first program"),
        ("-f /dev/null true", 2, "names no host"),
        ("--host localhost,2.0 --machines 2 true", 2, "'2.0' is not a host name"),
        ("--host 127.0.0.010 true", 2, "not a host name"),
        ("--host localhost:2,slots=3 true", 2, "both 2 and 3 slots"),
        ("--map-by node:nolocal true", 2, "takes one of"),
        ("--bind-to core:1000 true", 2, "bound to 1000 cores"),
        ("--key-file bad true", 2, "other users have access"),
        ("--host=-oProxyCommand true", 2, "not a host name"),
        ("--host localhost --machines 2 true", 2, "cannot go with"),
        ("--port 65535 --machines 2 true", 2, "too few ports"),
        ("--host localhost --self localhost true", 2, "needs --key-file"),
        ("--host localhost --self other --key-file bad true", 2, "matches no host"),
        ("--key-file /dev/null true", 2, "is empty"),
        ("--events absent/events true", 2, "cannot write"),
        ("-n 8 --machines 4 absent", 127, "cannot run absent: no such program"),
        ("-n 8 --machines 4 ./bad", 126, "not executable"),
        ("-n 8 --machines 4 ./script", 126, "interpreter"),
        ("-n 2 -wdir absent true", 1, "working directory"),
    ],
)
def test_a_mistake_gets_one_message(mpiexec, tmp_path, arguments, status, message):
    (tmp_path / "bad").write_text("localhost\nlocalhost slots=many\n")
    (tmp_path / "racks").write_text("localhost rack1\nlocalhost rack2\n")
    (tmp_path / "sheet").write_text("localhost,2\n127.0.0.1,NaN\n")
    (tmp_path / "bad").chmod(0o640)
    (tmp_path / "script").write_text("#!/absent/shell\n")
    (tmp_path / "script").chmod(0o755)
    result = mpiexec(*arguments.split(), check=False)
    assert message in only_message(result)
    assert result.returncode == status


def test_a_port_in_use_is_named_if_asked_for_and_skipped_otherwise(mpi, mpiexec, loopback):
    with socket.create_server((loopback[0], 7460)):
        hosts = ["--host", ",".join(loopback[:2])]
        result = mpiexec(*hosts, "--port", 7460, mpi.program(SUBJECT), check=False)
        assert f"{loopback[0]}:7460: Address already in use" in only_message(result)
        assert hosts_by_rank(mpiexec(*hosts, mpi.program(SUBJECT)).stdout) == loopback[:2]


@pytest.mark.parametrize(
    "command",
    ["mpiexec", "mpirun", "tidelock"]
    + [f"tidelock {verb}" for verb in ("jobs", "status", "stop", "fault")],
)
def test_help(mpi, command):
    name, *verb = command.split()
    assert "Usage:" in mpi.spawn(mpi.build / "bin" / name, *verb, "--help").wait().stdout
