# A file view took memory for each run of its filetype

Found by a tester of scale (a model), with [the same fault in datatypes](type_blowup.md).

**How it showed.** A rank that set a view of four nested vectors grew to 161 MB, and now stays under 5 MB.

**Cause.** The view flattened the type's nested layout, to seek in it and to check its order.

**Fix.** Its index of bytes has the layout's own shape. A walk descends it once for each leaf, and the order is checked on one repeat of each part. Nothing flattens a layout any more.

**Cost.** Not timed: a few divisions and a search at each level, for each leaf or tile.

**Tests.** `clients/view_blowup`.
