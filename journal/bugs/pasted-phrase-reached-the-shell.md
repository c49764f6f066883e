# A pasted recovery phrase reached the shell

**Found by:** a tester of the page and the command line.

**Symptom:** A phrase with one word per line, pasted at the prompt of `restore`, failed. The shell ran the other 23 lines and saved them in its history.

**Cause:** On a terminal, `restore` read one line.

**Fix:** It reads lines until it has 24 words or the input ends, and then discards the terminal's unread input, also after an error.

**Rejected:** Ending at an empty line: a terminal turns CR LF into two line ends.

**Test:** `pasted_phrase_of_many_lines_restores_and_leaves_nothing_for_the_shell` in `tests/wallet/command_input.rs`.

**Cost:** A wait of 0.3 s for the rest of the paste.
