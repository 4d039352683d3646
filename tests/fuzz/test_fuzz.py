"""A short, repeatable run of each fuzzer, under the address and undefined-behaviour sanitizers."""

import pytest

from harness.launcher import ROOT

FUZZERS = ["fuzz_datagrams", "fuzz_folders", "fuzz_frames", "fuzz_records"]


@pytest.mark.computing
@pytest.mark.cores(8)
@pytest.mark.unsanitized  # it makes a sanitized build of its own
def test_no_input_hurts_an_engine(mpi, tmp_path):
    build = mpi.build / "fuzz"
    settings = {
        "CMAKE_C_COMPILER": "clang",
        "CMAKE_CXX_COMPILER": "clang++",
        "CMAKE_BUILD_TYPE": "Debug",
        "CMAKE_CXX_FLAGS_DEBUG": "-O1",
        "TIDELOCK_SANITIZE": "fuzzer-no-link,address,undefined",
    }
    definitions = [f"-D{name}={value}" for name, value in settings.items()]
    mpi.spawn("cmake", "-S", ROOT, "-B", build, "-G", "Ninja", *definitions).wait(timeout=300)
    mpi.spawn("cmake", "--build", build, "--parallel", 8, "--target", *FUZZERS).wait(timeout=900)

    options = ["-seed=1", "-runs=15000", "-max_len=512", "-len_control=0"]
    options.append(f"-artifact_prefix={tmp_path}/")
    for run in [mpi.spawn(build / "bin" / fuzzer, *options) for fuzzer in FUZZERS]:
        assert "Done 15000 runs" in run.wait(timeout=900).stderr
