package main

import (
	"fmt"
	"strings"
	"time"

	"photostore/internal/cluster/statusapi"
)

func formatCoding(coding *statusapi.Coding) string {
	details := []string{
		selectText(coding.Code == "", "no code", coding.Code),
		fmt.Sprintf("about %.0f%% of the objects' bytes are in %d stripes", 100*coding.CodedFraction, coding.Stripes),
	}
	if coding.QueuedBlobs > 0 {
		details = append(details, fmt.Sprintf("%d blobs are queued", coding.QueuedBlobs))
	}
	if coding.DamagedStripes > 0 {
		details = append(details, fmt.Sprintf("%d stripes await their rewrite or removal, the oldest for %v",
			coding.DamagedStripes, time.Duration(coding.OldestDamageSeconds)*time.Second))
	}
	if coding.Obstacle != "" {
		details = append(details, coding.Obstacle)
	}
	return strings.Join(details, "; ")
}
