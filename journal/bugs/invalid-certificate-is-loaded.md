# A truncated or expired certificate replaced the working one

**Found by** the independent test of access control and bad input.

**How it showed.** A chain file that ended within its second block was loaded, and so was an expired leaf. New HTTPS connections failed their
verification.

**Cause.** `tls.X509KeyPair` skips damaged blocks, parses only the leaf and ignores its validity period.

**Fix.** Every block must be complete, and every certificate must parse. A leaf replaces another only within its validity period, so one that is not
valid yet is installed when it becomes so. At the start, the gateway takes a leaf of any period, because it has no other.

**Cost.** A gateway does not start with a damaged chain.

**Tests.** `TestChainThatEndsWithinABlockIsNotLoaded` and `TestCertificateReplacesAValidOneOnlyWithinItsValidityPeriod`.

**After the first fix.** The independent test of this fix found that a root with a negative serial number, which clients accept, prevented a start. Only the DER framing of the chain is now checked
(`TestChainMayHaveACertificateThatOnlyClientsCanParse`).

**A cut between two blocks.** Such a file has the bytes of a chain that the operator has shortened, and verifying it needs the clients' roots, which the gateway does not know.
So a shorter chain that does not end with a root waits while the served one is valid for 30 more minutes. Refusing it for good would let an unattended renewal end in an expired certificate.
The cost is a restart for a chain that is meant to be shorter at once. A cut is not noticed at a start, or if it leaves as many certificates as are served.
The tests are `TestChainThatEndsBetweenTwoBlocksReplacesOnlyAnExpiringOne` and `TestShorterChainThatEndsWithARootIsLoaded`.
