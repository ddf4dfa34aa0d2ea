package statusapi

import "time"

// MirrorStatus describes a mirror as of its newest report.
type MirrorStatus struct {
	Name        string `json:"name"`
	Destination string `json:"destination"`
	// Directory is on the mirror's host.
	Directory string `json:"dir"`
	IsUp      bool   `json:"up"`
	// LagSeconds bounds the age of the oldest change that is pending, unread or left to the scan.
	// It includes the age of the report.
	LagSeconds   float64 `json:"lag_seconds"`
	PendingCount int64   `json:"pending_changes"`
	FailedCount  int64   `json:"failed_changes"`
	DelayedCount int64   `json:"delayed_deletes"`
	HeldCount    int64   `json:"held_changes"`
	// RecheckCount counts the comparisons that follow writes without a definite answer.
	RecheckCount int64 `json:"pending_rechecks"`
	// HoldReason is empty unless changes to existing objects wait for an operator.
	HoldReason string `json:"hold_reason"`
	// Scan is nil unless the mirror is comparing every key.
	Scan      *MirrorScan `json:"scan"`
	LastError string      `json:"last_error"`
	// Every delete before ErasedUntil has reached the destination, and its key has left the mirror's files.
	ErasedUntil time.Time `json:"erased_until"`
}

// MirrorScan is the progress of a first copy, or of the comparison after a gap in the log.
type MirrorScan struct {
	DoneCount   int64 `json:"done"`
	ObjectCount int64 `json:"objects"`
}
