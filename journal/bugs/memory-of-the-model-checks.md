# The model checks outgrew the tests' memory and time

**Found by** a run of the full CI. The test of every model had taken 386 s at a commit before the last fixes. Afterwards it held 32 GB, and was stopped after 13 minutes.

**Cause.** The two models that let months pass have more states: `late-proof` went from 7.7 to 32.2 million, and `claim-expiry` from 12.2 to 72.9. Which fix added them was not traced. A breadth-first search keeps a whole level of worlds in memory.

**Fix.** That test searches depth-first, with eight threads per model instead of two. No model, bound or assertion changed. `late-proof` has exactly 32,176,046 states in both searches, in 1.0 GB instead of 5.4.
The tests of deliberate defects still search breadth-first, which finds the shortest counterexample.
