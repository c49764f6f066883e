# Scanning, languages and names on the page

## Problem

Tried as a resident would, a purchase took nine or ten steps, of which the payment itself took 0.7 s: the page could not scan. It was English only,
refusals ran to 60 words with hexadecimal ids, and the API's one token could spend. Except for the decoders, the options below were weighed by argument, and only the chosen ones were built.

## Where a frame is decoded

1. The browser's `BarcodeDetector`. Not every browser has it, so a second decoder would be needed anyway.
2. A JavaScript or WebAssembly decoder. It would be the page's first dependency, copied into the repository, and apps would not get it.
3. **A Rust decoder in the node,** behind `POST /v1/scans`. Cargo keeps it current. A frame of up to 640 kB crosses the loopback, and is
   decoded on a thread of its own, since commits need the blocking pool.

The first decoder was rqrr, because the tests used it already. That was a wrong guess: it passed four browser tests, and then could not read a clean frame of an invoice with a name.
So the candidates were run on 100 generated frames of each kind, of 480 by 480 pixels, with 250 to 465 characters, tilted by up to 23 degrees, in uneven light and with a 3-pixel blur.
The hard frames also have perspective, noise, and codes down to 220 pixels.

| decoder | easy frames read | hard frames read | ms a frame |
| --- | --- | --- | --- |
| rqrr 0.11 | 50 | 39 | 9 to 11 |
| rxing 0.9, its port of ZXing's Java reader | 100 | 87 | 1.1 |
| **rxing 0.9, its port of zxing-cpp** | 100 | 100 | 1.4 |

No real camera was tried.

## Messages

1. Turn every display string of the API into an object. It is the smaller API, and breaks every script that reads `warnings`.
2. Let the page derive its texts from the enums. Each app would repeat that logic, and the English would exist twice.
3. **Add a coded field beside each string,** and derive the string from it. One list declares each code with its typed parameters and its English template,
   and the node serves the English catalog from that list. A failure's long `message` stays, as the folded details.

A test that looks for English words misses the ones that it does not know. So the browser tests require that every visible word is in the Spanish catalog, which also excludes hexadecimal.
A node without a name shows six decimal digits. That is 20 bits instead of 48, but the short address never was a defense against a forger; the confirmation has the whole key in its details.

## Names

1. A field of `Contact`. That type is stored and sent between nodes, so a name would spread to kiosks and to old records.
2. A part of the memo. An address has none.
3. **A wrapper of the text form,** which the parser removes. Earlier texts are unchanged. The longest text had 400 characters, in a QR code of version 11, which holds 468;
   40 bytes of name make it 466. So the largest code is no larger, and the route hints lose no room.

The node stores no claimed name. The browser keeps the last 200 for its history, and the commands show only saved names.

## Tokens

A scope is a list of methods and routes, so a new route is denied. The tokens are in a file that the node reads at each request without the owner's token: no route can mint one,
and a revocation works while the node is down. The event stream is in no scope, because it would outlive a revocation.

## Batches

`pay-all` was left out at first: its rules against paying twice were written against the command's client, files and output, and a second copy would have been worse than none.
They have since [moved](batch-payments.md#one-implementation-for-the-command-the-api-and-the-bindings).
