package hugepages

import (
	"runtime"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// Collapsing a writable mapping would make the heap's released pages resident.
func TestOnlyCodeIsCollapsed(t *testing.T) {
	CollapseCode()
	mappings := listCodeMappings()
	programCounter, _, _, _ := runtime.Caller(0)
	require.True(t, slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return mapping.StartAddr <= programCounter && programCounter < mapping.EndAddr
	}), "no mapping has the program counter %x", programCounter)
	for _, mapping := range mappings {
		require.False(t, mapping.Perms.Write, "mapping of %s at %x", mapping.Pathname, mapping.StartAddr)
	}
}
