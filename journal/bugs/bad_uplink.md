# A rack's bad uplink got the healthy host with the hot queue expelled

**Found by** a tester (a model).

**How it showed.** Two of eight hosts were behind an uplink that blocked TCP, dropped large packets or lost 55%. The host that they wrote to was expelled, with its windows, and they stayed. When all wrote to all, the rack went and a healthy host with it, in 7 of 9 runs. That case passed 3 of 3 after the fix.

**Cause.** A grade took a run of trials with any one witness, so the two gave each other the best. The tie then went against the machine in the most pairs, which a hot target always is.

**Fix.** A new best grade takes long runs with most of a panel of nine, spread evenly over the host list. The lower grades keep their order, so jobs in which nobody can earn it are judged as before.

| Not built | Why |
|---|---|
| Ignore a witness that is in a stuck pair itself | An idle host in the same rack is in none |
| Grade by the number of witnesses | Two healthy ends would differ by chance, and a host with many cut paths could outlast them all |
| A majority of the whole job | A thousand machines cannot be tried in the second that trials have |

**Cost.** Up to eight more runs of trials twice a second, while a complaint stands and the machine lacks the best grade. Nothing without a fault.

**A target whose own path is full or slow** cannot earn that grade in time, and was still expelled. We found the first by reading, and a case then showed it in 3 runs of 3. A full one was given the rack's grade, and lost the tie.
Ranking it above the rack passed 24 runs. But a trace showed that a target stops counting as full for seconds at a time, while its queue still slows its trials. One with round trips of 0.3 s and no bulk at all lost too.
So runs of 9 with most of the panel now earn a grade between the rack's and the best, and a full machine ranks just above that. A sick machine gains little: it stops being full once it carries nothing or holds back, and cannot pass 9 trials with most of a panel.

| Not built | Why |
|---|---|
| One trial with most of the panel | A lossy host passes that by luck |
| Runs of 8 | A host that nobody can dial passes those, and among three would outrank the open one |
| Runs of 9 for the best grade | A host with moderate loss would tie with a healthy one |
| Count a machine that was full lately | That memory lasts while any path is full, so it would shield a host that has since fallen sick |

A healthy machine that cannot reach most of its panel now loses to a full one, where they used to tie. By reading, a target that is not full still loses to such a rack if its round trips take over about 0.6 s.

**Tests.** `links/bad_uplink`. Each line expelled host 1 without its fix.

**A lead that was ruled out.** Before the panel, a tester (a model) once saw a host in a ring that was deaf to six of seven others get its healthy neighbour expelled.
We made it deaf to all but its predecessor, its successor or a stranger, for all packets or for TCP alone. Only the deaf host went in all six runs. `links/deaf_in_ring` keeps one of them.
