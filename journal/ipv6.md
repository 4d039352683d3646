# IPv6

**Problem.** A site whose nodes have only IPv6 could not start a job. Addresses were already stored in 16 bytes, so what remained was to choose a version, and to read addresses that contain the hostfile's own colon.

| Option | Why not, or why |
|---|---|
| The resolver's first address | It prefers IPv6, so existing jobs would move to a network that their firewall may block |
| Both addresses for each machine | Every link and every probe would have two fates, which the failure detector does not model |
| Each host chooses by itself | One that has only IPv6 cannot reach one that chose IPv4 |
| **One version for the job: IPv4, unless a first host lacks it** | Chosen. An existing job is unchanged, and asks the name service for no AAAA record |

The price is that a host with only IPv6 cannot join a job that began on IPv4. It is refused with that reason.
An IPv6 job listens on both versions, so `tidelock` and `--join` need not know which a job uses: they try a name's IPv4 address if they have a route to it.

`fd00::5:4` is a valid address, so it is never read as four slots. `::1` is taken for `127.0.0.1`, since engines on loopback bind their own addresses and could not send across versions.

**Not done.** Link-local addresses need an interface's index, which differs between hosts. Speed over IPv6 was not measured.

**Tests.** `network/ipv6`, each through a join, a crash and a respawn.
