# A member that was known to differ stopped the intact leader

**Found by.** The independent test of the fixes to the metadata group.

**How it showed.** A majority had marked one member `index DIFFERS`. At the next comparison the third member was down, and the intact
leader marked itself too. If the third member then lost its disk, only a restore helped.

**Cause.** The [rule for disputed checksums](disputed-checksum.md) counted the marked member's checksum as a contradiction.

**Fix.** A marked member neither raises nor supports a dispute. Its checksum still counts towards a majority, which can clear its mark.

**Cost.** The mark does not record whether a majority or a dispute set it. A member that missed a disputed comparison therefore keeps
answering if only marked members contradict it later.

**Test.** `TestMemberThatIsKnownToDifferDisputesNoChecksum`.
