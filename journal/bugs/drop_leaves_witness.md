# A drop whose rank died left its copies trusted

**Found by** a reading of the code (by a model).

**How it showed.** Both holders were silent during the drop. Its rank and its registrar died, and the name was saved again. After the loss of that list, a census could bring the dropped save back.

**Cause.** The drop blanked the list first, and told the holders afterwards. Once its rank had gone, no successor knew of them.

**Fix.** A drop puts every holder in doubt before it is decided. It waited for them anyway.

**Cost.** One more round trip in a drop. While a holder is silent, the drop has not yet taken effect.

**Test.** `ADropWhoseRankDiedLeavesNoWitness`.
