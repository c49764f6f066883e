# Finding neighbors on an IP network

## Problem

A link needed both ends to list each other's exact address. A phone that walked to another hotspot had no link until
somebody edited the kiosk's file and restarted it.

## Options

| subject | options | choice, and why |
| --- | --- | --- |
| discovery | mDNS; one multicast beacon on `socket2` and `if-addrs` | The beacon. It is the same datagram that opens a link to a listed address, so there is one set-up. mDNS was not built: its probing and its caches of records add seconds that a roaming phone does not have, and nothing else needs to browse for nodes. |
| what names a neighbor | its address; its key | The key, proved by a signature over both sessions. The same node is usually heard over IPv4 and IPv6 at once. With sessions per address the two set-ups race, and the ends can keep different ones; with one session per key they are the same set-up. |
| a restarted node that does not list its peer | answer an unknown keep-alive with a beacon; with a reset | The reset. The beacon was built first, and a test showed that it also brought back a link whose entry had just been removed. |
| host names | tokio's lookup; a thread | A thread. The lookup would share the one blocking thread with commits, and it hangs exactly when the internet is down. |

## Result

In network namespaces, a phone that left one hotspot and joined another with a new address had paid an invoice 0.44 s
and 0.13 s after the move (two runs of `phone_pays_at_one_hotspot_and_then_at_another`, a debug build on a loaded
machine). The times include starting both commands.
