// Package session issues and verifies temporary credentials. Nothing is stored: the token carries the session's
// claims, and the session's access key ID, its secret and the token's tag all derive from those claims and from the
// secret of the parent access key. So any gateway can verify a token, and none can once the parent is revoked.
//
// # Format: session token
//
// A token is `ps1.` and, in unpadded base64url, CBOR claims followed by a tag of 16 bytes. The claims name the parent
// access key, the expiry and the session policy. One HMAC-SHA-512 covers the parent's creation time (8 bytes,
// big-endian) and the claims, under the key `session-token-v1:` plus the parent's secret. Its first 16 bytes are the
// tag, the next 10 give the session's access key ID, and the next 30 its secret. A role is stored as an access key
// with the ID `role/NAME`.
package session
