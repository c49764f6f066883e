# The node's timers, port and connections

## Suspend

`Instant` and tokio's timers stop in suspend on Linux and Android, so a phone that slept for 25 s committed a payment
whose timeout was 10 s. The node now reads `CLOCK_BOOTTIME`. Reading it is enough for a right answer. A `timerfd` on the
same clock also makes the answer come at the resume; polling would do that too, but would wake an idle phone. The
descriptor is set again only for an earlier deadline, because nearly every wait of the event loop is cancelled.

## The API's port

A free port at each start left open pages pointing nowhere.

| Option | Why not |
| --- | --- |
| One fixed default | Several nodes share a machine in the tutorial and in a cluster |
| Derived from the key | Collisions are permanent |
| Written to `config.toml` by `init` | Existing homes have port 0 there |

The node draws a port once and keeps it in `api.port`. It draws below the ephemeral range, where no outgoing connection
takes it. The cost: a new tab needs the token in `localStorage`, which another local user's server on that port could
read while the node is down. The docs say so.

## Connections

512 idle connections filled the limit, and a timeout does not help against a client that reconnects. A new connection now
replaces the oldest that has not shown the token, and a blocked write ends a connection after 10 s.
