#!/usr/bin/env bash
# A model is linked with an I/O library that was built for MPICH, and so passes MPICH's MPI_COMM_SELF. The fatal error must name the other MPI.
# control: the same mistake with no other MPI loaded, of which nothing must be said.
. "$(dirname "$0")/../lib/common.sh"
echo 'int stand_in;' | cc -shared -x c - -Wl,-soname,libmpi.so.12 -o libmpi.so.12 || exit 2
[[ $control ]] || other=('-Wl,--no-as-needed' ./libmpi.so.12 "-Wl,-rpath,$WORK")
echo 'int MPI_Barrier(long); void io_open(void) { MPI_Barrier(0x44000001); }' | cc -shared -fPIC -x c - -x none "${other[@]}" -o libio.so || exit 2
printf '#include <mpi.h>\nvoid io_open(void);\nint main(void) { MPI_Init(0, 0); io_open(); return MPI_Finalize(); }\n' > model.c
"$BIN/mpicc" model.c "$WORK/libio.so" -o model || exit 2
job -n 1 ./model > out 2>&1 < /dev/null
[[ $control ]] && wanted=0 || wanted=1
expect "1 $wanted" "$(grep -c 0x44000001 out) $(grep -c "another MPI.*$WORK/libmpi.so.12" out)" "$(head -n 1 out)"
