# The wallet could not scan its own printed code

**Found by** a tester of the commands.

**Symptom.** The output of `address --qr`, saved and printed as dark text on white, gave no text in the wallet's scanner.

**Cause.** The characters draw the light modules, so the print is inverted. The scanner tried one polarity.

**Fix.** It decodes each frame in both polarities. Inverting the saved output instead would not help codes that are already printed, or a file shown on a dark screen.

**Cost.** Two decodings a frame instead of one.

**Tests.** `saved_output_of_address_qr_is_scanned_as_dark_text_on_white`, `tilted_code_of_any_length_and_polarity_is_read`.
