# Two full segments of one network get no link

**Found by** a tester of the links' fixes. Two segments with 65 phones each and no kiosk were joined, and no link formed between them.

**Cause.** A phone with 64 links asks for no reserved link, so neither side asks.

**Still open.** No fix was tried. A full phone could hold one requested link to a random phone that it hears.
`two_segments_whose_phones_are_at_their_limit_get_a_link` shows it.
