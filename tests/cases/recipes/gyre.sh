# shellcheck shell=bash
# Makes ./mitgcmuv and input/. GYRE may name MITgcm's verification/tutorial_barotropic_gyre, with build/mitgcmuv
# made from SIZE.h_mpi. Otherwise a stand-in reads the namelist and writes global pickups as MITgcm does.
mkdir input
if [[ ${GYRE-} ]]; then
  cp "$GYRE"/input/* input/ && cp "$GYRE/build/mitgcmuv" . || exit 2
else
  printf '%s\n' ' &PARM01' ' /' ' &PARM03' ' nIter0=0,' ' nTimeSteps=10,' ' pChkptFreq=31104000.0,' '# nTimeSteps=77760,' ' /' > input/data
  cat > model.f90 <<'END'
use mpi_f08
integer :: nIter0, nTimeSteps, rank, step
real(8) :: pChkptFreq, x = 1, total
character(10) :: suffix
namelist /PARM03/ nIter0, nTimeSteps, pChkptFreq
call MPI_Init()
call MPI_Comm_rank(MPI_COMM_WORLD, rank)
open (10, file='data'); read (10, nml=PARM03); close (10)
write (suffix, '(i10.10)') nIter0
if (nIter0 > 0) then
  open (10, file='pickup.'//suffix//'.data', access='direct', recl=8); read (10, rec=rank + 1) x; close (10)
end if
open (11, file='STDOUT.000'//achar(48 + rank))
do step = nIter0 + 1, nIter0 + nTimeSteps
  call MPI_Allreduce(x, total, 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD)
  x = x + 1
  if (mod(step*1200d0, pChkptFreq) /= 0 .and. step < nIter0 + nTimeSteps) cycle
  write (suffix, '(i10.10)') step
  open (10, file='pickup.'//suffix//'.data', access='direct', recl=8); write (10, rec=rank + 1) x; close (10)
  write (11, '(a, i10, 1x, a)') '%CHECKPOINT ', step, suffix
  if (rank > 0) cycle
  open (10, file='pickup.'//suffix//'.meta')
  write (10, '(a)') "dimList = [ 4, 1, 4 ];", "dataprec = [ 'float64' ];", "nrecords = [ 1 ];"
  close (10)
end do
write (11, '(a)') 'Execution ended Normally'
call MPI_Finalize()
end
END
  "$BIN/mpifort" -fconvert=big-endian model.f90 -o mitgcmuv || exit 2
fi
# RECIPES names the recipes' folder, if BIN is in neither an installation nor a checkout's build folder.
for recipe in {"${RECIPES-}","$BIN"/../share/tidelock/examples/recipes,"$BIN"/../../examples/recipes}/mitgcm.py; do
  [[ -e $recipe ]] && break
done
ensemble() {  # STATE OPTIONS
  setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state "$@" --members 1 -n 4 \
    --prepare "$recipe prepare $PWD/input" --check "$recipe check" -- ./mitgcmuv &> "$1.out"
}
