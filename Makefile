# The entry points. Each installs what is missing, then builds what it needs with CMake.
BUILD ?= build
JOBS ?= $(shell nproc)
# A test is a job of several processes, but most of them spend their time waiting for a timeout.
TEST_JOBS ?= $(shell echo $$(($(JOBS) < 8 ? 4 : $(JOBS) / 2)))
SANITIZE ?=
PYTEST_FLAGS ?=

INSTALL = scripts/install-packages.sh packages/build.txt
CONFIGURE = cmake -S . -B $(BUILD) -G Ninja -DTIDELOCK_SANITIZE=$(SANITIZE)
COMPILE = $(CONFIGURE) && cmake --build $(BUILD) --parallel $(JOBS) --target

.PHONY: all package everything test demo bench lint clean
.NOTPARALLEL:

all:
	$(INSTALL) packages/fortran.txt
	$(COMPILE) src/mpi/all src/fortran/all src/launch/all examples/all

package: all
	$(INSTALL) packages/package.txt
	cd $(BUILD) && cpack

everything:
	$(INSTALL) packages/fortran.txt packages/test.txt
	$(COMPILE) all

test: everything
	/usr/bin/python3 -m pytest --build=$(BUILD) -n $(TEST_JOBS) -q $(PYTEST_FLAGS)

demo:
	$(INSTALL) packages/demo.txt
	$(COMPILE) mpiexec examples/all
	examples/ensemble/demo.sh $(BUILD)

bench:
	$(INSTALL) packages/bench.txt
	$(COMPILE) mpiexec examples/all bench/all
	bench/run.sh $(BUILD)

lint: everything
	JOBS=$(JOBS) scripts/lint.sh $(BUILD)

clean:
	rm -rf $(BUILD)
