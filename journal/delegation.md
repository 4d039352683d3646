# The owner copies its own memory

## The problem

Since [page moves](bugs/page_moves.md) were removed, the engine reached a program's own arrays by `process_vm_writev`, which pins a page for each block: about 0.5 µs for each word of a column.
Halos on such arrays ran at 0.28 of MPICH's speed with 16 ranks on 4 machines. Only code in the owner's address space can do better.

## Options

An earlier prototype had a queue of packed puts, with no fence and no handling of faults. Its figures are thousands of `halo` puts a second, for 4 ranks on 1 and on 2 machines. MPICH did 406 and 84.

| Who unpacks | Prototype | Why not, or why |
|---|--:|---|
| System calls, as before, or in batches | 12; 10 | The pin is paid for each block either way |
| A thread of the owner | 236; 200 | It stops with its process, so the fence and the system calls are needed anyway. Every such program would gain a thread |
| The owner inside MPI, and then a process that shares its memory | 603; 192 | Debuggers, Valgrind, a scheduler's accounting and the out-of-memory killer would all see a second process of the rank's size |
| The owner, after the flush has returned | 1,304; 382 | An owner that is told through shared memory reads old data |
| **The owner inside MPI, and otherwise system calls** | 1,026; 208 | Chosen. Nothing new runs in the program. An owner that computes is served as slowly as before |

The prototype's queue was not kept. A queued put is in the log before it is in the window, so every fault, report, digest, get and overlapping window would have to drain or correct it.
A *delegation* is one copy that its asker waits for. It stands where a system call or a gate's stores stood, so the server's logic of reports and errors is unchanged. The price is a round trip between two cores for each fragment.

The prototype also collapsed to 26 when it fell back after 5 µs, since a worker that makes system calls keeps its own rank from serving others. So the wait is now as long as the system calls would take if the owner is known to wait inside MPI, and at most 30 µs otherwise.
After one wait in vain nobody asks until the owner has looked again. The engine makes 128 blocks at a time, lends its core in between, and hands the rest over once the owner is back.

## Why it is safe

Each mailbox has one delegation for the engine, and one for ranks that are inside a gate of the owner's. The engine uses its own only while that gate is shut.

| Hazard | Answer |
|---|---|
| The owner computes, is stopped, or has called `exec` | The asker cancels by compare-and-swap, which races only with the owner's taking. System calls follow, with their check for `exec` |
| It stops in the middle of a write | Its stores are [guarded](single-stores.md) by the delegation's state. The engine changes that, visits the core, counts what was stored and does the rest. A rank that is kept waiting asks the engine to shut the gate |
| Its last store may or may not have been made | See below |
| It stops in the middle of a read, and later writes the buffer | The delegation cannot be claimed until the owner has finished with it |
| The origin is fenced or dies meanwhile | It claims and then checks the gate, whereas the engine fences the gate and then looks for a claim. The engine ends that delegation before it records anything. One compare-and-swap fixes the count for both |
| The memory is unmapped or protected | A handler of `SIGSEGV` and `SIGBUS` ends the copy, and the engine's system call then gives the error. Each service checks that the handler is still set. If not, the rank declines for good |
| A signal handler sleeps or jumps in the middle | Other signals are blocked during a service |
| The memory is a mapped file | It is left to the engine and its [pager](bugs/stalled_file.md). A dynamic window's owner refuses ranks until the engine has surveyed its latest regions |
| A detach or a free | The owner checks the bounds, under the library's lock. A call on a dynamic window is one delegation, or is checked whole by the engine first |
| A dynamic window lies over another | The owner leaves writes into an ordinary window's bytes to the engine. Dynamic windows take turns, as [others that overlap](bugs/second_window.md) do |
| A forked child | It handles no input, and so takes no delegation |
| A new rank gets the seat | Claims name the rank, and mailboxes are not reused |

**The last store.** A gate's writer sends the rest of its own put, so it knows. Here the engine must know. "The window holds the value" is not enough, because another thread of the owner may have seen the word and cleared it, which would bring back [applied_twice](bugs/applied_twice.md).
So the owner confirms each store by its very next instruction, and publishes that instruction's address. A store that is announced and not confirmed has been made just if a thread stands there, which `/proc/PID/task/TID/syscall` shows for a stopped thread.

**What remains.** The kernel shows no place for a thread that could run. If the owner loses its core at exactly that instruction for over 0.1 s, and another of its threads overwrites that word before the put is complete, the word is stored again. MPI calls that overwriting a race.
If a window is revoked while an origin is stopped in a delegation, and the origin then dies, its claim stays. That owner's neighbours then go through the engine.

## Tests

`tests/create/delegations.cpp`, on created and dynamic windows, within a machine and between two.
Our first test stepped the owner by single instructions. That can never pass a store, since each step restarts the sequence. It now uses the processor's breakpoints.
The simulator does not model delegations.
