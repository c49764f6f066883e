# Resumes after a reboot

## Problem

A rebooted kiosk with 4,000 channels relayed half of its counter payments on time for 80 s. On real processes, a power loss of a quarter of
the nodes within another generator's `burst` kept the counter below 60% for minutes. The simulator shows the same when every fourth node
reboots at 1,260 s for 15 s.

An experimental build counted bytes by kind of message:

- Resumes started at 40 a second in the highest class. Each takes four handshakes, a fence and its countersignatures, so every message near the kiosk waited about 1 s.
  A lock for an unresumed channel needs eight such messages.
- After the power loss, handshakes took 24% of the six busiest links, and routed replicas in the highest class 17%.
  A payer sent its close requests in the first milliseconds, without routes, so each was replicated. Kiosks held some of them for a route 100 times, long after their delivery.
- A relay refused every probe toward an unresumed channel.
- A peer that did not know of the boot sent compact envelopes, which started no resume.

## The kiosk

`kiosk_reboot.py --seed 201`, relayed payments on time of 20, per 10 s from the restart. Seed 1 recovered within 20 s even before.

| variant | 0 to 90 s | sum |
| --- | --- | --- |
| no reboot | 18, 17, 18, 18, 19, 15, 15, 15, 19, 16 | 170 |
| before | 9, 7, 8, 11, 13, 9, 10, 13, 17, 16 | 113 |
| resumes as `RemoteLock`, probes pass, a peer's message starts the resume; 40 a second | 12, 14, 16, 14, 14, 12, 12, 10, 12, 16 | 132 |
| the same at 20 | 14, 14, 16, 15, 15, 13, 11, 13, 15, 14 | 140 |
| **the same at 10** | 13, 16, 17, 15, 15, 14, 14, 13, 18, 14 | 149 |
| at 5, in the highest class | 12, 16, 18, 16, 16, 13, 14, 14, 16, 13 | 148 |

Here the rate matters and the class does not. The first payment on each channel still waits for two round trips, and all 4,000 channels now
take 400 s to resume. So a search starts the resumes that it may need.

## The power loss

`burst` until 1,800 s, one run each. Counter payments on time in percent.

| variant | in all | per 100 s from 1,200 s | remote |
| --- | --- | --- | --- |
| cdf1f41 | 61.1 | 21, 15, 22 from 1,500 s | 30.4 |
| 9e3643a | 77.4 | 46, 22, 62, 73, 82 | 30.8 |
| slower resumes, and no replica of a close request or refusal for 45 s | 77.9 | 49, 26, 67, 76, 79 | 30.3 |
| and none of those or of a handshake at any time in a connected town | 79.4 | 48, 28, 76, 81, 84 | 31.0 |
| **4f006f1**, which also has the link layer's changes | 83.0 | 54, 55, 77, 78, 87 | 39.3 |

On the part from 900 to 1,700 s, the class of resumes alone took the counter from 72.8 to 77.0, and its second 100 s from 38 to 62 (two seeds).
Routing old replicas as `Background` gave 1 point there and 4 on remote payments (one run). With the class, the fourth row's rule gained 0.6, and
sending the first handshake as `Background` nothing. Neither was committed.
