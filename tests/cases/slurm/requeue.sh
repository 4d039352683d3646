#!/bin/bash
# requeue.sh BIN. The ensemble meets the time limit of a private Slurm, and its batch script requeues it. The second job must resume both
# members and give the answer of a one-rank run. In the first job, pauses that only the limit ends stand for hours of work.
# The ensemble is $ENSEMBLE, or in BIN/../tests/mending.
here=$(dirname "$(realpath "$0")")
export LAB_LIMIT=150
. "$here/../lib/lab.sh"; . "$LIB/slurm_site.sh"
ensemble=${ENSEMBLE:-$BIN/../tests/mending/ensemble} model=(--tile 8 --layers 1 --steps 3000 --members 3 --group 2)
cat > model <<END
#!/bin/sh
[ -n "\$SLURM_RESTART_COUNT" ] || set -- "\$@" --fault pause:0-1:step:100:600 $(seq -s ' ' -f '--fault pause:0-1:step:%g:0.01' 101 139)
exec $ensemble "\$@"
END
chmod +x model
slurm 2
PATH=$BIN:$PATH at 1 sbatch --time=1 --ntasks=4 --output=log "$here/../../../examples/ensemble/requeue.sh" saves ./model "${model[@]}" || exit 2
for _ in $(seq 240); do
  grep -qs ^Answer log && break
  # Slurm would hold a requeued job back for two minutes. It refuses one that starts in the second in which the last one ended.
  # Under a limit of one minute, the second job could get its warning at any moment.
  [ -z "$hastened" ] && [ "$(at 1 squeue -h -o %t)" = PD ] && [ -s log ] && at 1 scontrol update JobId=1 StartTime=now+3 TimeLimit=10 && hastened=1
  sleep 0.5
done
want=$("$BIN/mpiexec" -n 1 "$ensemble" "${model[@]}" 2> /dev/null | grep ^Answer) || exit 2
resumed=$(grep -c 's  rank .*resumes from its checkpoint' log) ok=0
[ "$(grep ^Answer log)" = "$want" ] && grep -q ^Stopped log && ((resumed == 2)) && ok=1
((ok)) || tail -n 30 log slurmctld.log
result requeue $ok "resumed=$resumed"
