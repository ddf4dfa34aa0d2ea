package wire

import (
	"reflect"
	"slices"

	"photostore/internal/cluster/indexquery"
)

// These functions are the rpc.Method.RestrictReadOnly of their methods. Each copies the fields that it allows, so a
// later field is refused or removed until it is named here.

// restrictRead removes the witness, because a false one would make the member fence itself (invariant I10).
func restrictRead(request *ReadRequest) bool {
	*request = ReadRequest{Queries: request.Queries}
	return !slices.ContainsFunc(request.Queries, func(query indexquery.Query) bool {
		allowed := indexquery.Query{
			ListBuckets: query.ListBuckets, BucketUsage: query.BucketUsage, Settings: query.Settings,
			MapSince: query.MapSince, Clock: query.Clock, Stripes: query.Stripes, IgnoresClosure: query.IgnoresClosure,
		}
		if query.Resolve != nil && query.Resolve.AccessKeyID == "" { // The answer would have the key's secret.
			allowed.Resolve = query.Resolve
		}
		return !reflect.DeepEqual(query, allowed)
	})
}

// restrictProbe removes the caller's own report, from which a member would learn.
func restrictProbe(report *MemberReport) bool {
	*report = MemberReport{}
	return true
}

// restrictCheck refuses to read every byte, which loads the disk and can mark a copy as corrupt.
func restrictCheck(request *CheckCopiesRequest) bool {
	*request = CheckCopiesRequest{DiskID: request.DiskID, Blobs: request.Blobs, Deep: request.Deep}
	return !request.Deep
}
