package index

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
	"photostore/internal/meta/index/textpack"
)

// From model.Format6 on, a member packs the text in the keys and manifests that it stores. Packing lies below
// rows.Source, so commands, queries and checksums see the same bytes whether or not a row is packed, and members may
// differ in that. A key is packed when a compaction rewrites its block, and a manifest when a command writes it.

// packedValueMark begins a packed value. An unpacked one begins with a log index, which is never zero.
const packedValueMark = 0

func (x *Index) isPackingState(state *rows.State) bool {
	return state.Format >= model.Format6 && !x.config.Tuning.DisablesPacking
}

// hasVersions reports whether the values of source are manifests.
func hasVersions(source rows.Table) bool {
	return source == rows.TableCurrent || source == rows.TableHistory
}

// packedKeyRange has the tables with object keys. No table file crosses its bounds. Release 0.5.0 can therefore read
// the header and the chain of batches, and refuses a packed index for its format.
var packedKeyRange = pebble.KeyRange{
	Start: rows.TableNullVersion.EncodePrefix(), End: rows.ComputePrefixEnd(rows.TableHistory.EncodePrefix()),
}

func isPackedKey(key []byte) bool {
	return bytes.Compare(packedKeyRange.Start, key) <= 0 && bytes.Compare(key, packedKeyRange.End) < 0
}

// appendStoredVersion appends the value of a row of versions, packed if that makes it shorter.
func appendStoredVersion(buffer, key, value []byte) []byte {
	extended := textpack.AppendPacked(append(buffer, packedValueMark), value, key)
	if len(extended)-len(buffer) < len(value) {
		return extended
	}
	return append(extended[:len(buffer)], value...)
}

// valueUnpacker turns stored values into those of rows.Source.
type valueUnpacker struct{ buffer []byte }

// unpackValue returns a value that is valid until the next call, and no longer than stored is.
func (u *valueUnpacker) unpackValue(key, stored []byte) (value []byte, err error) {
	if len(stored) == 0 || stored[0] != packedValueMark || !hasVersions(rows.Table(key[0])) {
		return stored, nil
	}
	if u.buffer, err = textpack.AppendText(u.buffer[:0], stored[1:], key); err != nil {
		return nil, fmt.Errorf("unpack row %q: %w", key, err)
	}
	return u.buffer, nil
}
