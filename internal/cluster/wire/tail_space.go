package wire

// FillingShare is the TailState.UncoveredShare at which a segment is due. The remainder absorbs the time to write it.
const FillingShare = 0.25

// TailSpace lets the leader propose only the entries for which a tail file has room.
type TailSpace struct {
	// SizeBytes are allocated on the disk, and within the file's limit. The uncovered frames take UsedBytes.
	SizeBytes int64 `cbor:"1,keyasint"`
	UsedBytes int64 `cbor:"2,keyasint"`
	// IsDiskFull means that the file cannot grow, and refuses a frame that does not fit. Any other file takes it.
	IsDiskFull bool `cbor:"3,keyasint,omitempty"`
}
