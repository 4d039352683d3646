from disk.conftest import folder  # noqa: F401
from disk.test_faults import mount  # noqa: F401
