# One slow host made lifecycle rules delete new uploads

**Found by** an independent test of expiry under wrong clocks.

**Symptom.** A cluster was stopped for 10 days, and the clock of one host stood still meanwhile. That host had a metadata node and a gateway. If its node was in the first
majority, its uploads were dated 10 days early, also after the third node had started. A rule of 7 days deleted them within seconds.

**Cause.** The leader counted as synchronized once it had reached the earlier of two readings, and then refused no slow gateway. The rule that a gateway decides between two
members assumed that it is a third witness, but it may share a host with either of them.

**Fix.** There are three parts.

- A leader is synchronized only when it has reached the later reading too. While two readings differ by more than 15 minutes, no gateway decides between them.
  Every member remembers the last agreement of its polls on its monotonic clock, and that decides. Without one, writes get 503.
- The index records an age limit for each timestamp that is more than 15 minutes behind a member of the last majority. The age of such a version grows with the uptime alone.
  This does not depend on the leader's choice, so it also covers a cluster whose machines were all suspended, from the leader's first reading after the suspension.
- Lifecycle rules pause while the cluster time is behind the later reading, by the leader's present poll. They had looked at the earlier reading, and in a new term at that of
  the previous term, so a rule's own delete marker could be dated early.

Transitions use the same ages. Object Lock was not affected, because a retention must also pass on the uptime.

**Options that failed.** Dating a disputed write by the later reading lets one fast clock date all later writes in the future. Refusing every write during a dispute makes one
unnoticed wrong clock and one crash an outage. A limit for every log entry covered the uploads just before each ordinary stop, and made them late. The next fix accepts that.

The uploads between a suspension and that reading needed [another fix](first-uploads-after-a-suspension-expire.md).

**Cost.** A start with one node down and another more than 15 minutes wrong refuses writes. Lifecycle rules pause during such a dispute. A disputed version expires late by
the cluster's later stops. The limits need format 6.

**Tests.** `TestGatewayDecidesNoLargeDifferenceBetweenTwoMembers`, `TestLastAgreementOutweighsAMemberAndItsGateway`, `TestLastAgreementDecidesBetweenTwoVoters`,
`TestUploadThatASlowClockDatedLivesForItsWholePeriod` and `TestLifecycleAddsNoMarkerWhileTwoMembersDisagree`.
