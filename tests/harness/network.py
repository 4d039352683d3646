"""Hosts in network namespaces on a private bridge, with cuts that drop packets silently."""

import secrets
import shlex
import subprocess
import tempfile
from pathlib import Path

_WIRING = Path(__file__).parents[1] / "cases/lib/wiring.sh"


def _run(*command, script=""):
    done = subprocess.run(command, input=script, text=True, capture_output=True)
    assert done.returncode == 0, f"{command}: {done.stderr}"
    return done.stdout


# Packets are dropped where they arrive, so that a sender sees only silence.
_FILTER = """
table ip faults {
  set unheard { type ipv4_addr; }
  counter dropped { }
  chain loss { }
  chain input {
    type filter hook input priority 0
    ip saddr @unheard counter name dropped drop
    iifname eth0 jump loss
  }
}
"""


class Network:
    """A context manager; needs root. Hosts are numbered from 0 and named by their addresses."""

    def __init__(self, count, mtu=1500):
        self._name = f"tidelock-{secrets.token_hex(4)}"
        self._mtu = mtu
        self._made = []
        self._folder = tempfile.TemporaryDirectory(prefix=self._name)
        self.hosts = range(count)
        self.addresses = [f"10.213.{host // 250}.{host % 250 + 1}" for host in self.hosts]
        self.hostfile = Path(self._folder.name) / "hosts"
        self.hostfile.write_text("".join(f"{address}\n" for address in self.addresses))
        self.key_file = Path(self._folder.name) / "key"
        self.key_file.touch(mode=0o600)
        self.key_file.write_text(secrets.token_hex(32))

    def __enter__(self):
        try:
            self._make(self._name, f"add_namespace {self._name} && add_switch switch")
            for host in self.hosts:
                self._add_host(host)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        _run("ip", "-batch", "-", script="".join(f"netns del {name}\n" for name in self._made))
        self._folder.cleanup()

    def _make(self, namespace, steps):
        try:
            _run(
                "sh",
                script=f"SWITCH_NAMESPACE={self._name}; . {shlex.quote(str(_WIRING))}; {steps}",
            )
        finally:
            if Path("/run/netns", namespace).exists():
                self._made.append(namespace)

    def _add_host(self, host):
        name, address = self.namespace(host), self.addresses[host]
        self._make(name, f"add_host {name} {address}/16 switch port{host} {self._mtu}")
        self.nft(host, _FILTER)

    def namespace(self, host):
        return f"{self._name}-{host}"

    def prefix(self, host):
        """Put before a command to run it on the host."""
        return ["ip", "netns", "exec", self.namespace(host)]

    def bridge_prefix(self):
        return ["ip", "netns", "exec", self._name]

    def nft(self, host, script):
        return _run(*self.prefix(host), "nft", "-f", "-", script=script)

    def cut(self, these, those, one_way=False):
        """Loses what `these` hosts send to `those`, and the reverse unless `one_way`."""
        unheard = ", ".join(self.addresses[host] for host in these)
        script = f"reset counter ip faults dropped; add element ip faults unheard {{ {unheard} }}"
        for host in those:
            self.nft(host, script)
        if not one_way:
            self.cut(those, these, one_way=True)

    def has_dropped(self, hosts):
        """Whether any of the hosts has missed a packet since its latest cut began."""
        listings = (self.nft(host, "list counter ip faults dropped") for host in hosts)
        return any("packets 0 " not in listing for listing in listings)

    def isolate(self, *hosts):
        self.cut(hosts, [host for host in self.hosts if host not in hosts])

    def lose(self, percent):
        """Loses this share of all packets between hosts, until heal()."""
        for host in self.hosts:
            self.nft(host, f"add rule ip faults loss numgen random mod 100 < {percent} drop")

    def reset_connections(self, host, one_in):
        """Answers some of the large packets that reach the host with a reset, until heal()."""
        some = f"meta l4proto tcp meta length > 1000 numgen random mod {one_in} == 0"
        self.nft(host, f"add rule ip faults loss {some} counter reject with tcp reset")

    def kernel_counter(self, host, protocol, name):
        """One of the counters that the host's kernel keeps, such as Udp's InDatagrams."""
        table = _run(*self.prefix(host), "cat", "/proc/net/snmp").splitlines()
        names, values = (line.split() for line in table if line.startswith(f"{protocol}:"))
        return int(values[names.index(name)])

    def tcp_counter(self, host, name):
        return self.kernel_counter(host, "Tcp", name)

    def muffle(self, host):
        """Lets only TCP's bare acknowledgments reach the host, until heal(). Unlike a one-way cut,
        this does not stop its streams from sending."""
        rules = ["meta l4proto udp drop", "meta length > 80 drop"]
        self.nft(host, "".join(f"add rule ip faults loss {rule}\n" for rule in rules))

    def throttle(self, hosts, kilobytes):
        """Loses what TCP brings each host beyond so much in a second, until heal()."""
        over = f"limit rate over {kilobytes} kbytes/second"
        for host in hosts:
            self.nft(host, f"add rule ip faults loss meta l4proto tcp {over} drop")

    def heal_old_connections(self, host):
        """Ends the host's cuts, but lets no new connection reach it until heal()."""
        rule = "add rule ip faults loss tcp flags syn drop"
        self.nft(host, f"{rule}; flush set ip faults unheard")

    def end_loss(self):
        """Ends losses and resets, but no cut."""
        for host in self.hosts:
            self.nft(host, "flush chain ip faults loss")

    def heal(self):
        for host in self.hosts:
            self.nft(host, "flush set ip faults unheard; flush chain ip faults loss")

    def start_host(self, launcher, host, program, *arguments, options=(), **settings):
        """Starts one host's share of a job. The settings are those of Launcher.start."""
        share = ["--hostfile", self.hostfile, "--self", self.addresses[host]]
        options = [*share, "--key-file", self.key_file, *options]
        return launcher.start(
            program, *arguments, options=options, prefix=self.prefix(host), **settings
        )

    def start(self, launcher, program, *arguments, **settings):
        """Starts a job on every host, and returns each host's process."""
        return [
            self.start_host(launcher, host, program, *arguments, **settings) for host in self.hosts
        ]
