# A truncated or expired certificate replaced the working one

**Found by** the independent test of access control and bad input.

**How it showed.** A chain file that ended within its second block was loaded, and so was an expired leaf. New HTTPS connections failed their
verification.

**Cause.** `tls.X509KeyPair` skips damaged blocks, parses only the leaf and ignores its validity period.

**Fix.** Every block must be complete, and every certificate must parse. A leaf replaces another only within its validity period, so one that is not
valid yet is installed when it becomes so. At the start, the gateway takes a leaf of any period, because it has no other.

**Cost.** A gateway does not start with a damaged chain. A file that ends exactly between two blocks looks like a shorter chain, and is loaded.

**Tests.** `TestChainThatEndsWithinABlockIsNotLoaded` and `TestCertificateReplacesAValidOneOnlyWithinItsValidityPeriod`.

**After the first fix.** The independent test of this fix found that a root with a negative serial number, which clients accept, prevented a start. Only the DER framing of the chain is now checked
(`TestChainMayHaveACertificateThatOnlyClientsCanParse`).

**Open.** `TestKnownBugChainThatEndsBetweenTwoBlocksIsLoaded` shows the cut between two blocks. Such a file has the bytes of a chain from which the operator has
removed an expired cross-certificate, so shorter chains cannot be refused. Verifying the chain needs the clients' roots, which the gateway does not know. Neither was built.
