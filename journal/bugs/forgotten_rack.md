# A host that came back lost its failure domain

**Found by** a tester (a model).

**How it showed.** A host crashed and joined again. Both copies of a later save lay in its rack, whose crash lost the checkpoint.

**Cause.** Under Slurm, the node's domain replaced the hostfile's, even if it was empty. With `--join`, the old entry was looked up by the exact name, although the start takes `node7.lab` for `node7`.

**Fix.** A returning host is known by its name as at the start, or else by its address. Only a domain that is given for it replaces the old one. Of the same kind: two names of one host in a hostfile keep the domain that either has, and Slurm's domains lose their capitals as named ones do.

**Cost.** None.

**Test.** `checkpoints/forgotten_rack`, also with `self` and `self address`.
