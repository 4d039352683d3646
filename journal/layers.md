# The library's folders depend one way

16 of the 37 dependencies between the folders of `src/mpi` pointed upward. They had four causes.

| Cause | Change |
|---|---|
| `binding` held both the declarations that everybody implements and the entry points that use everybody; `core` held `MPI_Init` | The second kinds moved to a top folder, `entry`. No include of the declarations had to change |
| `comm` held the communicator and its constructors, which need agreement | The constructors became `creation`, above `message`, which took the agreement |
| A communicator's destructor ends its messages | A hook that `message` sets |
| Ten calls outside `rma` waited for a lazy lock's grant | They all start with `message::begin_call()`, which calls a hook in `port` |

The generator could have put the wait for grants into the entry points, with no hook. But then every routine needs a mark, and a forgotten one is either a silent loss of ordering or a second round trip in an epoch.
`scripts/check_layers.py` reads includes only. The error handlers' `raise` is still declared in `core` and defined beside each object.
