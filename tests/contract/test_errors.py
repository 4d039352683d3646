"""Error classes."""

from contract.matrix import each

ERRORS = [
    *(
        (layout, error)
        for layout in ("together", "apart")
        for error in ("proc_failed", "lock_lost")
    ),
    ("apart", "unreachable"),
]
CALLS = each("call", ["message", "allreduce", "fence", "pscw"])


@each("by", ["flush", "flush_local", "flush_all", "flush_local_all", "wait"])
@each("layout, error", [*ERRORS, ("together", "lock_reclaimed"), ("apart", "lock_reclaimed")])
def test_error_ends_the_epoch(case, layout, error, by):
    case("error_ends_the_epoch", layout, error=error, by=by)


@each("by", ["flush", "unlock"])
@each("layout, error", ERRORS)
def test_empty_flush_and_unlock_still_ask_the_target(case, layout, error, by):
    case("empty_flush_and_unlock_still_ask_the_target", layout, error=error, by=by)


@each("own", [0, 1])
@each("granted", [0, 1])
@each("fault", ["freeze", "isolate"])
def test_abandoned_writes_never_land_on_later_ones(case, fault, granted, own):
    case("abandoned_writes_never_land_on_later_ones", fault=fault, granted=granted, own=own)


@each("nocheck", [0, 1])
@each("layout", ["together", "apart"])
def test_one_death_does_not_fail_every_flush_all(case, layout, nocheck):
    case("one_death_does_not_fail_every_flush_all", layout, nocheck=nocheck)


@CALLS
@each("fault, victim", [("freeze", 0), ("freeze", 1), ("isolate", 0)])
def test_two_sided_calls_ride_out_silence(case, call, fault, victim):
    case("two_sided_calls_ride_out_silence", call=call, fault=fault, victim=victim)


@CALLS
@each("victim", [0, 1])
@each("layout, fault", [("together", "kill"), ("apart", "kill"), ("apart", "crash")])
def test_two_sided_calls_fail_with_their_peer(case, call, layout, fault, victim):
    case("two_sided_calls_fail_with_their_peer", layout, call=call, fault=fault, victim=victim)


@each("layout", ["together", "apart"])
def test_revoke_ends_every_wait_on_a_window(case, layout):
    case("revoke_ends_every_wait_on_a_window", layout)
