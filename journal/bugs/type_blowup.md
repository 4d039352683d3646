# A datatype took memory for each of its records

Found by a tester of scale (a model).

**How it showed.** An indexed type of two blocks of five million structs took hundreds of megabytes, before any data was touched.

**Cause.** A layout had one level of repeats. To put anything after a repeated stretch, or to repeat it at another stride, the library listed every run.

**Fix.** Where that would add more than 256 runs, the stretch becomes a nested part. The cursor walks one leaf as it walked the whole layout, and finds the next leaf by its number, so it needs no stack.

**Other ways.** Finding each run by its number would cost divisions for every few bytes.

[A file's view](file-view-blowup.md) went on listing every run for a while.

**Cost.** The cursor holds one more pointer. A put between two different nested types of the same shape packs its data, where it could copy directly.

**Tests.** `scale/type_blowup`. `objects/random_types` now draws long blocks too, and puts between unlike nested types.
