# Taps that land on the next screen

## Problem

On a phone, a double tap on "Continue" paid: "Pay now" appeared under the finger within 120 to 250 ms. A double tap on
"Pay now" hit "New payment", so the payment finished unseen. The browser tests clicked elements by label, and so could
not see either.

## Options

| Option | Result |
| --- | --- |
| Lay the screens out so that no two buttons share a position | Not built. Warnings, memos and saved payees move every button, and so does the screen's size |
| Ignore a tap within 500 ms of the last one | Not built. It misses a user who taps again after a second, just as a slow answer changes the screen |
| Hold or slide to pay | Not built. It protects one button, and slows every payment |
| A new button is disabled until it has been shown for 500 ms with no tap on the screen | Chosen |

The rule is in the one function that creates buttons, so later screens get it. It costs a deliberate user at most half
a second per screen. The test taps by position, at gaps of 120 and 250 ms, over a link with 400 ms of delay each way.

The same bug had a second cause: a screen's calls outlived it and drew over the next one. Each screen now owns an abort
signal. A request to pay is the exception, because aborting it does not recall it. For the same reason the page never
times a request out. It shows that the node does not answer, and keeps waiting.
