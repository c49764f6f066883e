# What a new user ran into

## Problem

The commands, the wallet page and the importers had tests, but nobody had tried them as a newcomer. Before reading the
source, a model followed the README, the tutorial and `--help` literally. It then used a running `village` through the
commands and `curl`, gave the commands wrong input, and drove the page in Chromium at 360 by 740 pixels. The demo and
the tutorial worked as written.

## Findings

| Observation | Change |
| --- | --- |
| The documented `cluster up` example failed: its payee has a flat battery in that seed, and "the town is up" came 60 s before any radio link | `cluster up` names the nodes that are down and the time to the storm |
| A payment with a 30 s timeout failed after 14 s with "did not answer before the deadline" | The message no longer claims that the deadline passed |
| An invoice that a terminal had wrapped was "mistyped: parse failed" | White space inside the text is ignored |
| `2.5` and `2,50` were refused by the commands and accepted by the page | Both accept them. A bare `250` is still refused on the command line, which has no confirmation step |
| A recovery phrase typed as a numbered list had an "unknown word 1" | Digits and punctuation separate words |
| `restore` without options gave a phone with no links, and said that the balances would come back | It takes the kind from the channel list, and warns that there is no neighbor |
| `init --home ana` said to run `meshpay node`, which opens another home | It prints the whole command |
| `ledger fund ... 100.00` answered "holds 10000 cents", and advised a retry after a definite refusal | Same unit as the input; the advice only when the result is unknown |
| From the source: on a closed pipe `demo` and `ledger` would panic, and `check` would exit with 1, as for a violation | One output function ignores a closed pipe |
| A SocioPatterns file imported as `bonnmotion` gave 70,261 motionless nodes, and the reverse took coordinates for ids | Both are refused, naming `--format` |
| `bound` with an empty time window printed a table of 0.0% | An error |
| The HTML report used "bound", "ceiling" and "queueing" without saying what they mean | It explains each term and cause |

## The wallet page

It was correct and unpleasant. Every remote payment needed an address of up to 400 characters pasted again, also
after a failure whose remedy was "pay again". Every party was 12 hexadecimal digits.

| Option for names | Result |
| --- | --- |
| A name inside the invoice | Rejected: anyone could claim any name, and the 400 bytes are needed for route hints |
| The browser's local storage | Rejected: it belongs to an origin, and the API's port changes at each start by default. The commands could not use it |
| A file in the home directory | Chosen. `meshpay pay NAME` and the page share it |

The page also got a retry button, warnings before a payment that is likely to fail, the latest entries under the
balance, and copy buttons. It has no camera scanner: that needs a QR decoder in the page, which could be tested here
only with a simulated camera.

## Time with ten times the input

Release build, on a busy 32 vCPU machine. Wallet rows are means of 5 runs, and the others single runs on one core.

| Operation | Small | Ten times |
| --- | --- | --- |
| `balance` after 10,000 and 100,000 payments | 5 ms | 7 ms |
| `history` | 6 ms | 13 ms |
| `history --csv` | 87 ms | 950 ms, 14 MB |
| The payer's resident memory | 20 MB | 19 MB |
| `import`, 300,000 and 3 million SocioPatterns rows | 0.2 s | 4.2 s |
| `import`, 180,000 and 1.8 million waypoints | 0.3 s | 4.2 s |
| `check`, 7 MB and 84 MB | 0.1 s | 1.1 s |
| `bound`, 500 nodes with 1,500 payments, and 5,000 with 15,000 | 0.25 s | 17.5 s |

The bound is the worst; see [omniscient-bound.md](../measurements/omniscient-bound.md).

## A flaky browser test

Two browser tests failed once while thousands of other processes held ports. `chromedriver --port=0` picks a port that
is free for IPv6, and exits if it is in use for IPv4. The tests now pick the port.
