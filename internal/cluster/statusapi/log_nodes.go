package statusapi

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

// Tail describes the file in which a data node keeps its part of the recovery log.
type Tail struct {
	// ID is zero if the node has no file.
	ID        recoverylog.TailID `json:"-" cbor:"ID"`
	SizeBytes int64              `json:"size_bytes"`
	// PromisedEpoch is the lowest epoch that the file accepts. Lineage is that of its newest frame, or nil.
	PromisedEpoch recoverylog.Epoch `json:"-" cbor:"PromisedEpoch,omitempty"`
	Lineage       *model.Lineage    `json:"-" cbor:"Lineage,omitempty"`
	// HasLogDirectory means that the file is in --log-dir.
	HasLogDirectory bool `json:"log_dir"`
	// Error, unless empty, is why the file takes no frames.
	Error string `json:"error,omitempty"`
	// LogDirectoryError, unless empty, is why the file has moved from --log-dir to the data disk.
	LogDirectoryError string `json:"log_dir_error,omitempty"`
}

// LogNodes describes the data nodes that store the newest part of the recovery log.
type LogNodes struct {
	Nodes []LogNode `json:"nodes"`
	// A change is acknowledged once QuorumSize nodes have synced it, in more than one FailureDomain.
	QuorumSize    int    `json:"quorum"`
	FailureDomain string `json:"failure_domain"`
	// IsWide means that two of those nodes must be outside any one FailureDomain.
	IsWide bool `json:"wide"`
	// IsChanging means that the set is about to be replaced.
	IsChanging bool `json:"changing"`
	// NeedsFormerNodes means that a restore would still read entries from the nodes of an earlier set.
	NeedsFormerNodes bool `json:"needs_former_nodes"`
	// WriteFailuresTolerated more nodes may fail while changes are acknowledged, and RestartFailuresTolerated while
	// the metadata group can start unaided after a power loss. Each is -1 if too many have failed already.
	WriteFailuresTolerated   int `json:"write_failures_tolerated"`
	RestartFailuresTolerated int `json:"restart_failures_tolerated"`
	// ExpectedFailuresTolerated is the smaller of the two when all nodes are up.
	ExpectedFailuresTolerated int `json:"expected_failures_tolerated"`
}

// LogNode is one of LogNodes.
type LogNode struct {
	Name string `json:"name"`
	// IsUp means that the node takes frames.
	IsUp            bool `json:"up"`
	HasLogDirectory bool `json:"log_dir"`
}

// CountUpNodes counts the nodes with IsUp.
func (l *LogNodes) CountUpNodes() (count int) {
	for _, node := range l.Nodes {
		if node.IsUp {
			count++
		}
	}
	return count
}

// IsDegraded reports whether the nodes tolerate fewer failures than they do when all are up.
func (l *LogNodes) IsDegraded() bool {
	return l != nil && min(l.WriteFailuresTolerated, l.RestartFailuresTolerated) < l.ExpectedFailuresTolerated
}
