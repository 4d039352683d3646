"""A host dies during the roll call, which is kept open by a host that does not start."""

import time

from harness.network import Network
from harness.process import eventually
from launch.support import only_message, times_of_ending
from scenarios.common import PROGRAM

HOSTS = 20  # hosts 1 to 16 answer to host 0, and the rest to host 1
PLACES = {"root": 0, "branch": 1, "leaf": 17}
LIMIT = 10
CALLS = 10  # once every leaf has read so many, all relatives have long answered each other


def death(launcher, victim):
    """Every other host must give up after 10 s, and name the victim."""
    with Network(HOSTS) as net:
        shares = [
            net.start_host(launcher, host, PROGRAM, "idle", ranks=HOSTS) for host in net.hosts[:-1]
        ]
        for host in net.hosts[:-1]:
            eventually(lambda: net.kernel_counter(host, "Udp", "InDatagrams") >= CALLS)
        struck = time.monotonic()
        shares.pop(victim).kill()
        waits = [end - struck for end in times_of_ending(shares, timeout=3 * LIMIT)]
        expected = f" {net.addresses[victim]} stopped answering while the job was starting"
        for share in shares:
            result = share.wait(timeout=0, check=False)
            assert only_message(result).endswith(expected) and not share.pids(), str(result)
    figures = {"first_named_s": min(waits), "last_named_s": max(waits)}
    # Hosts call each other five times a second, and count from the last answer.
    assert LIMIT - 0.5 < min(waits) and max(waits) < LIMIT + 1, figures
    return figures
