# Floods of replicas and locks

**Problem.** One device can give each neighbor replicas that nobody purges, and honest nodes then multiply them.

A limit per source needs a signature and a credential in each replica: 160 bytes on about 300, and it would name the payer beside the payee. So each node polices its neighbors
instead, as a DiffServ edge does, and the mark travels with the replica.

Points of on-time share that the other payments lose in the first 300 s of `port-halder` (1,260 nodes, seed 1), counter and remote:

| design | one phone | one kiosk | 2% of the nodes |
| --- | --- | --- | --- |
| marked replicas are evicted first and get only spare bytes | 61, 59 | 59, 50 | |
| kiosks also route them at a fixed rate, in the class of replicas | 0.4, 0 | 0.4, 17 | 41, 51 |
| a connected town does not spread them (single devices: all 900 s) | 0.1, 0 | 0.6, 0 | 36, 50 |

Many jammers together still overload the town; whether by locks or by replicas was not separated.
The stores were never the weak point there: kiosks sent every junk replica across the backbone in the class that it claimed.
Without an attacker the marks cost nothing measurable in `scattered`: remote payments were 53.0% on time with them and 50.7% without at 630 nodes, and 52.3% both ways at 420. Larger towns were not compared.

Locks alone cost little: 0.1 and 1.0 points from that kiosk, 0.3 and 0.3 from the phone, since each incoming channel already had a share of slots and funds.
One-time keys let a funder escape the cap per funder, so a kiosk now also caps the funding locks from one phone's channel. The same cap on a kiosk's channel would
lower what all of a vendor's customers can reserve, since they arrive through few channels.
