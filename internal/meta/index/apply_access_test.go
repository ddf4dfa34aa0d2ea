package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestAccessKeyIsCheckedFromFormat4(t *testing.T) {
	t.Parallel()
	codes := map[model.Format]model.Code{model.Format3: "", model.Format4: model.CodeAccessDenied}
	for format, expected := range codes {
		f := newFixtureWithFormat(t, 1, format)
		put := f.buildPut(f.createBucket(model.Bucket{Name: "photos"}), "a")
		put.AccessKey = indexcmd.AccessKeyRef{ID: "revoked"}
		require.Equal(t, expected, getCode(f.commit(put).Error))
	}
}
