#!/usr/bin/env bash
# Runs real jobs, and the queues' unit tests, under ThreadSanitizer.
# Usage: threads.sh build | test [PYTEST ARGUMENT...]
set -euo pipefail
cd "$(dirname "$0")/.."

# The sanitizer needs a predictable address space.
predictably=(setarch --addr-no-randomize)

case $1 in
  build)
    # GCC warns that the sanitizer ignores fences. That can add reports, but hides no race.
    cmake -S . -B build-tsan -G Ninja -DTIDELOCK_SANITIZE=thread -DCMAKE_CXX_FLAGS=-Wno-tsan
    cmake --build build-tsan --parallel "${JOBS:-$(nproc)}" \
      --target mpiexec tidelock queue_tests engine.races messaging.{deputy,threads,traffic}
    "${predictably[@]}" build-tsan/tests/unit/queue_tests
    ;;
  test)
    shift
    (($#)) || set -- -k "not messages" tests/engine/test_races.py \
      tests/messaging/test_deputy.py::test_calls_of_another_thread \
      tests/messaging/{test_messaging.py::test_live_ranks,test_traffic.py::test_traffic}
    "${predictably[@]}" /usr/bin/python3 -m pytest --build=build-tsan \
      -n "$((($(nproc) + 3) / 4))" -q "$@"
    ;;
esac
