# Tests that had been loosened

**Found by** a code review.

| test | finding | now |
| --- | --- | --- |
| `flood_from_an_uncertified_neighbor_is_demoted_and_limited` | Its range went from 160..=180 to 56..=180 with a new quota, and then to 100..=120. | Unchanged: the range is as narrow as at first, and admits less of the flood. |
| `proof_timeout_fires_before_a_longer_one_that_started_earlier` | The commit that widened that range deleted this test without a word. | Restored. It passes. |
| `the_record_of_a_minor_change_is_delayed` | It counted frames in place of delivery and hops. | It asserts delivery and hops again, but is still weaker than at first: both deliveries take 6 hops, so only the frames show the record. |
| The audit's rule for an isolated payer | It exempted every command. | A command that returns while its payer is isolated must not have paid. Its own deadline is not known, as it counts from the start of its process. |
| The audit's drill with a paused payee | It repeats its set-up up to ten times, after a sleep. | Unchanged: each repeat asserts the relay's right refusal, and the drill's own assertions run once. |
