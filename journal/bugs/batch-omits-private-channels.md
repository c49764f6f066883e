# A batch neither counted nor resumed private channels

**Found by** testers of the clients and of private channels.

**Symptom.** A resident with 39.00 in a private channel at each of two vendors was refused a batch of 10.00 for each: "you have 5.00". An invoice warned that a private channel's amount could not be received.
A restarted vendor with 3,200 private channels was told to use `--force` for customers in reach.

**Cause.** The forecast took every row from the money that routes can spend. The question about one payee's history started a round over all dormant peers, one in 2 s.

**Fix.** A row first takes its recipient's private channel, as the node reports it. The question resumes that payee's channel, up to 32 at a time. Without that limit, a list of thousands would start as many handshakes at once.

**Cost.** If 32 recipients are absent, the later ones wait for the round.

**Tests.** `batch_spends_each_private_channel_on_its_own_peer`, `question_about_a_private_peer_resumes_that_channel_before_the_others`.
