#!/usr/bin/env bash
# usage: python_mute_threads.sh BIN processes|asyncio|ticker|receiver [control]. Needs $MPI4PY_PYTHON.
# The only worker exits with 2. A wildcard receive must raise, beside threads that never send.
# control: there is no such thread.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
beside=${options[0]} options=()
[[ $control ]] && beside=nothing
cat > model.py <<'END'
import asyncio, concurrent.futures, multiprocessing, sys, threading
beside = sys.argv[1]
if beside == "processes":
    pool = concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork"))
    pool.submit(int).result()
from mpi4py import MPI
world = MPI.COMM_WORLD
if world.rank == 1:
    sys.exit(2)
has_ended = threading.Event()
def listen():
    try:
        world.recv(tag=1)
    except MPI.Exception as error:
        print(error.Get_error_class() == MPI.ERR_OTHER, flush=True)
    has_ended.set()
def tick():
    while not has_ended.wait(1):
        pass
if beside == "ticker":
    threading.Thread(target=tick).start()
if beside == "receiver":
    threading.Thread(target=lambda: world.recv(source=0, tag=2)).start()
if beside == "asyncio":
    asyncio.run(asyncio.to_thread(listen))
else:
    listen()
if beside == "receiver":
    world.send(None, 0, 2)
END
said=$(LD_LIBRARY_PATH=$BIN/../lib job -n 2 "${MPI4PY_PYTHON:?}" -B model.py "$beside")
expect "2 True" "$? $said"
