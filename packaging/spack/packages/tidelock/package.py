"""Tidelock for Spack, built from the checkout that holds this file."""

from pathlib import Path

from spack.package import (
    CMakePackage,
    conflicts,
    depends_on,
    find_libraries,
    license,
    provides,
    requires,
    variant,
    version,
)


class Tidelock(CMakePackage):
    """An MPI runtime whose one-sided windows survive the crash of a lock holder."""

    git = Path(__file__).resolve().parents[4].as_uri()

    license("MIT")
    version("main", branch="main")
    variant("fortran", default=True, description="Build the Fortran bindings")

    provides("mpi@:4.1")

    depends_on("c", type="build")
    depends_on("cxx", type="build")
    depends_on("fortran", type="build", when="+fortran")
    depends_on("cmake@3.22:", type="build")
    depends_on("python@3.9:", type="build")
    depends_on("boost@1.74:", type="build")
    depends_on("cli11@2.1:", type="build")
    depends_on("fmt@8:", type="build")
    depends_on("nlohmann-json@3.10:", type="build")
    depends_on("xxhash@0.8:", type="build")
    depends_on("libsodium")
    depends_on("lz4")

    requires("platform=linux")
    conflicts("%gcc@:10")
    conflicts("%clang@:13")

    def cmake_args(self) -> list[str]:
        # Spack's own compiler wrappers work only during a build.
        return [
            self.define("BUILD_TESTING", False),
            self.define_from_variant("TIDELOCK_FORTRAN", "fortran"),
            self.define("TIDELOCK_WRAPPED_CC", self.compiler.cc),
            self.define("TIDELOCK_WRAPPED_CXX", self.compiler.cxx),
            self.define("TIDELOCK_WRAPPED_FC", self.compiler.fc or ""),
        ]

    @property
    def libs(self):
        return find_libraries("libmpi_abi", self.prefix.lib)

    def setup_dependent_package(self, module, dependent_spec) -> None:
        self.spec.mpicc = self.prefix.bin.mpicc
        self.spec.mpicxx = self.prefix.bin.mpicxx
        self.spec.mpifc = self.prefix.bin.mpifort
        self.spec.mpif77 = self.prefix.bin.mpif77

    def setup_dependent_build_environment(self, env, dependent_spec) -> None:
        compilers = dependent_spec.package.module
        for language in "cc", "cxx", "fc":
            if compiler := getattr(compilers, f"spack_{language}", None):
                env.set(f"TIDELOCK_{language.upper()}", compiler)

    def setup_run_environment(self, env) -> None:
        env.set("MPICC", self.prefix.bin.mpicc)
        env.set("MPICXX", self.prefix.bin.mpicxx)
        env.set("MPIFC", self.prefix.bin.mpifort)
