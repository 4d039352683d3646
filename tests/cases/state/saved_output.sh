#!/usr/bin/env bash
# A rank writes through buffers, saves or records a result, and is killed. No later attempt would write those lines again.
# usage: saved_output.sh BIN [control] c|fortran|python      The control flushes by itself.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
language=${options[0]} options=()
cat > model.c <<'END'
#include <mpi.h>
#include <mpi-ext.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static void* await_input(void* stream) { return fgetc(stream), NULL; }
int main(int argc, char** argv) {
  int ends[2];
  pthread_t reader;
  MPI_Count task;
  if (pipe(ends) != 0 || pthread_create(&reader, NULL, await_input, fdopen(ends[0], "r")) != 0) return 2;
  MPI_Init(&argc, &argv);
  MPIX_State_protect("task", &task, 1, MPI_COUNT);
  MPIX_Queue_take(MPI_COMM_WORLD, "q", 1, 0, &task);
  MPIX_State_save(MPI_COMM_WORLD, "first", 1);
  setvbuf(stdout, NULL, _IOFBF, 4096), puts("line");
  fputs("line\n", fopen("one", "w")), fputs("line\n", fopen("two", "w"));
  if (argv[1][0] == 's') MPIX_State_save(MPI_COMM_WORLD, "run", 1);
  if (argv[1][0] == 'o') MPIX_State_offer(MPI_COMM_WORLD, "run", 1);
  if (argv[1][0] == 'd') MPIX_Queue_done(MPI_COMM_WORLD, "q", task, NULL);
  if (argc > 2) close(ends[1]), pthread_join(reader, NULL), fflush(NULL);
  raise(SIGKILL);
}
END
cat > model.f90 <<'END'
program model
  use mpi_f08
  use iso_c_binding
  interface
    subroutine raise(signal) bind(c)
      import
      integer(c_int), value :: signal
    end subroutine
  end interface
  integer(MPI_COUNT_KIND), asynchronous :: task, one = 1
  integer :: unit
  character(8) :: call, text
  call MPI_Init()
  call get_command_argument(1, call)
  call MPIX_State_protect('task', task, one, MPI_COUNT)
  call MPIX_Queue_take(MPI_COMM_WORLD, 'q', one, 0, task)
  call MPIX_State_save(MPI_COMM_WORLD, 'first', one)
  open (4711, file='one')
  open (newunit=unit, file='two')
  write (text, '(a)') 'line'
  print '(a)', trim(text)
  write (4711, '(a)') trim(text)
  write (unit, '(a)') trim(text)
  if (call == 'save') call MPIX_State_save(MPI_COMM_WORLD, 'run', one)
  if (call == 'offer') call MPIX_State_offer(MPI_COMM_WORLD, 'run', one)
  if (call == 'done') call MPIX_Queue_done(MPI_COMM_WORLD, 'q', task, one)
  if (command_argument_count() > 1) error stop
  call raise(9)
end program
END
cat > model.py <<'END'
import os, sys
from mpi4py import MPI
import tidelock

tidelock.state_protect("eta", bytearray(8))
task = tidelock.take_task(MPI.COMM_WORLD, "q", 1, 0)
two = open("two", "w")
tidelock.state_save(MPI.COMM_WORLD, "first", 1)
two.close()
two = open("two", "wb")
tidelock.state_save(MPI.COMM_WORLD, "first", 2)
one = open("one", "w")
print("line"), one.write("line\n"), two.write(b"line\n")
if sys.argv[1] == "done":
    tidelock.finish_task(MPI.COMM_WORLD, "q", task, None)
else:
    getattr(tidelock, "state_" + sys.argv[1])(MPI.COMM_WORLD, "run", 1)
if len(sys.argv) > 2:
    sys.stdout.flush(), one.flush(), two.flush()
os.kill(os.getpid(), 9)
END
unset PYTHONUNBUFFERED
model=(./model)
case $language in
  c) "$BIN/mpicc" -pthread model.c -o model || exit 2 ;;
  fortran) "$BIN/mpifort" model.f90 -o model || exit 2 ;;
  python)
    export LD_LIBRARY_PATH=$BIN/../lib PYTHONPATH=$BIN/../share/tidelock/python:$BIN/../../python${PYTHONPATH:+:$PYTHONPATH}
    model=("${MPI4PY_PYTHON:?}" -B model.py) ;;
esac
for call in save offer "done"; do
  rm -f one two out
  job -n 1 --checkpoint-every 0 sh -c 'exec "$@" > out 2>&1' - "${model[@]}" $call ${control:+control} 2> said
  found+="$call=$(cat one two out | grep -c '^line$') "
done
expect "save=3 offer=3 done=3 " "$found"
