# A header that stalled got status 400

**Found by** the second independent test of clients and connectors.

**How it showed.** A valid PUT whose header stalled for 10 s got `400 malformed MIME header`, which no SDK retries.

**Cause.** `bufio.Reader.ReadLine` drops a timeout after a partial line, and the server answered every parse error with 400.

**Fix.** The server keeps the error of the read, and closes the connection without a response.

**Cost.** None.

**Test.** `TestUnfinishedHeaderTimesOut`. It had expected the 400, and now expects a close without any byte.
