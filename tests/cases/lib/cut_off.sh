# For a case whose job, on two stand-in machines, is cut off for good. Sourced by NAME.sh, with RANKS set; runs NAME.c.
# The job must end by itself, and fail for want of a majority. With "control" it may succeed.
bin=$(cd "$1" && pwd) source=$(realpath "${0%.sh}.c") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work" && "$bin/mpicc" -O2 -w "$source" -o program || exit 2
TIDELOCK_RUN_DIR=$work/run "$bin/mpiexec" --timeout 60 -n "$RANKS" --machines 2 --expel-after 5 ./program "$2" >out 2>&1
status=$?
cat out
grep -q ' ok=1' out && ! grep -q ' ok=0' out || exit 1
[ "$2" = control ] || { [ $status = 1 ] && grep -q 'no majority' out; }
