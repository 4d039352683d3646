# The entry points. Each installs what is missing, then builds what it needs with CMake.
BUILD ?= build
JOBS ?= $(shell nproc)
# Each test waits for its cores, so this only limits how many can run at once.
TEST_JOBS ?= $(JOBS)
# Part of a test's name, and for `make repeat` how often, with which delays and since when.
# See tests/README.md.
export T
TIMES ?= 10
DELAY_SEED ?= 1
SINCE ?= main
SANITIZE ?=
# What `make test` builds first.
TARGETS ?= all
PYTEST_FLAGS ?=
PYTHON ?= $(if $(CONDA_BUILD_SYSROOT),python3,/usr/bin/python3)

INSTALL = scripts/install-packages.sh packages/build.txt $(if $(filter f77,$(FC)),packages/fortran.txt)
CONFIGURE = cmake -S . -B $(BUILD) -G Ninja -DTIDELOCK_SANITIZE=$(SANITIZE)
COMPILE = $(CONFIGURE) && cmake --build $(BUILD) --parallel $(JOBS) --target
PYTEST = $(PYTHON) -m pytest --build=$(BUILD) -n $(TEST_JOBS) -q --only="$$T" $(PYTEST_FLAGS)

.PHONY: all package everything test sanitized repeat demo bench lint clean
.NOTPARALLEL:

all:
	$(INSTALL)
	$(COMPILE) product examples/all

package: all
	$(INSTALL) packages/package.txt
	cd $(BUILD) && cpack

everything:
	$(INSTALL) packages/test.txt
	$(COMPILE) $(TARGETS)

test: everything
	$(PYTEST)

# What CI leaves out. Run it before you merge.
sanitized:
	$(MAKE) test BUILD=$(BUILD)-asan SANITIZE=address,undefined PYTEST_FLAGS="-m 'not core' $(PYTEST_FLAGS)"

repeat: everything
	$(PYTEST) --count=$(TIMES) --delays --delay-seed=$(DELAY_SEED) $(if $(T),,--touched-since=$(SINCE))

demo:
	$(INSTALL) packages/demo.txt
	$(COMPILE) product examples/all
	examples/plain/demo.sh $(BUILD)
	examples/ensemble/demo.sh $(BUILD)

bench:
	$(INSTALL) packages/bench.txt
	$(COMPILE) product examples/all bench/all
	bench/run.sh $(BUILD)
	PYTHONPATH=bench /usr/bin/python3 bench/calls/sweep.py $(BUILD)

# clang-tidy needs nothing built, and cannot read GCC's precompiled headers.
lint:
	$(INSTALL) packages/test.txt
	cmake -S . -B $(BUILD)-lint -G Ninja -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON
	JOBS=$(JOBS) scripts/lint.sh $(BUILD)-lint

clean:
	rm -rf $(BUILD) $(BUILD)-lint
