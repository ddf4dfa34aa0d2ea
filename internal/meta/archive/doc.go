// Package archive keeps checkpoints of the index and the committed log between them in a directory, and
// rebuilds the index from that directory.
//
// An archive is a series of chains. A chain is a gapless run of one Raft group's log, with the checkpoints
// that lie in it. A new chain begins when the index was restored, or when the follower has fallen behind
// the members' logs.
//
// # Format: backup
//
// `index/` is a checkpoint of the index. `backup.json` is written last, and holds the format version (1), the log
// index, the Raft record, and each file's size and CRC-64/NVME.
//
// In an encrypted backup, each file of `index/` is in the age (https://age-encryption.org/v1) format, so the `age`
// tool can decrypt it too. The manifest describes the decrypted files.
//
// # Format: archive
//
// `backup --follow` writes chains. A chain is a gapless run of one log, with the checkpoints that lie in it. Numbers
// have twelve digits.
//
//   - `archive.json`: The format version (1), the cluster ID and the number of the newest chain, with a CRC-32C.
//   - `chain-N/chain.json`: In the same form: the Raft group, those that have continued its log through exact
//     restores, the last durable entry, the public key, and when the chain began and last grew. Bytes after that
//     entry are ignored.
//   - `chain-N/checkpoint-INDEX/`: A backup at that log index. Its `checksums.json`, in the same form, has the size
//     and CRC-32C of each file as it is stored.
//   - `chain-N/log-INDEX`: A segment of frames, from that log index to the next segment's. It ends at 64 MiB, after
//     ten minutes, or with its process.
//   - `partial`, `removed`, `lock`: A checkpoint that is being written, a directory that is being deleted, and the
//     writer's lock.
//
// A frame is its length and its CRC-32C (4 bytes each, big-endian), and a CBOR map. Key 1 has the group, term and
// index of the entry before the frame. Key 2 has the bytes of a CBOR array of entries, each with its term, index and
// batch. In an encrypted archive those bytes are in the age format. Key 3 has the time at which they were received,
// in milliseconds. Key 4 has the group, term and index of the last entry.
package archive
