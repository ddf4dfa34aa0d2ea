package fsck

import (
	"cmp"
	"slices"
)

// Kind classifies a finding. The values are the names of the report's counts.
type Kind string

// The kinds of finding.
const (
	KindDangling        Kind = "dangling"
	KindUnderReplicated Kind = "under_replicated"
	KindOrphan          Kind = "orphan"
	KindCorrupt         Kind = "corrupt"
)

// Finding is one faulty blob.
type Finding struct {
	Kind Kind `json:"kind"`
	// Bucket and Key come from the manifest or, for an orphan, from the stored copy.
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	// VersionID and ETag are those that S3 clients see. An orphan has neither.
	VersionID string `json:"version_id,omitempty"`
	ETag      string `json:"etag,omitempty"`
	Blob      string `json:"blob"`
	// Nodes hold the orphaned or corrupt copies. For the other kinds, they should hold a valid copy
	// and did not show one.
	Nodes []string `json:"nodes"`
}

// Report is the result of an audit.
type Report struct {
	// Objects counts the versions in the index, other than delete markers.
	Objects int64 `json:"objects"`
	// Dangling counts the objects with a blob that has no valid copy and cannot be decoded.
	Dangling int64 `json:"dangling"`
	// UnderReplicated counts the other objects with a blob of which fewer than N valid copies were found, or of
	// whose stripe a fragment was not.
	UnderReplicated int64 `json:"under_replicated"`
	// Orphans counts the copies that should have been collected by now.
	Orphans int64 `json:"orphans"`
	// Corrupt counts the copies of objects' blobs that fail their checksum.
	Corrupt int64 `json:"corrupt"`

	// Copies counts the blobs on all disks, except those of the recovery log.
	Copies int64 `json:"copies"`
	// Pending counts the copies that belong to no object and are not due for collection: those of
	// unfinished uploads, and of deletes, overwrites and failed writes within the grace period, and the records
	// of shared copies. Under load it includes the objects that were written during the audit.
	Pending           int64 `json:"pending"`
	CollectionEnabled bool  `json:"collection_enabled"`
	// NeedsSalvage is set until a restore is finished. Every copy that the index lacks is then an orphan.
	NeedsSalvage bool `json:"needs_salvage"`
	// UnreachableNodes maps the data nodes that did not answer, or cannot read all their storage, to the error. The
	// copies that they have not shown count neither as valid nor as lost.
	UnreachableNodes map[string]string `json:"unreachable_nodes"`
	// Findings holds up to Options.MaxFindings of each kind.
	Findings []Finding `json:"findings"`
	// IsTruncated is set if findings were left out.
	IsTruncated bool `json:"findings_truncated"`
}

// IsClean reports whether the audit found no fault.
func (r *Report) IsClean() bool {
	return r.Dangling == 0 && r.UnderReplicated == 0 && r.Orphans == 0 && r.Corrupt == 0
}

// reserveFinding reports whether the report has room for another finding of a kind, and counts it.
func (a *audit) reserveFinding(kind Kind) bool {
	if a.findingCounts[kind] >= a.options.MaxFindings {
		a.report.IsTruncated = true
		return false
	}
	a.findingCounts[kind]++
	return true
}

func sortFindings(findings []Finding) {
	slices.SortFunc(findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Bucket, b.Bucket),
			cmp.Compare(a.Key, b.Key), cmp.Compare(a.Blob, b.Blob))
	})
}

// addPart adds the counts of part, and its findings up to maxFindings of each kind.
func (r *Report) addPart(part *Report, maxFindings int) {
	r.Objects += part.Objects
	r.Dangling += part.Dangling
	r.UnderReplicated += part.UnderReplicated
	r.Orphans += part.Orphans
	r.Corrupt += part.Corrupt
	r.Copies += part.Copies
	r.IsTruncated = r.IsTruncated || part.IsTruncated
	if len(part.Findings) == 0 {
		return
	}
	counts := map[Kind]int{}
	r.Findings = slices.DeleteFunc(append(r.Findings, part.Findings...), func(finding Finding) bool {
		counts[finding.Kind]++
		r.IsTruncated = r.IsTruncated || counts[finding.Kind] > maxFindings
		return counts[finding.Kind] > maxFindings
	})
}
