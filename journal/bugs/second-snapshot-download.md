# A member downloaded the whole index again after installing it

**Found by.** The independent test of the core.

**How it showed.** With 120 ms of delay towards a new member, and clients writing, the member began a second download right after its
install.

**Cause.** The leader repeats its offer until it hears of the install. An offer that was in flight named a later index than the
installed one, which started a transfer.

**Fix.** The offer names the first entry of the leader's log. A member whose committed log reaches it declines, which also repeats its
position.

**Test.** `TestOfferAfterInstallStartsNoSecondTransfer`.
