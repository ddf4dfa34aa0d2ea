package indexcmd

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

func TestStampIsAFieldOfTheBatch(t *testing.T) {
	batch := Batch{Version: BatchVersion, Time: 5, Commands: []Command{{DeleteObject: &DeleteObject{Version: 3}}}}
	encoded := codec.Marshal(batch)
	batch.Stamp = &Stamp{Time: 1_800_000_000_000, ResetIndex: 9}
	stamped := AddStamp(encoded, *batch.Stamp)
	require.Equal(t, codec.Marshal(batch), stamped)
	require.Equal(t, batch.Stamp.Time, ReadStampTime(stamped))
	require.Zero(t, ReadStampTime(encoded))
	for _, malformed := range [][]byte{nil, {1}, {0xff, 0}} {
		require.Equal(t, malformed, AddStamp(malformed, Stamp{}))
	}
}

func TestOnlySignedRequestsAndOperatorsAreClients(t *testing.T) {
	for _, test := range []struct {
		command                  Command
		isFromOperator, expected bool
	}{
		{Command{DeleteObject: &DeleteObject{}, AccessKey: AccessKeyRef{ID: "key"}}, false, true},
		{Command{LinkVersion: &LinkVersion{}}, true, true},
		{Command{UpdateSettings: &UpdateSettings{Open: true}}, true, true},
		{Command{Maintenance: &Maintenance{}}, false, false},
		{Command{UpdateMirror: &UpdateMirror{Report: model.MirrorReport{Name: "offsite"}}}, true, false},
		{Command{UpdateSettings: &UpdateSettings{LastBackupAt: 1}}, true, false},
	} {
		batch := Batch{Commands: []Command{test.command}}
		require.Equal(t, test.expected, batch.HasClientCommand(test.isFromOperator), "%+v", test)
	}
}
