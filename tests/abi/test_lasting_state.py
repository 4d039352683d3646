"""Programs call MPI from exit handlers, so nothing of the libraries may be destroyed at exit."""

import subprocess


def test_the_libraries_register_no_destructor(mpi):
    folder = mpi.build / "lib"
    for library in [folder / "libmpi_abi.so", *folder.glob("libtidelock_fortran.so")]:
        imports = subprocess.check_output(["nm", "-D", "--undefined-only", library], text=True)
        assert imports and "atexit" not in imports
