package model

// Format is the replicated version of everything that a cluster stores and exchanges.
//
// A cluster keeps its format while its processes are upgraded one at a time. Until the leader has
// raised it, no process may store or send what the older release would misread, and the state
// machine must give the older release's result for every command. The values are stored.
type Format int

const (
	// Format1 is the format of release 0.1.0.
	Format1 Format = 1
	// Format2 is the format of release 0.2.0.
	Format2 Format = 2
	// Format3 is the format of release 0.3.0.
	Format3 Format = 3
	// Format4 is the format of release 0.4.0.
	Format4 Format = 4
	// Format5 is the format of release 0.5.0, which names itself 0.5.0-dev.
	Format5 Format = 5
	// Format6 is the format of release 0.6.0.
	Format6 Format = 6
	// NewestFormat is the format of a new cluster.
	NewestFormat = Format6
	// OldestServedFormat is that of the oldest release that can run beside this one. Clients refuse a state below it,
	// and a leader raises such an index first. Only stored data and replayed logs have an earlier format.
	OldestServedFormat = Format4
)

const (
	// Release is the version in CHANGELOG.md.
	Release = "0.6.0"
	// OldestServedRelease has OldestServedFormat. It is the only one that runs beside Release without naming itself.
	OldestServedRelease = "0.4.0"
)
