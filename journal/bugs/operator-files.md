# Each reader of an operator's file had its own rules

Seven places read a file that an operator writes or pastes. In release 0.4.0:

| File | Input | Result |
|---|---|---|
| Cluster secret | A byte order mark, then a comment | The comment became the primary secret, so anyone who guessed it owned the cluster |
| `key import` | A byte order mark | It became part of the secret, and every request got 403 |
| Recovery key, public key | A trailing space, a line of spaces or a mark | Refused, with a message that denied the obvious |
| Lists of keys | CRLF, a mark or leading spaces | Lines matched nothing, silently |

All now go through `base/textfile`, which makes one library call (`unicode.BOMOverride`). That also reads the UTF-16 which
PowerShell's `>` writes. Its fallback is the identity and not the UTF-8 decoder, which would have replaced invalid bytes and so changed a secret silently.

Stripping the mark fixes one input, not the kind: a title, or a comment that starts with `;` or `//`, was a secret as well once it had
24 characters. A secret must therefore be printable ASCII without a space. The cost is that a cluster with a passphrase must rotate its secret before the upgrade.

Of 22 rewritten forms of a secret file, 20 gave the same secret, and the two others (empty, and with terminal colour codes) were refused with the cause.
Of 10 forms each of a recovery key and a public key, only the empty file was refused.
