#!/bin/bash
# A rank is stopped in the middle of a put within its machine, and then its core is taken from the job's cpuset, as when a container
# is resized. Its engine must go on serving the target. Needs root and two cores. With "control" the cpuset stays.
here=$(dirname "$(realpath "$0")") bin=$(realpath "$1") work=$(mktemp -d)
cd "$work" && "$bin/mpicc" -O1 "$here/../epochs/in_gate.c" -o program || exit 2
root=$(findmnt -nt cgroup -O cpuset -o TARGET) parent=$(cat /proc/self/cpuset)
[ -n "$root" ] || root=$(findmnt -nt cgroup2 -o TARGET)
group=$root$parent/tidelock-$$
cores=$(taskset -cp $$ | sed 's/.*: //')
mkdir "$group" && cp "$root$parent/cpuset.mems" "$group/" && echo "$cores" > "$group/cpuset.cpus" || exit 2
trap 'xargs -r kill -9 < "$group/cgroup.procs"; for _ in {1..50}; do rmdir "$group" 2>/dev/null && break; sleep 0.1; done; rm -rf "$work"' EXIT
await_file() { for _ in {1..50}; do [ -e "$1" ] && return; sleep 0.1; done; return 1; }
(echo $BASHPID > "$group/cgroup.procs" && exec "$bin/mpiexec" -n 2 --timeout 20 ./program ask) &
await_file inside || exit 2
core=$(awk '{print $39}' "/proc/$(cat inside)/stat")
for other in $(tr ',-' '  ' <<< "$cores"); do [ "$other" != "$core" ] && break; done
[ "$2" = control ] || echo "$other" > "$group/cpuset.cpus" || exit 2
touch go
await_file served || echo "RESULT name=shrunk_cpuset ok=0 the engine waits for core $core"
kill -CONT "$(cat inside)"
wait $!
