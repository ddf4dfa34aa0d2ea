// Package rpc is the transport between nodes: typed calls, multiplexed as frames over mutual TLS.
//
// A failed call has one of three kinds of error: the one that the handler returned, with its
// class; model.CodeUnavailable or model.CodeOverloaded, if no handler ran or will run; and
// model.CodeOutcomeUnknown otherwise. The package never sends a request twice.
//
// A function that takes a payload adds its own reference, so the caller may release it at once.
// A function that is given a payload, which may be nil, owns that reference.
//
// # Format: wire protocol
//
// All traffic between nodes and from the admin commands is TLS 1.3 over TCP, with the ALPN name `photostore/6`, or
// `photostore/5` or `photostore/4` if one end is release 0.5.0 or 0.4.0. The name tells which format the peer
// implements. A server answers every call under an earlier name with an error.
//
// Each line of the cluster secret file gives an Ed25519 key (HKDF-SHA-256 with the info `photostore transport key 1`)
// and a self-signed certificate. Both ends present the certificate of their first line and accept that of any line.
//
// A connection carries frames. Integers are big-endian.
//
//   - 1 byte: Kind: 1 request, 2 response, 3 error, 4 keepalive, 5 response outside TLS, 6 cancellation. 128 is added
//     if the payload is outside TLS.
//   - 1 byte: Length of the method name, which only a request has.
//   - 8 bytes: Call ID, chosen by the client and repeated in the answer. A request with ID 0 gets no answer.
//   - 4 bytes: Length of the message, at most 64 MiB.
//   - 4 bytes: Length of the payload, at most 16 MiB.
//   - 4 bytes: A duration in microseconds, or 0 for none. In a request it is the time that the caller will still
//     wait. In a response or an error it is the time that a new read would wait for the server's disk.
//   - Then: Method name, message and payload.
//
// A cancellation has only a call ID. The server skips the work if it can, and still answers the call. A relay
// forwards cancellations and both durations.
//
// A gateway sends a sealed blob of 64 KiB or more outside TLS, on the same TCP connection. The message is then
// followed by a random AES-256 key (32 bytes) and the payload's GMAC under that key and a nonce of 12 zero bytes
// (16), which end a TLS record. A zero byte and the payload follow, and then the next record. The receiver closes the
// connection if the GMAC does not match. Relayed calls stay inside TLS. The payload of kind 5 follows in the same
// way, without key and GMAC. Only `blob.get-sealed` gets one, and its caller verifies the blob's own tags.
//
// Answers may come in any order. An error's message is a CBOR map of a code (key 1) and a text (key 2). Other
// messages are defined in `internal/cluster/wire`. They are CBOR maps whose unknown keys are ignored, unless the type
// has a binary encoding, as the blob calls do:
//
// The encodings:
//
//   - `blob.put`. Request: Disk ID (8), blob ID (16), CRC-32C (4), then `FF 04` if the node may use its upload log
//     (format 5), then `FF 03` if readers will ask this node first, then only with a descriptor `FF 02`, its length
//     (4) and its bytes, then length of the bucket (2), bucket, key. The payload is the blob. Response: Node ID (4),
//     incarnation (4).
//   - `blob.get`. Request: Disk ID (8), blob ID (16), CRC-32C (4), offset (4), length (4), and optionally the longest
//     acceptable wait for the disk in nanoseconds (8). Its highest bit says that another node has redirected the
//     read. Response: Empty. The payload is the range.
//   - `blob.get-sealed`. Request: The same, for 64 KiB or more of a sealed blob. Response: The same, but the data
//     node need not have verified the bytes.
//   - `gateway.heartbeat`. Request: CBOR. Response: The write weight of each node ID from 0, as a 32-bit float.
//   - `rpc.relay`. Request: Lane (1), lengths of the method name (1) and of the address (2), those two, and the
//     message to forward. Response: The forwarded call's response.
//
// Raft's `MsgAppResp` and `MsgHeartbeatResp` carry the sender's applied index in their otherwise unused field
// `Commit`. The data of a `MsgSnap` is a CBOR `SnapshotOffer`: the group, the leader's history and the address of the
// source.
//
// An admin command names its operator in the payload of `index.initialize`, `raft.checkpoint.open` and the calls that
// change the group.
//
// A client that waits for an answer sends a keepalive after each second of silence, and closes the connection after
// five. A server sends one after each second in which it received something and sent nothing.
package rpc
