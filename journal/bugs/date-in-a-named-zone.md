# A date in a named zone was read as UTC

**Found by** the independent review of the change that accepted more date formats. No release has it.

**How it showed.** `If-Modified-Since` with the zone `EET`, two hours before a write, got 304.

**Cause.** `mail.ParseDate` gives an unknown zone the offset 0.

**Fix.** Only GMT, UT, UTC and numeric offsets are accepted. Any other date is invalid, as it was in 0.3.0.

**Test.** `TestAPI/DateConditionInMailFormatIsApplied`.
