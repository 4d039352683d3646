#!/usr/bin/env bash
# The manual's two batch scripts work, with smaller numbers. The ensemble's first job meets its limit, and submits the one that finishes.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
docs=$HERE/../../../docs
submit() {
  { echo '#!/bin/sh'; sed -n '/^#SBATCH/,/^```/p' "$docs/$1"; } |
    sed '$d; s/nodes=32/nodes=2/; s/node=128/node=2/; s/-n 128/-n 3/; s/members 30/members 2/; s/timeout [0-9]*/timeout $((SLURM_JOB_ID == 2 ? 2 : 30))/' > script
  PATH=$BIN:$PATH at 1 sbatch -Q -W script
}
slurm 2; build member
printf '%s\n' '#!/bin/sh' '[ $SLURM_JOB_ID != 2 ] || exec sleep 60' "exec $W/member 1" > model
printf '%s\n' '#!/bin/sh' > prepare.sh
printf '%s\n' '#!/bin/sh' 'grep -q sum=3 stdout' > check.sh
chmod +x model prepare.sh check.sh
submit slurm.md && grep -qx sum=4 slurm-1.out && submit unchanged-models.md && await_file runs/1/done && [ -e slurm-3.out ]
result manual_scripts $(($? == 0)) "$(cat slurm-*.out)"
