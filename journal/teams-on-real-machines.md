# Teams on real machines

Teams, State, mirrored windows and queues had run only on one host. These questions were written before any machine was borrowed.

1. On 16 + 2 machines of two cores, does `examples/storms` give its calm run's bits through real faults under load? How long do struck teams stand still (targets: 3.5 s after a crash, 8 s after a silence begins), and do the others lose anything?
2. `bench/task_queue` with 1,024 teams once printed nothing for 35 s on 16 hosts. Was it slow or hung, and how long do the first takes need (target 0.5 s)?
3. On 128 + 2 machines, with 1,024 teams of 16 that each span 16: how long are the launch (target 4 s), the first takes, and a restart after a crash and after a silence?
