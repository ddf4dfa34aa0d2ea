package main

import (
	"fmt"

	"photostore/internal/cluster/statusapi"
)

func formatLogNodes(log *statusapi.LogNodes) string {
	if len(log.Nodes) == 0 {
		return "none yet"
	}
	ssdCount := 0
	for _, node := range log.Nodes {
		if node.HasLogDirectory {
			ssdCount++
		}
	}
	text := fmt.Sprintf("%d of %d up, %d with --log-dir; a change needs %d",
		log.CountUpNodes(), len(log.Nodes), ssdCount, log.QuorumSize)
	switch {
	case log.QuorumSize <= 1 || log.FailureDomain == "node":
	case log.IsWide:
		text += ", with two outside any one " + log.FailureDomain
	default:
		text += " in more than one " + log.FailureDomain
	}
	return text
}
