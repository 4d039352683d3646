"""Paths that are slow, and not cut."""

from contract.matrix import each


@each("operation", ["put", "get"])
def test_long_transfer_on_a_slow_path_is_no_fault(case, operation):
    case("long_transfer_on_a_slow_path_is_no_fault", fault="cut", operation=operation)
