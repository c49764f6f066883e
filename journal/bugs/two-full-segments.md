# Two full segments of one network got no link

**Found by** a tester of the links' fixes. Two segments with 65 phones each and no kiosk were joined, and no link formed between them.

**Cause.** A phone with 64 links asked for no reserved link, so neither side asked.

**Fix.** A phone with room answers beacons. So a full phone that hears two beacons of another, and no hello between them, knows that it is full too. It asks that one for a reserved link, unless it holds one already.

**Rejected.** Asking on every refused beacon would give each newcomer a link to every full phone, and use up the reserved links.

**Test.** `two_segments_whose_phones_are_at_their_limit_get_a_link`. With 130 processes, 95 links joined the segments, and the first payment across was saved.

**Cost.** One more link per full phone.

**Still open.** Segments of 130 phones each have spent these links among themselves, and had no link 30 s after they were joined, in 9 of 9 runs: `two_segments_of_130_phones_get_a_link` is expected to fail.
More reserved links would only move that size. A fix must know which phones the mesh already reaches, and was not tried.

## Later

Knowing who is reachable turned out to be unnecessary. A full phone now asks the phone whose key follows its own, among all whose beacons it hears. Those links form a ring at any size,
with no new message, and replace the rule of two beacons. The test passes.
