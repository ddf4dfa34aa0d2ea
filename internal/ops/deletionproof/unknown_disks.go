package deletionproof

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
	"photostore/internal/ops/indexread"
)

// checkUnknownDisks covers the disks that joined after the backup of a restore, and have not registered since.
// Only the other disks remember them.
func (c *checker) checkUnknownDisks(ctx context.Context, placementMap *ring.Map) ([]Holder, error) {
	state := c.index.GetState()
	if c.HasWipedUnknownDisks {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.NodeTimeout)
	defer cancel()
	result, _, err := c.index.Query(ctx, indexquery.Query{Settings: true})
	if err != nil {
		return nil, err
	} else if result.Settings.MayLackDisks {
		// Another disk may have got the same ID since, so the numberings prove nothing.
		return []Holder{{KindReplacedDisk, "unregistered", "`photostore member confirm` may have dropped the joining " +
			"of a data disk; wipe or destroy every data disk that the index lacks, " +
			"and give --wiped-unknown-disks"}}, nil
	}
	var numberings []wire.NodeNumbering
	for node := range placementMap.Nodes() {
		history, err := wire.MethodReadNumberingHistory.Call(ctx, c.index.GetTransport(), node.Address, &state.Lineage)
		if err != nil {
			return nil, fmt.Errorf("read the former node IDs from data node %s: %w", node.Name, err)
		}
		if history.IsTruncated {
			return []Holder{{KindReplacedDisk, "unregistered", fmt.Sprintf("the data nodes record the disks of only "+
				"the last %d restores; wipe or destroy every data disk that the index lacks, "+
				"and give --wiped-unknown-disks", len(history.Numberings))}}, nil
		}
		numberings = append(numberings, history.Numberings[:]...)
	}
	restores, _, _, err := indexread.ReadRestores(ctx, c.index)
	if err != nil {
		return nil, err
	}
	count := countUnknownDisks(numberings, restores.Points)
	if count == 0 {
		return nil, nil
	}
	return []Holder{{KindReplacedDisk, "unregistered", fmt.Sprintf("the restored index lacks %d data disks of a "+
		"lost one, which were replaced or forgotten, or are down; start them and run `photostore finish-restore`, "+
		"or wipe or destroy them and give --wiped-unknown-disks", count)}}, nil
}

// countUnknownDisks counts the node IDs that a lost lineage has assigned, that the current map has not inherited
// through one of points, and that no registered disk had. numberings has those of all registered disks.
// A restore or an adoption reuses IDs, so an ID identifies a disk only together with its lineage.
func countUnknownDisks(numberings []wire.NodeNumbering, points []indexquery.RestorePoint) (count int) {
	numberingsByLineage := map[model.Lineage][]wire.NodeNumbering{}
	for _, numbering := range numberings {
		numberingsByLineage[numbering.Lineage] = append(numberingsByLineage[numbering.Lineage], numbering)
	}
	maxInheritedIDs := map[model.Lineage]model.NodeID{}
	for _, point := range points {
		maxInheritedIDs[point.Lineage] = point.MaxNodeID
	}
	var maxEarlierID model.NodeID
	for _, lineage := range slices.Sorted(maps.Keys(numberingsByLineage)) {
		var maxID, maxRestoredID model.NodeID
		isRegistered := map[model.NodeID]bool{}
		for _, numbering := range numberingsByLineage[lineage] {
			isRegistered[numbering.OwnID] = true
			maxID, maxRestoredID = max(maxID, numbering.MaxID), max(maxRestoredID, numbering.MaxRestoredID)
		}
		// The IDs of this lineage's own backup were checked with an earlier lineage, if a disk remembers that.
		for id := maxID; id > max(maxInheritedIDs[lineage], min(maxRestoredID, maxEarlierID)); id-- {
			if !isRegistered[id] {
				count++
			}
		}
		maxEarlierID = max(maxEarlierID, maxID)
	}
	return count
}
