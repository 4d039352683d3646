# shellcheck shell=bash
# Sourced after lab.sh. `slurm NODES` starts a private Slurm: node1 is the controller and login host, and node2 onwards compute.
at() {
  local i=$1; shift
  on $i unshare -u sh -c 'hostname "$0"; exec "$@"' node$i env TIDELOCK_RUN_DIR=$W/jobs$i "$@"
}
slurm() {
  hosts $(($1 + 1)); mkdir state
  { echo 127.0.0.1 localhost; for i in $(seq $(($1 + 1))); do echo 10.9.0.$i node$i; done; } > names; mount --bind names /etc/hosts
  export SLURM_CONF=$W/slurm.conf
  printf '%s\n' ClusterName=test SlurmctldHost=node1 SlurmUser=root AuthInfo=socket=$W/munge StateSaveLocation=$W/state \
    SlurmdSpoolDir=$W/spool-%n SlurmdPidFile=$W/%n.pid ProctrackType=proctrack/linuxproc TaskPlugin=task/none SelectType=select/cons_tres \
    SelectTypeParameters=CR_CPU SlurmdParameters=config_overrides MailProg=/bin/true SchedulerParameters=batch_sched_delay=0 \
    "NodeName=node[2-$(($1 + 1))] CPUs=2" 'PartitionName=all Nodes=ALL Default=YES State=UP' > slurm.conf
  echo CgroupPlugin=cgroup/v1 > cgroup.conf
  (umask 077; head -c 128 /dev/urandom > munge.key)
  at 1 munged -Ff --socket=$W/munge --key-file=$W/munge.key --pid-file=$W/munge.pid --seed-file=$W/munge.seed > munged.log 2>&1 &
  await_file munge
  at 1 slurmctld -D > slurmctld.log 2>&1 &
  sleep 1
  for i in $(seq 2 $(($1 + 1))); do at $i slurmd -D > slurmd$i.log 2>&1 & done
  for _ in $(seq 100); do [ "$(at 1 sinfo -h -o %t 2>&1)" = idle ] && return; sleep 0.2; done
  tail ./*.log; echo "Slurm did not start"; exit 2
}
