// Package statusapi defines the cluster status that the leader reports, and its JSON form.
package statusapi

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// Safety summarizes the redundancy of the stored data.
type Safety string

// The levels of safety.
const (
	// SafetySafe means that every partition has N verified live copies, in as many failure domains
	// as the cluster allows, and that Status.ListMetadataFaults is empty.
	SafetySafe Safety = "safe"
	// SafetyDegraded means that everything is readable, with less redundancy than configured.
	SafetyDegraded Safety = "degraded"
	// SafetyUnavailable means that some partition has no verified live copy, or that nothing is writable.
	SafetyUnavailable Safety = "unavailable"
	// SafetyUnknown means that no leader has answered, or that some data nodes have yet to report to it.
	SafetyUnknown Safety = "unknown"
)

// Status is the leader's report on the cluster. Its JSON form is the output of `status --json`,
// and the JSON names are also the CBOR keys.
type Status struct {
	// ClusterID is the value for PHOTOSTORE_CLUSTER_ID.
	ClusterID string `json:"cluster_id"`
	// Leader is the name of the metadata leader.
	Leader string      `json:"leader"`
	Epoch  model.Epoch `json:"epoch"`
	// IsSettled means that no move or repair is planned or running, and that none is due for a drift.
	IsSettled bool `json:"settled"`
	// CopiedBytes is the total that backfill has copied.
	CopiedBytes int64 `json:"copied_bytes"`

	// IsRecoverable means that `photostore restore` would rebuild the exact index from the data nodes.
	IsRecoverable bool `json:"recoverable"`
	// HasRecoveryGap means that it no longer would, because the recovery log has lost entries.
	HasRecoveryGap bool `json:"recovery_gap"`
	// LacksLogCopies means that log nodes have lost copies of entries that no segment holds yet.
	LacksLogCopies bool `json:"recovery_log_lacks_copies"`
	// IsLogFull means that changes wait until the data nodes have stored the next segment of the recovery log.
	IsLogFull bool `json:"recovery_log_full"`

	// IsLeaderNew means that gateways may not have found the leader yet.
	IsLeaderNew bool `json:"leader_is_new"`

	// These four are derived from the other fields by controller.Summarize.
	Clients           ClientService     `json:"clients"`
	Safety            Safety            `json:"safety"`
	FailuresTolerated FailuresTolerated `json:"failures_tolerated"`
	Advice            []Advice          `json:"advice"`

	// DomainLosses has the host, and each wider level that has labels, widest first. Summarize completes it.
	DomainLosses []DomainLoss `json:"domain_losses"`
	// RefusedNodes are not among DataNodes.
	RefusedNodes []RefusedNode `json:"refused_nodes"`

	// Groups is nil in a cluster without erasure coding.
	Groups *GroupCounts `json:"stripe_groups,omitempty"`
	// Coding is nil until an object has a coded storage class.
	Coding *Coding `json:"erasure_coding,omitempty"`
	// ReplicaChange is nil unless a change of ReplicaCount is unfinished.
	ReplicaChange *ReplicaChange `json:"replica_change"`

	ReplicaCount int             `json:"replicas"`
	Partitions   PartitionCounts `json:"partitions"`
	Spread       Spread          `json:"spread"`
	Movement     Movement        `json:"movement"`
	Settings     SettingsStatus  `json:"settings"`
	// Space is zero while fewer than N members have reported their capacity.
	Space Space `json:"space"`
	// Backup is nil only in the status of an outage.
	Backup *Backup `json:"backup"`
	// Upgrade is nil in the report of a leader of model.OldestServedRelease.
	Upgrade *Upgrade `json:"upgrade"`
	Clock   Clock    `json:"clock"`
	// LogNodes is nil before format 5.
	LogNodes *LogNodes `json:"log_nodes"`
	// Traffic combines the gateways' reports.
	Traffic Traffic `json:"traffic"`

	DataNodes []DataNodeStatus `json:"data_nodes"`
	MetaNodes []MetaNodeStatus `json:"meta_nodes"`
	Gateways  []GatewayStatus  `json:"gateways"`
	Mirrors   []MirrorStatus   `json:"mirrors"`

	EventDestinations []EventDestination `json:"event_destinations"`
}

// ServiceState says how one class of S3 requests is answered.
type ServiceState string

// The states of the service.
const (
	ServiceWorking ServiceState = "working"
	// ServicePartial means that some requests of the class are refused.
	ServicePartial ServiceState = "partial"
	ServiceRefused ServiceState = "refused"
	ServiceUnknown ServiceState = "unknown"
)

// Service is the state of one class of requests and, unless it is working, the reason.
type Service struct {
	State  ServiceState `json:"state"`
	Reason string       `json:"reason"`
}

// ClientService is what S3 clients experience.
type ClientService struct {
	Reads  Service `json:"reads"`
	Writes Service `json:"writes"`
}

// FailuresTolerated counts the further node failures, in the worst case, after which every object
// is still readable.
type FailuresTolerated struct {
	DataNodes int `json:"data_nodes"`
	MetaNodes int `json:"meta_nodes"`
}

// Advice is a problem and what the operator does about it.
type Advice struct {
	Problem string `json:"problem"`
	Remedy  string `json:"remedy"`
	// Command, unless empty, can be pasted into a shell. It names every affected node.
	Command string `json:"command"`
	// DelaysMoves means that the problem can hold up a retirement or a rebalance.
	DelaysMoves bool `json:"delays_moves"`
}

// ReplicaChange is the progress toward TargetCount replicas. Status.ReplicaCount falls at the start of a decrease, and
// rises at the end of an increase.
type ReplicaChange struct {
	TargetCount         int `json:"target"`
	RemainingPartitions int `json:"remaining_partitions"`
}

// PartitionCounts classifies the partitions.
type PartitionCounts struct {
	Total    int `json:"total"`
	Writable int `json:"writable"`
	// UsesSlowOwners means that so few partitions have no slow or retiring owner that uploads go to the others too.
	UsesSlowOwners bool `json:"uses_slow_owners"`
	// ByCopyCount[k] counts the partitions of which every blob is known to have k live copies.
	ByCopyCount []int `json:"by_copy_count"`
	// UnderSpread counts the partitions that have N copies, in fewer zones, racks or hosts than they should.
	UnderSpread int `json:"under_spread"`
	// Unavailable lists the first 100 partitions without a verified copy.
	Unavailable []model.PartitionID `json:"unavailable"`
}

// Spread says how evenly the members are filled. A ratio compares a node with its target share.
type Spread struct {
	// UsesZones means that every data node that may hold vnodes has a zone.
	UsesZones bool `json:"uses_zones"`
	// FailureDomain is "zone", "rack", "host" or "node", or empty while there are fewer than N members.
	FailureDomain      string `json:"failure_domain"`
	FailureDomainCount int    `json:"failure_domain_count"`
	// Every partition has verified copies in VerifiedDomainCount of them, and should in ExpectedDomainCount.
	VerifiedDomainCount int        `json:"verified_domain_count"`
	ExpectedDomainCount int        `json:"expected_domain_count"`
	FullestNode         string     `json:"fullest_node"`
	MaxBytesRatio       float64    `json:"max_bytes_ratio"`
	MaxVnodeRatio       float64    `json:"max_vnode_ratio"`
	EmptiestNode        string     `json:"emptiest_node"`
	MinBytesRatio       float64    `json:"min_bytes_ratio"`
	Correction          Correction `json:"correction"`
	// SurplusBytes is what the members store beyond the partitions that they hold, until collection deletes it.
	SurplusBytes int64 `json:"surplus_bytes"`
}

// Correction says what evens out the members' bytes.
type Correction string

// The corrections.
const (
	// CorrectionUnneeded means that every member is within 2% of its share.
	CorrectionUnneeded Correction = "unneeded"
	// CorrectionSteering means that new blobs favour the members below their share.
	CorrectionSteering Correction = "steering"
	CorrectionMoving   Correction = "moving"
	// CorrectionBlocked means that moves are planned, but are paused or cannot advance.
	CorrectionBlocked Correction = "blocked"
	// CorrectionWaiting means that a member is down or full.
	CorrectionWaiting Correction = "waiting"
	// CorrectionImpossible means that there are too few blobs.
	CorrectionImpossible Correction = "impossible"
)

// Space counts the bytes of all replicas on the members. It leaves out what the failure domains make
// unusable, such as the excess of the largest of three racks.
type Space struct {
	UsableBytes int64 `json:"usable_bytes"`
	// FreeBytes is what new blobs can still take of UsableBytes.
	FreeBytes int64 `json:"free_bytes"`
	// UnusableBytes is the rest of the members' capacity.
	UnusableBytes int64 `json:"unusable_bytes"`
}

// GetUsedPercent requires a positive UsableBytes.
func (s Space) GetUsedPercent() float64 { return 100 - 100*float64(s.FreeBytes)/float64(s.UsableBytes) }

// Backup describes the newest backup of the index.
type Backup struct {
	Exists     bool  `json:"exists"`
	AgeSeconds int64 `json:"age_seconds"`
}

// Movement describes the outstanding work in vnodes.
type Movement struct {
	// State is "settled", "moving", "paused", "blocked" or "idle". A blocked movement has work of which
	// none can advance. An idle cluster has no work but is not settled, as while a node is down.
	State string `json:"state"`
	// TotalVnodes is the planned and running vnodes, plus those finished since the cluster last had none.
	TotalVnodes int `json:"total_vnodes"`
	// PlannedVnodes have no new owner yet; RunningVnodes are being copied or verified.
	PlannedVnodes int `json:"planned_vnodes"`
	RunningVnodes int `json:"running_vnodes"`
	// RepairVnodes are the planned and running vnodes that restore redundancy.
	RepairVnodes int `json:"repair_vnodes"`
	// DeferredVnodes belong to substitutes for nodes that are expected back.
	DeferredVnodes int   `json:"deferred_vnodes"`
	RemainingBytes int64 `json:"remaining_bytes"`
	BytesPerSecond int64 `json:"bytes_per_second"`
	// RemainingSeconds is an estimate, or zero if there is none.
	RemainingSeconds int64 `json:"remaining_seconds"`
	// SpaceWaitCount is the number of partitions of a blocked movement whose copies would take the space for uploads.
	SpaceWaitCount int `json:"space_wait_count,omitempty"`
}

// SettingsStatus shows model.Settings.
type SettingsStatus struct {
	RepairDelaySeconds       float64 `json:"repair_delay_seconds"`
	GCGraceSeconds           float64 `json:"gc_grace_seconds"`
	BackgroundBytesPerSecond int64   `json:"background_bytes_per_second"`
	BackgroundPaused         bool    `json:"background_paused"`
	CollectionEnabled        bool    `json:"collection_enabled"`
	IndexFull                bool    `json:"index_full"`
	// HasPossibleLoss means that `member confirm` has ended a cold start, and collection has not been on since.
	HasPossibleLoss bool `json:"possible_loss"`
	// NeedsSalvage means that the index was restored and collection has not been on since.
	NeedsSalvage bool `json:"needs_salvage"`
	// IsClosed means that S3 requests are refused until an operator opens the restored cluster.
	IsClosed bool `json:"closed"`
}

// DataNodeStatus describes a data node. Usage is as of its last heartbeat to this leader.
type DataNodeStatus struct {
	Name string `json:"name"`
	// State is "up", "slow", "full", "down", "dead", "retiring", "retired" or "replaced".
	State      string `json:"state"`
	VnodeCount int    `json:"vnodes"`
	BlobCount  int64  `json:"blobs"`
	BlobBytes  int64  `json:"bytes"`
	// RecoveryBytes are the segments and checkpoints of the recovery log, which BlobCount and BlobBytes leave out.
	RecoveryBytes int64 `json:"recovery_bytes"`

	// Release and MonitorAddress are empty unless the node reports to the leader.
	Release        string `json:"release"`
	MonitorAddress string `json:"monitor_address"`

	ID           model.NodeID      `json:"id"`
	Incarnation  model.Incarnation `json:"incarnation"`
	Address      string            `json:"address"`
	Host         string            `json:"host"`
	Rack         string            `json:"rack"`
	Zone         string            `json:"zone"`
	Weight       uint32            `json:"weight"`
	TargetVnodes float64           `json:"target_vnodes"`
	// AssignedBytes is the size of the node's partitions in the index, and ShareBytes its ideal value.
	AssignedBytes int64 `json:"assigned_bytes"`
	ShareBytes    int64 `json:"share_bytes"`
	// IsUsageKnown is false until the node reports to this leader. Its blobs and bytes are then zero.
	IsUsageKnown bool `json:"usage_known"`
	// UnconfirmedVnodes are those of VnodeCount that the node has yet to copy or verify.
	UnconfirmedVnodes int `json:"unconfirmed_vnodes"`
	// UnavailableVnodes counts the partitions without a verified copy of which the node is a holder.
	UnavailableVnodes int `json:"unavailable_vnodes"`
	// RetainedVnodes counts the partitions in which the node is a former owner.
	RetainedVnodes int   `json:"retained_vnodes"`
	BacklogCount   int   `json:"backlog"`
	CapacityBytes  int64 `json:"capacity_bytes"`
	FreeBytes      int64 `json:"free_bytes"`
	CopiedBytes    int64 `json:"copied_bytes"`
	// DiskUtilization is the share of the last second in which the disk was busy, from 0 to 1.
	DiskUtilization float64 `json:"disk_utilization"`
	// Flash is nil for a node without a flash cache, and for one that is down.
	Flash *Flash `json:"flash,omitempty"`
	// UploadLog is nil for a node without a log directory, and for one that is down.
	UploadLog *UploadLog `json:"upload_log,omitempty"`
	// Tail is nil for a node that is down.
	Tail *Tail `json:"tail,omitempty"`
	// IsRetiring holds until the node is retired, whatever its health.
	IsRetiring bool `json:"retiring"`
	// IsCrashLooping means that the node has returned several times without becoming stable.
	IsCrashLooping bool `json:"crash_looping"`
	// IsStalled means that the node's backfill has stopped making progress.
	IsStalled bool `json:"stalled"`
	// IsErasing means that the node is retired, and is still erasing its blobs and data keys.
	IsErasing bool `json:"erasing"`
	// IsErased means that the node is retired, and has reported the end of that erasure to this leader. If a retired
	// node has not and is not erasing, ErasureObstacle says why.
	IsErased        bool   `json:"erased"`
	ErasureObstacle string `json:"erasure_obstacle,omitempty"`
	// NeedsSalvage means that the node deletes nothing, because no salvage has searched it since a restore.
	NeedsSalvage bool `json:"needs_salvage"`
	// VerificationAgeSeconds bounds the time since each of the node's copies was written or verified. It is zero
	// until the node has completed a scrub.
	VerificationAgeSeconds int64 `json:"verification_age_seconds,omitempty"`
	// MaintenanceSeconds is the rest of the node's maintenance.
	MaintenanceSeconds int64 `json:"maintenance_seconds,omitempty"`
	// RepairInSeconds is the rest of the repair delay of a node that is down.
	RepairInSeconds int64     `json:"repair_in_seconds,omitempty"`
	DiskError       string    `json:"disk_error,omitempty"`
	Blockers        []Blocker `json:"blockers,omitempty"`
}

// MetaNodeStatus describes a member of the Raft group.
type MetaNodeStatus struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Labels are empty while the member does not answer the leader.
	ring.Labels
	// Role is "leader", "follower" or "learner".
	Role string `json:"role"`
	IsUp bool   `json:"up"`
	// Release and MonitorAddress are empty unless the node reports to the leader.
	Release        string `json:"release"`
	MonitorAddress string `json:"monitor_address"`
	// Problem, unless empty, is why a member that may be up cannot be relied on.
	Problem string `json:"problem,omitempty"`
	// Slowness, unless empty, is the evidence that the member is lastingly slower than a majority.
	Slowness string `json:"slowness,omitempty"`
	// LagEntries is the number of log entries by which the member trails the leader.
	LagEntries uint64 `json:"lag_entries"`
}

// GatewayStatus describes a gateway that has reported to a leader and is not forgotten.
type GatewayStatus struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	IsUp    bool   `json:"up"`
	// Release and MonitorAddress are empty unless the node reports to the leader.
	Release        string `json:"release"`
	MonitorAddress string `json:"monitor_address"`
	// Zone is empty while the gateway is down.
	Zone string `json:"zone"`
	// Traffic is zero while the gateway is down.
	Traffic Traffic `json:"traffic"`
	// BusiestKeys are the access keys with the most requests at this gateway, in descending order.
	BusiestKeys []KeyTraffic `json:"busiest_keys,omitempty"`
}

// Preview is what the controller would move after a change, including moves planned before it.
type Preview struct {
	MovedVnodes int           `json:"moved_vnodes"`
	TotalVnodes int           `json:"total_vnodes"`
	MovedBytes  int64         `json:"moved_bytes"`
	Nodes       []NodePreview `json:"nodes"`
	// Shortage, unless empty, says why the hosts or disks do not suffice for a higher replica count.
	Shortage string `json:"shortage,omitempty"`
}

// NodePreview describes a node whose vnode count would change.
type NodePreview struct {
	Name          string `json:"name"`
	VnodesBefore  int    `json:"vnodes_before"`
	VnodesAfter   int    `json:"vnodes_after"`
	BytesAfter    int64  `json:"bytes_after"`
	CapacityBytes int64  `json:"capacity_bytes"`
}

// Blocker says why a data node cannot confirm a partition.
type Blocker struct {
	Partition model.PartitionID `cbor:"1,keyasint" json:"partition"`
	Reason    string            `cbor:"2,keyasint" json:"reason"`
}

// StopAssessment says whether some data nodes may be stopped together, as for a restart.
type StopAssessment struct {
	IsSafe bool `json:"safe"`
	// Reason is empty if IsSafe is set.
	Reason string `json:"reason"`
	// RemainingCopies is the fewest verified copies that a partition of these nodes would have without them.
	RemainingCopies int `json:"remaining_copies"`
	// RepairDelaySeconds is how long they may stay down before the first of them is replaced.
	RepairDelaySeconds float64 `json:"repair_delay_seconds"`
}
