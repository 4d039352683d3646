# One drop took effect twice

**Found by** a tester of checkpoints (a model).

**How it showed.** The answer to a drop was held up. Another rank saw that the name was empty, and saved anew. The registrar's machine crashed, and the new checkpoint was gone.

**Cause.** The dropper joined its call again at the successor, whose replica did not say that the drop had been done.

**Fix.** A replica carries the drops that have removed something and whose member has not yet left. A successor that is joined by one of them only waits for the memory to be freed. The list and the directory are taken together or not at all, since a drop listed without its directory would never happen.

**Other ways.** My first idea was to serve nothing else until the dropper had left. That fails on paper: the successor inherits the empty directory, and can serve a restore and a save before the dropper's new request arrives. One id in the directory is not enough either, since the next save replaces it.

**Cost.** One more round to the two successors after each drop, which the dropper does not wait for. The replica's format has changed. If the registrar crashes just as the dropper leaves, 16 bytes and an idle registrar stay for the job's life.

**Tests.** `restores/drop_twice`; `Vaults.DropOnlyOnce`.
