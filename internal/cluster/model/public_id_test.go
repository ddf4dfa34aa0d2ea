package model

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var testIDKey = IDKey{Secret: [16]byte{1, 2, 3}, LastPlainID: 100}

func TestOnlyIDsFromBeforeTheKeyHaveAPlainForm(t *testing.T) {
	before, after := NewIDCodec(IDKey{}), NewIDCodec(testIDKey)
	require.Equal(t, "0000000000000064", before.FormatID(100))
	require.Equal(t, "0000000000000064", after.FormatID(100))
	require.EqualValues(t, 100, after.ParseID("0000000000000064"))
	require.Equal(t, uint64(UnassignedID), after.ParseID(before.FormatID(101)))

	encrypted := after.FormatID(101)
	require.Len(t, encrypted, EncryptedIDLength)
	require.EqualValues(t, 101, after.ParseID(encrypted))
	require.Equal(t, uint64(UnassignedID), after.ParseID(encrypted[1:]+encrypted[:1]))
	require.Equal(t, uint64(UnassignedID), NewIDCodec(IDKey{Secret: [16]byte{9}}).ParseID(encrypted))
	require.Zero(t, after.ParseID("101"))
}

func FuzzParseID(f *testing.F) {
	codec := NewIDCodec(testIDKey)
	f.Add(codec.FormatID(7))
	f.Add(codec.FormatID(1 << 40))
	f.Fuzz(func(t *testing.T, text string) {
		if id := codec.ParseID(text); id != 0 && id != UnassignedID {
			require.Equal(t, strings.ToLower(text), codec.FormatID(id))
		}
	})
}
