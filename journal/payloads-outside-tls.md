# Writing sealed payloads outside TLS

The entry [Writing 2 MiB objects](large-writes.md) states the problem and the method.
[A later entry](transport-mechanisms.md) measures this by itself.

## Sealed payloads outside TLS

A sealed blob was encrypted again for each replica, and decrypted by each. Sending it with only its CRC is unsafe: whoever can change packets can
keep a CRC, and all replicas would acknowledge bytes that never open. Data nodes cannot check the blocks' own tags without decrypting them.

| For 2 MiB on one core | ms |
|---|--:|
| MD5 | 3.5 |
| SHA-256 | 1.7 |
| AES-GCM | 0.89 |
| GMAC, which is AES-GCM with the payload as additional data | 0.62 |
| CRC-32C | 0.10 |

Chosen: the gateway computes one GMAC under a random key, and sends key and tag inside TLS. Six passes of AES-GCM and six copies become four passes of GMAC.
The payload travels on the same TCP connection between two TLS records, so lanes, budgets, liveness and firewalls are unchanged. A faster keyed hash could save
up to 2 ms more, but none that is a standard has a faster implementation in Go. An observer sees ciphertext, whose key also needs the salt that stays inside TLS.
