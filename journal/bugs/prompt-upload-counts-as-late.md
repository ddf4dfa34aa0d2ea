# A prompt upload of the JavaScript SDK counted as a held attempt

**Found by** an independent test of the assumptions about SDKs.

**Symptom.** A sequential client with a right clock uploaded a file, deleted it and uploaded it again within 1.6 s, and got 503.

**Cause.** The Go and JavaScript SDKs set their clocks by the `Date` header, which has whole seconds. A prompt request is thus dated up to 2 s back, and the store allowed 1.25 s.

**Fix.** For these SDKs, unless their retries are off, an identical earlier write is no retry while the date is under 2.25 s old. Their own retries are refused by number.
rclone sends `max=1` and a new ID with each retry, so its limit stays.

**Cost.** If an application repeats a failed call of these SDKs itself, a first call that arrives under 2.25 s after its date now commits. Before, that limit was 1.25 s.

**Rejected.** Rounding `Date` up moves the dates, but they still step back by up to a second.

**Test.** `TestPromptWriteMatrix`.
