"""Operations leave without a further call."""

from contract.matrix import each


@each("machines", [1, 2])
@each(
    "lock, flushed",
    [("exclusive", 0), ("exclusive", 1), ("shared", 0), ("all", 0), ("fence", 0), ("start", 0)],
)
def test_every_operation_leaves_without_a_further_call(case, lock, flushed, machines):
    name = "every_operation_leaves_without_a_further_call"
    case(name, ranks=2, machines=machines, lock=lock, flushed=flushed)
