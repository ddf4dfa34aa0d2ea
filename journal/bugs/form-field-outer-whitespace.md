# A form's field with outer whitespace never compared equal to its mirrored copy

**Found by** the independent test of the clients and connectors.

**How it showed.** A hold listed the mirror's own copies as `replace`, and the caption `Kesä ` differed between the sites.

**Cause.** The gateway stored the whitespace, which no HTTP header can carry.

**Fix.** The gateway trims a form's fields as HTTP trims a header. The mirror's comparison trims the values of older objects.

**Test.** `TestAPI/TestFormFieldIsTrimmedLikeAHeader`.
