# Testers' leads in messages, Fortran and Python

Testers (models) left these suspicions untried. The verdicts are model-labelled.

| Lead | Basis | Verdict |
|---|---|---|
| A rank that frees its communicator votes in `MPIX_Comm_respawn` or `_replace`, or leaves an empty ballot as the leader of `MPI_Intercomm_create` | Run | Each gives an error: `messages/free_votes`, with `respawn`, `replace` and `leader` |
| A revocation behind a cut is lost if its machine then crashes | Read | True, and [no runtime can help it](../bugs/revoke_crash.md): no packet has left that machine since before the call |
| A cancelled `MPI_Isendrecv` is reported as cancelled although its message is delivered | Run | True, as the manual says. A short message has left before any cancellation, and one flag cannot describe two halves. "Not cancelled" would claim a receive that never happened |
| Tests of a null request, a probe that keeps finding one message, and `MPI_File_get_size` advance no receive | Read | MPI asks for progress only of a call that waits, or of a test that finds nothing |
| In Python, an in-place `Igatherv` stores the root's old slot back | Read | That slot is the call's send buffer, which the program may not change meanwhile, so the store changes nothing |
| `Ireduce` into a temporary array crashes although the request is kept | Read | mpi4py 4.1.2's `Ireduce` keeps no reference to its buffers, so the array is freed as the call returns, under any MPI. The library gets only its address |
| The buffer of a dropped `Iread_at` is freed at once | The manual | An independent nonblocking read is over when its call returns |
| mpi4py's `testSafeFreeCreated` fails | Read | It calls `MPI.Session.Init`, and sessions are not supported |
| A window's array that is not `asynchronous` keeps its old values after `MPIX_Win_restore` | Read | Fortran allows that with any MPI. The manual gave the rule only for the modules, and now gives it for every binding |

## Tests that had been weakened

| Test | What had gone | Now |
|---|---|---|
| `test_an_expelled_machine_evicts_nobody` | `91a1a28b` deleted it | It was already back |
| `test_costs_at_four_times_the_ranks` | `5a49615a` allowed a sparse call 6 bytes a rank | 0.5 again, with the allocator's cache off. The call then held 1,904 bytes at 144 ranks and 1,904 to 1,968 at 576, in three runs |
| `test_a_script_ends_with_messages_pending` | `569c41a3` replaced a request's wait by a blocking receive | Both run. The error stays `MPI_ERR_OTHER`, since failing that rank [broke right programs](../bugs/gives-up.md) |
| `messages/abort_streams` | `569c41a3` dropped the check of a C++ file stream | `messages/abort_file_stream`, expected to fail. Only a destructor can flush such a stream, and exit handlers [must not run](../../docs/languages.md) |
| Five cases of idle leftovers | `47014da9` gave them `--linger 0` | `output/idle_leftover` has the default, and is expected to fail. Until it wakes, the helper of `output/sleeping_helper` looks the same, and must be waited for |
| `fortran/deferred_length_section` | `7d4023ef` made a refusal a warning | It was already strict, and expected to fail |
| `launch/one_host_listens` | `8141aca7` let a job on one remote host listen | Not restored. The old check [asked for what no release promised](fast-paths.md), and contradicts the new one: that job could not be stopped |
| `epochs/freed_is_failed` | No call reached the freed window | `epochs/freed_is_revoked` reaches it, and now demands that its owner's other window is still served |
| `traffic_keeps_its_order` | Its network lost nothing | It also runs where a quarter of the datagrams are lost and a quarter repeated |
