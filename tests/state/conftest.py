from disk.conftest import folder  # noqa: F401
from disk.test_faults import mount  # noqa: F401
from state.test_members import members  # noqa: F401
from teams.conftest import teams  # noqa: F401
