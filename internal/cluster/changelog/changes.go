package changelog

import (
	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/wire"
)

// ListChangedKeys returns the keys whose versions entries may have changed, in log order. A key can occur
// several times, and also for a command that the index has rejected.
func ListChangedKeys(entries []wire.LogEntry) (keys []indexcmd.ObjectKey) {
	for _, entry := range entries {
		var batch indexcmd.Batch
		// The index refuses a proposal that is no batch.
		if len(entry.Proposal) == 0 || codec.Unmarshal(entry.Proposal, &batch) != nil {
			continue
		}
		for index := range batch.Commands {
			command := &batch.Commands[index]
			if key, hasKey := command.GetObjectKey(); hasKey {
				keys = append(keys, key)
			} else if command.Maintenance != nil && command.Maintenance.ExpireVersion != nil {
				keys = append(keys, command.Maintenance.ExpireVersion.Target)
			}
		}
	}
	return keys
}
