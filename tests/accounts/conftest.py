"""The launcher's fixtures keep each test's jobs apart, and run it in a folder of its own."""

from launch.conftest import go, run_dir, tool  # noqa: F401
