package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

// Release 0.3.0 recorded no ReplacedSalt.
func TestReencryptionWithoutASaltIsADuplicateOnlyOfItsUpload(t *testing.T) {
	otherHeaders := model.Attributes{Headers: []model.Pair{{Name: "content-type", Value: "image/png"}}}
	for name, test := range map[string]struct {
		summary     model.Object
		committedAt int64
		expected    [][]int
	}{
		"same upload":   {committedAt: 1, expected: [][]int{{0}}},
		"other content": {model.Object{MD5: [16]byte{1}}, 2, [][]int{{0}, {1}}},
		"other headers": {model.Object{Attributes: otherHeaders}, 2, [][]int{{0}, {1}}},
		"later commit":  {committedAt: 2 * maxCommitDelay.Microseconds(), expected: [][]int{{0}, {1}}},
	} {
		var d disk
		d.addRecord(10, &seal.Descriptor{Transfer: 1, Summary: &model.Object{}})
		d.addRecord(10, &seal.Descriptor{
			Transfer: 2, Summary: &test.summary, ResealedVersion: 7, FirstWrittenAt: test.committedAt,
		})
		objects, _ := d.assemble(t)
		require.Equal(t, test.expected, objects, name)
	}
}
