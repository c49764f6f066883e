# Another user's page could spend the wallet

**Found by** a tester of the clients, as the rest of [an earlier bug](token-at-port-successor.md).

**Symptom.** Another user of the machine took the port of a stopped node, and the owner loaded the page. That user's script read the token from the link, or signed with the browser's stored key once the node was back.

**Cause.** The page's origin and its credential both outlived the process that held the address.

**Fix.** Each process serves the owner's page at a random loopback address, with a token that is valid only there. An address can be taken only after its process has ended, and the token has ended by then.
An open page holds a long-lived key in memory alone. It asks the API's address for the new location, checks the proof, and moves there with its stored state.
The new page takes that state only after the node has accepted the link's token, since the state can repeat a payment. `Cross-Origin-Opener-Policy` keeps an opener from the page's memory.

| option, by reasoning only | why not |
| --- | --- |
| A new token at the same address. | The other user's tab or service worker stays in that origin, and reads the new one. |
| A new port. | A page can leave a service worker at every port. |
| A random `*.localhost` name. | A browser tries `::1` first, where the other user can listen while the node runs. |
| Socket activation. | It protects only a service under systemd. |
| A page from `file://`. | Confined browsers cannot read the home, and all such pages share their storage in Chromium. |

**A tester of this fix** found two thefts and two regressions in its first form.

- The node proved any challenge, also one with line feeds, which shifted the fields of the MAC. A process at the API's port so got a proof for its own address, and the open page took the live token there. The challenge is now 16 bytes, the page checks the address's form, and the token covers the address.
- A browser still stored the token of 0.5 at the API's address. The first start after the upgrade now replaces `api.token`. A new port would not do, since that key signs for any address.
- A node that ended again during the page's move stranded the page. It now waits for three answers of one process, and loads once. An end in that one load still needs a new link.
- A moved page may play no sound before a tap, and now says so.

**Cost.** A program that keeps a copy of `api.token` must read it again after the upgrade. A bookmark does not outlive the node's process, nor does a page that is reloaded while the node is down: both need a new link, and the page then lacks its language and the names of unsaved payees.
An open page reloads itself after a restart, and makes one more request a second. A node has one more listening socket.
A till's link is unchanged, since it cannot spend.

**Tests.** `tests/wallet/api/port_successor.rs`. The former expected-to-fail test now signs with whatever key the old origin has stored. The browser tests that restart a node wait for the page's move.
