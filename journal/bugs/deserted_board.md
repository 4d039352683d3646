# A board stayed if its last member died

Found by a reader of the code (a model).

**How it showed.** Ranks freed communicators, all but one, which then died. The boards of their collectives stayed in the machine's shared memory until the job ended: up to 64 for each death.

**Cause.** The last member to leave gives a board back, and nobody was left to do it.

**Fix.** A rank remembers the boards that it left before the others. After a failure, it looks at them again when it next leaves a board. So repeated deaths no longer add up.

**Other ways.** Looking as soon as the news comes needs a task that runs after every batch of input.

**Left.** The memory stays until a former member frees another busy communicator, and for good if all members die. So does a board whose setting up a revocation or a death interrupts.

**Test.** `test_boards_that_only_a_dead_rank_holds_are_given_back`.
