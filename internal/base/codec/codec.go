// Package codec encodes the messages between nodes and the low-volume stored records as CBOR.
// Equal values have equal encodings, and unknown fields are ignored.
package codec

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// maxElementCount bounds decoded arrays and maps. The frame size bounds their bytes.
const maxElementCount = 1 << 24

// maxNestedLevels is the library's default.
const maxNestedLevels = 32

// maxScratchSize bounds a buffer that is kept for the next encoding.
const maxScratchSize = 1 << 20

var scratchPool = sync.Pool{New: func() any { return new([]byte) }}

// Go strings are encoded as byte strings, because object keys and header values need not be UTF-8.
var (
	encoder = requireMode(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, String: cbor.StringToByteString}.EncMode())
	decoder = newDecoder(maxNestedLevels)
	// partDecoder takes the parts of a value that have no layout.
	partDecoder = newDecoder(maxNestedLevels - maxLayoutDepth)
)

func newDecoder(nestedLevelCount int) cbor.DecMode {
	return requireMode(cbor.DecOptions{
		MaxNestedLevels:     nestedLevelCount,
		MaxArrayElements:    maxElementCount,
		MaxMapPairs:         maxElementCount,
		ByteStringToString:  cbor.ByteStringToStringAllowed,
		FieldNameByteString: cbor.FieldNameByteStringAllowed,
	}.DecMode())
}

func requireMode[Mode any](mode Mode, err error) Mode {
	if err != nil {
		panic(err)
	}
	return mode
}

// Marshal returns the encoding of value. It panics for a type that CBOR cannot represent.
func Marshal(value any) (encoded []byte) {
	if !useLayoutEncoding(value, func(data []byte) { encoded = bytes.Clone(data) }) {
		return marshalWithLibrary(value)
	}
	return encoded
}

// AppendEncoding appends the result of Marshal to data. A caller that knows the size of a large value saves its copies.
func AppendEncoding(data []byte, value any) []byte {
	if extended, isEncoded := appendWithLayout(data, value); isEncoded {
		return extended
	}
	return append(data, marshalWithLibrary(value)...)
}

// UseEncoding is Marshal without an allocation for the result. use must not retain data.
func UseEncoding(value any, use func(data []byte)) {
	if !useLayoutEncoding(value, use) {
		use(marshalWithLibrary(value))
	}
}

func useLayoutEncoding(value any, use func(data []byte)) (isEncoded bool) {
	scratch := scratchPool.Get().(*[]byte)
	data, isEncoded := appendWithLayout((*scratch)[:0], value)
	if isEncoded {
		use(data)
	}
	if cap(data) <= maxScratchSize {
		*scratch = data
	}
	scratchPool.Put(scratch)
	return isEncoded
}

func marshalWithLibrary(value any) []byte {
	data, err := encoder.Marshal(value)
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", value, err))
	}
	return data
}

// Unmarshal decodes data into value, which keeps no reference to data.
func Unmarshal(data []byte, value any) error {
	if decodeWithLayout(data, value) {
		return nil
	}
	if err := decoder.Unmarshal(data, value); err != nil {
		return fmt.Errorf("decode %T: %w", value, err)
	}
	return nil
}
