package indexquery

import (
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// ResolveResult has the fields of a QueryResult that answer a ResolveQuery, and the same encoding. Every
// request needs one, and the codec's time and memory grow with a struct's fields, even the empty ones.
type ResolveResult struct {
	Error     *model.Error     `cbor:"1,keyasint,omitempty"`
	Object    *model.Object    `cbor:"2,keyasint,omitempty"`
	Bucket    *model.Bucket    `cbor:"3,keyasint,omitempty"`
	AccessKey *model.AccessKey `cbor:"4,keyasint,omitempty"`
	// OvertakenUploads could still be backdated, so that Object would have been replaced already.
	OvertakenUploads []indexcmd.UploadRef `cbor:"110,keyasint,omitempty"`
}

// GetResolveResult returns the fields that answer a ResolveQuery.
func (r *QueryResult) GetResolveResult() ResolveResult {
	return ResolveResult{
		Error: r.Error, Object: r.Object, Bucket: r.Bucket, AccessKey: r.AccessKey,
		OvertakenUploads: r.OvertakenUploads,
	}
}
