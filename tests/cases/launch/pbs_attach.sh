#!/usr/bin/env bash
# Inside a PBS job, each login's session must be attached to that job before its ranks start. A refusal is told once, and the job still runs.
# A script stands in for pbs_attach.
. "$(dirname "$0")/../lib/common.sh"
mkdir bin
cat > bin/pbs_attach <<END
#!/bin/sh
[ "\$1 \$2 \$3" = '-j 7[1].server -p' ] || { echo 'no such job' >&2; exit 1; }
touch "$WORK/\$LOGIN_HOST.\$((\$(ps -o sid= -p "\$4")))"
END
chmod +x bin/pbs_attach
sed -i 's/ sh -c/ setsid -w sh -c/' login
printf '%s\n' 127.0.0.2 127.0.0.3 > nodes
export PATH=$WORK/bin:$PATH PBS_NODEFILE=$WORK/nodes
PBS_JOBID='7[1].server' job "${by_login[@]}" sh -c 'test -e $LOGIN_HOST.$(($(ps -o sid= -p $$)))' < /dev/null 2> said
attached="$? $(wc -l < said)"
PBS_JOBID=8.server job "${by_login[@]}" true < /dev/null 2> said
expect "0 0, 0 1" "$attached, $? $(grep -c 'PBS may neither count nor end the ranks: no such job' said)"
