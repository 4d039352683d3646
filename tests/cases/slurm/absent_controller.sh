#!/bin/bash
# Stand-ins for Slurm's clients, whose sinfo waits for an absent controller. --start-timeout must hold. usage: absent_controller.sh BIN [control]
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
printf '#!/bin/sh\n[ "$2" = hostnames ] && echo localhost; exit 0\n' > scontrol
printf '#!/bin/sh\nexec sleep %d\n' "$([ "$2" = control ] && echo 0 || echo 20)" > sinfo
printf '#!/bin/sh\nexec sleep 20\n' > srun; chmod +x scontrol sinfo srun
PATH=$work:$PATH SLURM_JOB_ID=1 SLURM_JOB_NODELIST=localhost setsid -w timeout -k 3 40 "$bin/mpiexec" --start-timeout 2 -n 1 true < /dev/null; status=$?
ok=$((status != 0 && SECONDS < 15))
echo "RESULT name=absent_controller ok=$ok status=$status seconds=$SECONDS"; [ $ok = 1 ]
