# A lost copy was never remade

**Found by** a tester of checkpoints (a model).

**How it showed.** One of five hosts was short of memory. After a crash, a checkpoint stayed at one copy though two hosts had room, and a second crash much later lost it.

**Cause.** A repair changed its draw at each try, but `Post::partner` returned the vault opposite the surviving copy before it looked at the draw.

**Fix.** A repair always draws. Only a save prefers the opposite vault.

**Other ways.** A set of the vaults that had refused would work too, and is more state to keep right across registrars.

**Cost.** None measured. After a crash the opposite vault is usually the dead one anyway.

**Tests.** `recovery/never_remade`; `Vaults.CopyAgainElsewhereWhicheverMachineHasNoMemory`.
