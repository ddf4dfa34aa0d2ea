# A form was refused if its file name ended in a backslash

**Found by** the independent test of clients and connectors.

## How it showed

A form with `filename="cat\"` got 400, with the message that it has no field named "file".

## Cause

A browser does not escape a backslash. Go's parser took it for the escape of the closing quotation mark, and dropped the whole header.

## Fix

If the header does not parse and ends in that way, the backslash is escaped first. `${filename}` is the text after the last backslash, so it is empty for such a name.

## Test

`TestFileNameMayEndInABackslash` in `internal/gateway/s3/postform`.
