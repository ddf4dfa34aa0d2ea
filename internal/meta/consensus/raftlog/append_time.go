package raftlog

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// appendTime records when the log came to end at Last.
type appendTime struct {
	Last boundary `cbor:"1,keyasint"`
	// ClockID is the result of readClockID, and Reading that of readMonotonicClock.
	ClockID uint64        `cbor:"2,keyasint"`
	Reading time.Duration `cbor:"3,keyasint"`
}

// TrackAppendTime makes each later Append store its time, and returns a time by which every stored entry had been
// appended. That is the current time unless the process that appended the last entry had the same monotonic clock.
// The wall clock is not used, since an error of it could date an entry too early (invariant I6).
func (l *Log) TrackAppendTime() time.Time { return l.adoptClock(readClockID()) }

func (l *Log) adoptClock(clockID uint64) time.Time {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.clockID = clockID
	var age time.Duration
	if clockID != 0 && l.lastAppend.ClockID == clockID && l.lastAppend.Last == l.last {
		age = max(0, readMonotonicClock()-l.lastAppend.Reading)
	}
	return time.Now().Add(-age)
}

// readClockID identifies the origin of CLOCK_MONOTONIC by the kernel's boot ID and the offsets of the time
// namespace. It returns zero if they are unknown.
func readClockID() uint64 {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	// A kernel without time namespaces lacks this file.
	offsets, err := os.ReadFile("/proc/self/timens_offsets")
	if bootErr != nil || len(bootID) == 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0
	}
	return xxhash.Sum64(append(bootID, offsets...))
}

func readMonotonicClock() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading) // It fails only for an unknown clock.
	return time.Duration(reading.Nano())
}
