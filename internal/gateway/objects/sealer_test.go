package objects

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestDescriptorHasTheTimeOfTheMembersClocks(t *testing.T) {
	store, _ := newTestStore(t)
	store.GetTime = func() time.Time { return time.Now().Add(-time.Hour) }
	var s sealer
	require.NoError(t, s.start(t.Context(), store, "photos", "photo"))
	data := allocateBlob(0)
	defer data.Release()

	earliest := time.Now().Add(-time.Hour).Truncate(time.Microsecond)
	blob := s.prepareBlob(data, &model.Object{})
	descriptor, err := blob.cipher.OpenDescriptor(blob.label.Descriptor, "photos", "photo")
	require.NoError(t, err)
	require.WithinRange(t, time.UnixMicro(descriptor.WrittenAt), earliest, time.Now().Add(-time.Hour))
}
