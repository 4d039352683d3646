#!/usr/bin/env bash
# A model is killed after MPI_Finalize, and its script hides that. The engine is held up until the script has reaped the model. The
# member must not be done with that attempt, also on Linux before 6.15. With "control" the script passes the status on.
# With "early" the first attempt's model is killed before MPI_Finalize. That must cost only a restart.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > model.c <<'END'
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
int main(void) {
  MPI_Init(0, 0);
  if (!getenv("EARLY") || atoi(getenv("TIDELOCK_ATTEMPT")) > 1) MPI_Finalize();
  if (getenv("EARLY") && atoi(getenv("TIDELOCK_ATTEMPT")) > 1) return 0;
  system("kill -STOP $ENGINE; until grep -q '^State:.T' /proc/$ENGINE/status; do sleep 0.01; done");
  raise(SIGKILL);
}
END
cc -shared -fPIC "$HERE/old_kernel.c" -o old.so && "$BIN/mpicc" model.c -o model || exit 2
[[ ${options[*]} == early ]] && export EARLY=1
cat > script <<END
ENGINE=\$PPID $WORK/model
status=\$?
kill -CONT \$PPID
${control:+exit \$status}
END
LD_PRELOAD=$WORK/old.so setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 -- sh "$WORK/script" < /dev/null
expect $((EARLY ? 0 : 1)) $?
