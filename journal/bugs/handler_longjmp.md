# Error handlers kept the lock, and got the wrong code

**Found by** a tester of answers (a model).

**How it showed.** After a handler left by `longjmp`, other threads never entered the library again. A handler of `MPI_Waitall` saw only `MPI_ERR_IN_STATUS`.

**Cause.** The handler ran inside the wrapper's `catch` and its lock, with the call's own code.

**Fix.** `raise` returns a plain `HandlerCall`, which the wrapper runs when both scopes have ended. `MPI_*_call_errhandler` throws, and takes the same path. An `Error` carries the failed request's class.

**Cost.** None on success.

**Tests.** `cases/answers/handler_longjmp`, `handler_code`; `a_handler_may_wait_or_jump`.
