#!/usr/bin/env bash
# late_change.c beside a program's lock to the end of a file that is not local. No hidden file may stay.
# In a folder that cannot take one, the write must be refused aloud, and change nothing.
# So must one to a file with two names that takes no extended attribute.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/late_change.c" -o model && "$BIN/mpicc" "$HERE/program_locks.c" -o writer &&
  cc -shared -fPIC "$HERE/lustre_locks.c" -o lustre.so || exit 2
scenes=("${options[@]}") options=()
((${#scenes[@]})) || scenes=(within_endless_ofd within_endless_let_go{,_no_descriptor})
lustre=(env LD_PRELOAD="$PWD/lustre.so" MOUNTED_WITH=flock)
[[ ${scenes[0]} == *unmarked* ]] && lustre+=(NO_USER_XATTR=1) scenes+=("${scenes[0]}_again")
LIMIT=30 job -n 4 --machines 4 --hold-limit 1 "${lustre[@]}" ./model "${scenes[@]}" < /dev/null > out
ordered="$? $(find . -name '.lock-*' | wc -l)"
touch field && mkdir "$(printf .lock-%x "$(stat -c %i field)")"
LIMIT=20 job -n 2 "${lustre[@]}" ./writer tail < /dev/null > out 2> err
rmdir .lock-* && ln field second_name
LIMIT=20 job -n 2 "${lustre[@]}" NO_USER_XATTR=1 ./writer tail < /dev/null > out 2>> err
expect "0 0, 4 0" "$ordered, $(grep -c 'nothing can be locked in its place' err) $(stat -c %s field)"
