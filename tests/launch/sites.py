"""A real sshd, or a real Slurm, on each host of a Network. Each sees only its own private files."""

import os
import shlex

from harness.process import eventually


class Site:
    """Hosts named host0, host1, ..., each with its own host name, /etc/hosts and job notes."""

    def __init__(self, mpi, net, folder):
        self.mpi, self.net, self.folder = mpi, net, folder
        self.names = [f"host{host}" for host in net.hosts]
        self.daemons = []
        lines = [f"{address} {name}\n" for address, name in zip(net.addresses, self.names)]
        (folder / "etc-hosts").write_text("127.0.0.1 localhost\n" + "".join(lines))

    def on(self, host):
        """Put before a command to run it on the host."""
        steps = [
            f"hostname {self.names[host]}",
            f"mount --bind {shlex.quote(str(self.folder / 'etc-hosts'))} /etc/hosts",
            "mount -t tmpfs -o mode=755 none /run",
            "mkdir /run/sshd",
            f"export TIDELOCK_RUN_DIR={shlex.quote(str(self.notes(host)))}",
            'exec "$@"',
        ]
        return [*self.net.prefix(host), "unshare", "--uts", "sh", "-c", " && ".join(steps), "sh"]

    def notes(self, host):
        return self.folder / f"run{host}"

    def pids(self, host):
        listed = self.mpi.spawn("ip", "netns", "pids", self.net.namespace(host)).wait()
        return [int(pid) for pid in listed.stdout.split()]

    def tidelock_pids(self, hosts):
        """The processes on these hosts that run a program from the build."""

        def ours(pid):
            try:
                return os.readlink(f"/proc/{pid}/exe").startswith(str(self.mpi.build))
            except OSError:
                return False

        return [pid for host in hosts for pid in self.pids(host) if ours(pid)]

    def cut_power(self, host):
        """The host falls silent, with no connection closed."""
        self.net.isolate(host)
        self.kill_all(host)

    def kill_all(self, host):
        while pids := self.pids(host):
            self.mpi.spawn("sh", "-c", 'kill -STOP "$@"; kill -KILL "$@"', "sh", *pids).wait(
                check=False
            )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for host in self.net.hosts:
            self.kill_all(host)


class SshSite(Site):
    def start(self):
        folder = self.folder
        self.mpi.spawn("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", folder / "id").wait()
        (folder / "known").write_text("* " + (folder / "id.pub").read_text())
        (folder / "ssh_config").write_text(
            f"IdentityFile {folder}/id\nIdentitiesOnly yes\nUserKnownHostsFile {folder}/known\n"
            "KexAlgorithms curve25519-sha256\n"
        )
        self.options = ["--launcher-exec", f"ssh -F {folder}/ssh_config"]
        for host in self.net.hosts:
            (folder / f"sshd{host}").write_text(
                f"HostKey {folder}/id\nAuthorizedKeysFile {folder}/id.pub\nStrictModes no\n"
                "PidFile none\nPasswordAuthentication no\nPermitUserRC no\n"
                f"SetEnv HOME={folder} TIDELOCK_RUN_DIR={self.notes(host)}\n"
            )
            command = ["/usr/sbin/sshd", "-D", "-e", "-f", folder / f"sshd{host}"]
            self.daemons.append(self.mpi.spawn(*self.on(host), *command))
        for daemon in self.daemons:
            daemon.wait_for("Server listening")


SLURM_CONF = """
ClusterName=test
SlurmctldHost=host0
SlurmUser=root
AuthInfo=socket={folder}/munge
StateSaveLocation={folder}/state
SlurmdSpoolDir=/run/slurmd
ProctrackType=proctrack/linuxproc
TaskPlugin=task/affinity
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
MailProg=/bin/true
KillOnBadExit=1
WaitTime=1
SchedulerParameters=bf_interval=1,batch_sched_delay=0
GresTypes=gpu
{nodes}
PartitionName=all Nodes=ALL Default=YES State=UP
"""


class SlurmSite(Site):
    """Host 0 is the controller and login node. Like many sites, it ends a step if a task fails."""

    def on(self, host):
        return ["env", f"SLURM_CONF={self.folder}/slurm.conf", *super().on(host)]

    def start(self, cpus=2, name="host{}", topology=None):
        """Every node has two GPUs. Slurm may know it by a name that nothing else does."""
        folder = self.folder
        nodes = [
            f"NodeName={name.format(host)} NodeHostname=host{host} NodeAddr=host{host}"
            f" CPUs={cpus} Gres=gpu:2"
            for host in self.net.hosts[1:]
        ]
        text = SLURM_CONF.format(folder=folder, nodes="\n".join(nodes))
        if topology:
            text += "TopologyPlugin=topology/tree\n"
            (folder / "topology.conf").write_text(topology)
        (folder / "gres.conf").write_text("Name=gpu File=/dev/null\nName=gpu File=/dev/zero\n")
        (folder / "slurm.conf").write_text(text)
        # Naming a version stops slurmd from looking at this machine's control groups.
        (folder / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")
        (folder / "munge.key").touch(mode=0o600)
        (folder / "munge.key").write_bytes(os.urandom(128))
        files = [f"--{name}-file={folder}/munge.{name}" for name in ("key", "pid", "seed")]
        self.mpi.spawn(*self.on(0), "/usr/sbin/munged", "-Ff", f"--socket={folder}/munge", *files)
        eventually((folder / "munge").exists)
        self.daemons = [self.mpi.spawn(*self.on(0), "/usr/sbin/slurmctld", "-D")]
        self.daemons[0].wait_for("Running as primary controller")
        for host in self.net.hosts[1:]:
            self.daemons.append(self.mpi.spawn(*self.on(host), "/usr/sbin/slurmd", "-D"))
        eventually(lambda: self.run("sinfo", "-h", "-o", "%t").stdout == "idle\n")

    def batch(self, *request):
        """Runs a batch job to its end, and returns its output."""
        job = self.run("sbatch", "--parsable", "-o", self.folder / "out", *request).stdout.strip()
        eventually(lambda: not self.run("squeue", "-h", "-j", job).stdout)
        return (self.folder / "out").read_text()

    def run(self, *command, check=True):
        return self.mpi.spawn(*self.on(0), *command).wait(check=check)
