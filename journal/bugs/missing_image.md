# A missing image opened as zeros

**Found by** a tester (a model).

**How it showed.** A backup of a running job lacked the image of a busy window, which gets a new name every 10 s. `tidelock checkpoints` passed the copy, and the next job read zeros. A backup that was copied over its folder brought back the checkpoints, but not the windows.

**Cause.** Nothing listed the images. No file passed for a window that was never made, and the greatest name won.

**Fix.** The catalog lists them. See [images in the catalog](../images-in-the-catalog.md).

**Cost.** Each image now also takes a commit of the catalog, and 0.6.0 refuses a folder that lists one.

**Test.** `operator/missing_image`, `operator/backup_over_folder`, `test_a_damaged_image_is_named_and_clears_nothing` and `test_images_without_a_catalog_are_damage`.
