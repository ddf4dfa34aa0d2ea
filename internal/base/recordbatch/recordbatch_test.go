package recordbatch

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordsAreJoinedInOrder(t *testing.T) {
	var batch Batch
	var writes [][]byte
	send := func(data []byte) (int, error) {
		writes = append(writes, bytes.Clone(data))
		return len(data), nil
	}
	var expected []byte
	writeRecord := func(value byte) {
		record := bytes.Repeat([]byte{value}, MaxSize/16)
		expected = append(expected, record...)
		count, err := batch.Write(record, send)
		require.NoError(t, err)
		require.Len(t, record, count)
	}
	batch.Begin(0)
	for value := range byte(33) {
		writeRecord(value)
	}
	require.Len(t, writes, 2)
	require.NoError(t, batch.End(send))
	writeRecord(33)
	require.Len(t, writes, 4)
	require.True(t, bytes.Equal(expected, slices.Concat(writes...)))
}

func TestFailedRecordsAreNotSentAgain(t *testing.T) {
	var batch Batch
	batch.Begin(MaxSize)
	_, err := batch.Write(make([]byte, MaxSize), nil)
	require.NoError(t, err)
	_, err = batch.Write([]byte{1}, func([]byte) (int, error) { return 10, io.ErrShortWrite })
	require.ErrorIs(t, err, io.ErrShortWrite)
	require.NoError(t, batch.End(nil))
}
