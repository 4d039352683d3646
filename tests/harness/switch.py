"""A network whose cuts are made in one step at the switch.

Cutting 32 hosts one by one takes seconds on a busy host, which would blur when the fault began.
"""

from harness.network import Network

_FILTER = """
table bridge cuts {
  set pairs { type ipv4_addr . ipv4_addr; flags timeout; }
  counter dropped { }
  chain passing {
    type filter hook forward priority 0
    ip saddr . ip daddr @pairs counter name dropped drop
  }
}
"""


class SwitchedNetwork(Network):
    def __enter__(self):
        super().__enter__().nft("switch", _FILTER)
        return self

    def namespace(self, host):
        return self._name if host == "switch" else super().namespace(host)

    def cut(self, these, those, one_way=False, seconds=None):
        """With `seconds`, the kernel ends the cut on time, however busy the host is."""
        pairs = [(self.addresses[one], self.addresses[other]) for one in these for other in those]
        pairs += [] if one_way else [pair[::-1] for pair in pairs]
        timeout = f" timeout {round(1000 * seconds)}ms" if seconds else ""
        listed = ", ".join(" . ".join(pair) + timeout for pair in pairs)
        script = f"reset counter bridge cuts dropped; add element bridge cuts pairs {{ {listed} }}"
        self.nft("switch", script)

    def has_dropped(self, hosts):
        """The switch has one count for all hosts."""
        return "packets 0 " not in self.nft("switch", "list counter bridge cuts dropped")

    def heal(self):
        """Ends the cuts. Loss goes on."""
        self.nft("switch", "flush set bridge cuts pairs")
