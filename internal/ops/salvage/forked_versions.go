package salvage

import (
	"bytes"
	"maps"
	"slices"

	"photostore/internal/cluster/model"
)

// mergeForkedVersions joins the re-encryptions of one salvaged copy to which several restores of a backup have each
// given a version ID. They have the salt of that copy and the time of its upload, and no lineage in common.
// A version that shares the blobs through an undo has another time.
func mergeForkedVersions(reencryptions map[model.VersionID][]*upload) {
	versionsByTime := map[int64][]model.VersionID{}
	for _, version := range slices.Sorted(maps.Keys(reencryptions)) {
		group := reencryptions[version]
		descriptor := group[0].last
		hasCommonLineage := func(other *upload) bool {
			return slices.ContainsFunc(group,
				func(found *upload) bool { return found.last.Lineage == other.last.Lineage })
		}
		candidates := versionsByTime[descriptor.FirstWrittenAt]
		index := slices.IndexFunc(candidates, func(candidate model.VersionID) bool {
			return bytes.Equal(reencryptions[candidate][0].last.ReplacedSalt, descriptor.ReplacedSalt) &&
				!slices.ContainsFunc(reencryptions[candidate], hasCommonLineage)
		})
		if index >= 0 {
			reencryptions[candidates[index]] = append(reencryptions[candidates[index]], group...)
			delete(reencryptions, version)
		} else if len(descriptor.ReplacedSalt) > 0 {
			versionsByTime[descriptor.FirstWrittenAt] = append(candidates, version)
		}
	}
}
