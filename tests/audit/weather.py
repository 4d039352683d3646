"""Faults of one protocol alone. They have a table of their own, so healing a cut leaves them."""

import re
import sys

from audit import echo

# All but the heartbeats: short frames.
SHORTCUTS = "udp dport != 7460"
_TABLE = f"""
table ip weather {{
  chain datagrams {{ }}
  chain streams {{ }}
  chain input {{
    type filter hook input priority 1
    {SHORTCUTS} counter
    iifname eth0 jump datagrams; iifname eth0 jump streams
  }}
}}
"""


class Weather:
    def __init__(self, net):
        self.net = net
        for host in net.hosts:
            net.nft(host, _TABLE)

    def drop(self, chain, hosts, *matches):
        """Replaces the chain's rules on those hosts. With no match, it loses nothing."""
        rules = [f"add rule ip weather {chain} {match} drop" for match in matches]
        for host in hosts:
            self.net.nft(host, "\n".join([f"flush chain ip weather {chain}", *rules]))

    def start_echo(self, launcher):
        command = *self.net.bridge_prefix(), sys.executable, echo.__file__
        launcher.spawn(*command).wait_for("^ready$")

    def shortcuts_taken(self):
        listed = "".join(self.net.nft(h, "list chain ip weather input") for h in self.net.hosts)
        return sum(map(int, re.findall(r"packets (\d+)", listed)))
