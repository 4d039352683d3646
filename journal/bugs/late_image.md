# A job that had lost its folder still put an image there

**Found by** a tester (a model).

**How it showed.** Its write hung. A new job took the folder and dropped the name, and a third found the window.

**Cause.** A file counted as soon as it had its name.

**Fix.** It counts once the catalog lists it. Old catalogs take in the files that lie beside them, which at first let this one through, so new images have numbers that no old one has.

**Cost.** Longer file names.

**Test.** `operator/late_image`.
