"""The buffers of calls that have failed."""

from contract.matrix import QUICK_EXPULSION, each


@each(
    "layout, fault",
    [
        ("together", "kill"),
        ("together", "revoke"),
        ("apart", "kill"),
        ("apart", "revoke"),
        ("apart", "crash"),
        ("apart", "freeze"),  # the sender is expelled, and then wakes
    ],
)
def test_failed_receive_leaves_its_buffer_alone(case, layout, fault):
    case("failed_receive_leaves_its_buffer_alone", layout, fault=fault, options=QUICK_EXPULSION)


def test_failed_receive_leaves_its_buffer_alone_when_a_cut_off_sender_returns(case):
    name = "failed_receive_leaves_its_buffer_alone"
    case(name, ranks=2, machines=2, fault="freeze", options=QUICK_EXPULSION, cut_off=True)


@each("unlocked", [0, 1])
def test_failed_reads_leave_their_buffers_alone(case, unlocked):
    case("failed_reads_leave_their_buffers_alone", ranks=2, fault="cut", unlocked=unlocked)
