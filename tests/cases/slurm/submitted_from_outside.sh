#!/usr/bin/env bash
# A rank on the login node, outside any allocation, submits a job of four tasks. Its mpiexec must start four ranks.
# With "control" a shell submits it.
# shellcheck source=/dev/null
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
slurm 2
driver=("$BIN/mpiexec" -n 1); [[ $2 == control ]] && driver=()
at 1 "${driver[@]}" sbatch -Q -N 2 -n 4 -o log --wrap "timeout 20 $BIN/mpiexec echo up > out 2>&1; touch over"
await_file over || exit 2
ranks=$(grep -cx up out)
result submitted_from_outside $((ranks == 4)) "ranks=$ranks"
