# A refusal was reported as a missing leader

**Found by** a review of the errors of `member remove`.

**How it showed.** The command said `no metadata leader answered in time` although the leader had refused the removal, as it does while another member's disk stalls.

**Cause.** The client retries a refusal that may end soon, and gave every timeout that text. If the timeout interrupted an attempt, the refusal was omitted too.

**Fix.** The error of any call to the leader names the last refusal that a member sent. Its class is unchanged.

**Test.** `TestTimeoutNamesTheLeadersRefusal`.
