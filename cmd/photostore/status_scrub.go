package main

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"

	"photostore/internal/cluster/statusapi"
)

// formatScrub bounds the age of the oldest verification on the nodes whose copies count. It is empty without blobs.
func formatScrub(nodes []statusapi.DataNodeStatus) string {
	var maxAgeSeconds int64
	unscrubbedCount := 0
	for _, node := range nodes {
		if node.BlobCount == 0 || node.VnodeCount == 0 || node.State == "down" || node.State == "dead" {
			continue
		}
		if node.VerificationAgeSeconds == 0 {
			unscrubbedCount++
		}
		maxAgeSeconds = max(maxAgeSeconds, node.VerificationAgeSeconds)
	}
	switch {
	case unscrubbedCount > 0:
		return "the first pass is in progress on " + english.Plural(unscrubbedCount, "data node", "")
	case maxAgeSeconds > 0:
		return fmt.Sprint("every copy was written or verified in the last ", time.Duration(maxAgeSeconds)*time.Second)
	}
	return ""
}
