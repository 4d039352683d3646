# Python's requests swallowed signals, and took time for every young object

**Found by** a tester (a model). Both came with [keeping Python's buffers](../python-owners.md).

**How it showed.** A script replaced each of a million particles. Every `Irecv` then took 15 ms for 2 µs, and a `sys.exit` in a signal's handler was lost.

**Cause.** The collector counts new objects less freed ones, so it never ran, and each search copied them all. A long search then asked by `eval` whether the collector was on. That runs pending handlers, and the library cleared their exception.

**Fix.** It asks through C calls. If over 4,096 young objects are missing from the collector's count, it runs the collection that would have been due. Always collecting only the youngest would reset the count, and older cycles would stay for ever.

**Cost.** Such a script pays for collections that it used to escape. One that replaces 10,000 objects a step, beside 2 million others, took a tester (a model) about twice as long.

**Tests.** `python/python_swallowed_signal` and `python_young_particles`.
