// Package commit decides when a metadata node may answer. It performs no I/O, starts no goroutine and has no clock
// of its own, so package metanode and the simulation run the same code.
//
// # The invariant (I8)
//
// No response depends on an entry above the stored index: the end of the last frame of the recovery log that a write
// quorum of log nodes has synced. The leader sends one frame at a time, and each holds only committed entries. So
// nothing is ever truncated, and a frame whose last entry an elected leader lacks proves that disks were rolled back.
//
//   - A commit waits for its own entry, even if the index has refused it.
//   - A read waits for the last entry in its view that can change its answer (reads.go and dependencies.go).
//   - A witness names only a stored entry, so each request's witness also tells its receiver what is stored.
//
// A log node keeps each frame until a segment covers it, so a commit also waits for room in its file (admission.go).
//
// # Confirmation
//
// A member cannot tell from its disk whether it was rolled back. It answers only from a term that is confirmed, which
// means that the log of the term's leader holds every stored entry. No member writes that to its disk.
//
//   - At a failover, the leader inherits the confirmation and the epoch from the voters that elected it (progress.go).
//   - At a cold start, it seals the log nodes under a new epoch, and compares its log with their newest frame
//     (search.go and leadership.go). It fences itself if its log lacks that frame.
//   - A leader whose frame is refused has been overtaken by another seal. It ends its confirmation, and starts cold.
//
// # Changes of the log nodes
//
// The index lists every set that may still get a frame, and the frames pass through the sets in that order (frames.go).
// So any set can be replaced at any time, also one that has stored nothing. A set without a write quorum is left only
// if so many other data nodes know of the change that every search hears one (notices.go), if its silent nodes are
// lost, or if an operator has abandoned it (override.go). The next set then stores the same entries before any response
// depends on them. The first set of a lineage has its epoch in the index, and so needs only a write quorum, like every
// later one.
//
// In format 4, witnesses take the place of frames (witnesses.go).
package commit
