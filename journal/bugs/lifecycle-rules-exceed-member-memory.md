# Lifecycle rules took a member above its memory

**Found by** an independent test of the limits.

**How it showed.** With 256 MiB of lifecycle documents, members with `--memory=512MiB` peaked at 800 MiB, and their garbage collectors used 1.5 cores without any client.

**Cause.** The limit on all buckets' settings counted only the documents. A member also holds the parsed rules, which take as much again. Even the documents alone would not fit beside the Raft log's buffers and the caches.

**Fix.** From format 6, the documents and the parsed lifecycle and notification rules of all buckets share 128 MiB. The limit cannot follow `--memory`, because every member must reach the same result.

**Cost.** A cluster stores about a quarter as many large lifecycle documents as before. One that is above the limit keeps its settings and their memory, and can shrink but not grow them.

**Test.** `TestParsedRulesCountTowardsTheCommonLimitFromFormat6`.

**Not built.** Reading the documents from the disk on demand would allow more, but the parsed rules would still need a limit.
