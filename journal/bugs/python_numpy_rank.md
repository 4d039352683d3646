# The `tidelock` module refused NumPy's integers as ranks

**Found by** a tester (a model).

**How it showed.** `tidelock.reports(win, neighbours[i])` raised `ctypes.ArgumentError`.

**Cause.** Ranks went to `ctypes` as they came.

**Fix.** Every argument that has `__index__` is converted.

**Cost.** None measured.

**Tests.** `python/python_numpy_rank`.
