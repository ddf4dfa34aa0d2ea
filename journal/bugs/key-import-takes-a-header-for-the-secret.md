# `key import` took the header of a CSV file for the secret

**Found by** an independent test of operators' input.

**How it showed.** The command exited with 0 for a downloaded credentials file, and every request with that key got 403.

**Cause.** It read only the first line, and accepted any text of 8 bytes or more.

**Fix.** It refuses input with several lines, and a line that has the key's ID before a comma or assigns a value to a secret key. On a terminal it still reads one line.

**Rejected.** Parsing each file format would add features, and could pick the secret of another key.

**Cost.** A program that pipes the secret must close the pipe.

**Test.** `TestCredentialsFileIsNotTakenForASecret`.
