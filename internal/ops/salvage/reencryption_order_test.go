package salvage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
	"photostore/test/knownbug"
)

// Two uploads of a key were copied back, and the first was then re-encrypted.
func TestKnownBugReencryptionOfACollectedCopyIsOrderedTooLate(t *testing.T) {
	const copiedBackAt = 3
	var d disk
	firstSeal := d.addRecord(10, &seal.Descriptor{Transfer: 1, Summary: &model.Object{}})
	d.addRecord(10, &seal.Descriptor{Transfer: 2, Summary: &model.Object{}})
	d.addRecord(10, &seal.Descriptor{
		Transfer: 3, Summary: &model.Object{},
		ResealedVersion: 7, ReplacedSalt: firstSeal.Salt[:], FirstWrittenAt: copiedBackAt,
	})
	objects, _ := d.assemble(t)
	require.Equal(t, [][]int{{0}, {1}}, objects)

	d.records = d.records[1:] // The first upload is collected.
	objects, _ = d.assemble(t)
	require.Len(t, objects, 2)
	var violation error
	if newest := objects[1][0]; newest != 1 {
		violation = fmt.Errorf("record %d is the newest version, expected record 1, the second upload", newest)
	}
	knownbug.ExpectFailure(t, violation)
}
