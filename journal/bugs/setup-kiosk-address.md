# `addresses.csv` turned a kiosk's address into a phone's

**Found by** a tester of the operator's commands. A row gave a kiosk's address and no kind. Proposals to the address in the file were refused.

**Cause.** Only the key of the address was kept, and the kind defaulted to phone.

**Fix.** The address gives the kind, and a column that contradicts it is an error. A repeat of the roster corrects an existing file.

**Test.** `rosters::address_of_a_kiosk_keeps_its_kind`. **Cost.** None.
