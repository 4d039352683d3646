"""mpi4py's pool spawns a worker on each free slot."""

from mpi4py.futures import MPIPoolExecutor

if __name__ == "__main__":
    for _ in range(2):
        with MPIPoolExecutor() as pool:
            print(sum(pool.map(abs, range(-100, 0))))
