# A worker's `sys.exit(2)` broke a wildcard receive that its own rank would have ended

Found by a tester (a model).

**How it showed.** `recv()` raised after 3 s, although a timer of the same rank was to send after 6 s. It came with 09edd973.

**Cause.** Once all other ranks had left, one of them with a failure, the receive ignored its process's other threads. That kept a failed job from hanging beside an idle pool.

**Fix.** It now waits for Python's threads that are not daemons, unless they stand still. They do if each has been blocked on a futex with no timeout from one look to the next, as `/proc` shows, or is in such a receive itself.

| Other way | Why not |
|---|---|
| Wait beside any thread | NumPy's idle threads would hang every failed job whose master uses a wildcard |
| Wait beside any thread that is not a daemon | It hangs beside an idle `ThreadPoolExecutor`, or while the main thread joins the listener |
| Count sleeping daemons too | Until it wakes, one that will send looks like that of `tests/python/polls.py`, or a progress bar's, which never do |

**What no runtime can do.** A sleeping thread may or may not send later. We follow Python, which waits for a thread at its exit unless that is a daemon. So a daemon's late message still loses to the error. A failed job now hangs if a thread that is no daemon loops until the receive has ended.

**Cost.** None until a rank has exited with a failure.

**Tests.** `python/python_listener`, `test_a_wildcard_hears_its_own_threads_out_after_the_others_have_failed`.
