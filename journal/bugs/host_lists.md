# Host lists and options that were silently read another way

Found by a tester of the launcher (a model).

**How it showed.** Interleaved lines put ranks on other hosts than listed. `ADDRESS NAME` became two machines on one host, and Grid Engine's file gained a host `UNDEFINED`. With `-x` for each program, all got the last value.

**Cause.** The reader merged repeats before placement saw them, and took every word for a host. Options had no notion of which program they stood before.

**Fix.** The reader returns entries as listed, and `DistinctHosts` merges them where hosts are needed. Open MPI groups repeats and MPICH does not, so the list's order is the default, and Open MPI's `--map-by slot` groups.
Rows of `/etc/hosts` and Grid Engine are recognised. Any other second name on a line is refused, unless the file has only that line, as when it comes from `echo $LSB_HOSTS`.

More of the same kind turned up:

- Two names of one host on different lines were two machines, so both copies of a checkpoint could lie on it. Hosts with the same address and port are now merged.
- `alice@A` and `bob@A` used the first. They are refused.
- `-ppn`, `--map-by`, `--bind-to`, `--host` and `-genv` for one program served all. Each option now has a scope, and a contradiction is refused.

**What failed.** My first reader took any name after an address for its other name. Spreadsheet variants of a sample showed that `10.0.0.1,NaN` then silently had one slot, and `10.0.0.1,node2` lost a host. Rows with commas are now never such rows.

**Cost, and what is left.** A file with several hosts on each of several lines is now refused. With `--self`, names are not merged by address, since hosts may resolve them differently.
A setting that describes a host, such as its failure domain, needs a field in `HostEntry`, a row in `kSettings` and a line in `add_entry`.

**Tests.** Cases `launch/host_order`, `hostfile_columns`, `coupled_variables`; `test_hostfiles`, `test_a_mistake_gets_one_message`.
