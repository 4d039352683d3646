# A rank could keep only half as many files open

Found by a tester (a model). A regression, from opening the shared pointer's hidden file with the real one.

**How it showed.** Under a soft limit of 1,024 descriptors, about the 509th `MPI_File_open` failed.

**Cause.** Each file of several ranks takes two descriptors.

**Fix.** A rank raises its soft limit by the greatest number of hidden files that it has had open at once, as far as the hard limit allows.

**Other ways.** Opening the hidden file at first use would lose the pointer to a renamed or cleaned folder again. Going straight to the hard limit would change more than is needed for the program and its children.

**Cost.** Two system calls for each new peak. Where the soft limit equals the hard one, files still count double.

**Test.** `clients/many_files`.
