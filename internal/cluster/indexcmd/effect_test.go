package indexcmd

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

// A read of a key names its uploads that may still be backdated.
func TestEndOfAnUploadChangesItsKey(t *testing.T) {
	upload := &UploadRef{Target: ObjectKey{Bucket: 1, Key: "photo"}, ID: 2}
	for _, command := range []Command{
		{AbortUpload: upload}, {ForbidBackdating: upload}, {Maintenance: &Maintenance{ExpireUpload: upload}},
	} {
		require.Equal(t, Effect{Bucket: 1, Key: "photo"}, command.GetEffect())
	}
}

func TestUnlistedCommandChangesEveryKey(t *testing.T) {
	for _, command := range []Command{{}, {Initialize: &Initialize{}}, {UpgradeFormat: model.NewestFormat}} {
		require.Equal(t, Effect{IsGlobal: true}, command.GetEffect())
	}
}
