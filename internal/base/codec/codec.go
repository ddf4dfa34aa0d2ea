// Package codec encodes the messages between nodes and the low-volume stored records as CBOR.
// Equal values have equal encodings, and unknown fields are ignored.
package codec

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// maxElementCount bounds decoded arrays and maps. The frame size bounds their bytes.
const maxElementCount = 1 << 24

// Go strings are encoded as byte strings, because object keys and header values need not be UTF-8.
var (
	encoder = requireMode(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, String: cbor.StringToByteString}.EncMode())
	decoder = requireMode(cbor.DecOptions{
		MaxArrayElements:    maxElementCount,
		MaxMapPairs:         maxElementCount,
		ByteStringToString:  cbor.ByteStringToStringAllowed,
		FieldNameByteString: cbor.FieldNameByteStringAllowed,
	}.DecMode())
)

func requireMode[Mode any](mode Mode, err error) Mode {
	if err != nil {
		panic(err)
	}
	return mode
}

// Marshal returns the encoding of value. It panics for a type that CBOR cannot represent.
func Marshal(value any) []byte {
	data, err := encoder.Marshal(value)
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", value, err))
	}
	return data
}

// UseEncoding is Marshal without an allocation for the result. use must not retain data.
func UseEncoding(value any, use func(data []byte)) {
	if err := encoder.NewEncoder(writerFunc(use)).Encode(value); err != nil {
		panic(fmt.Errorf("encode %T: %w", value, err))
	}
}

// writerFunc gets a whole value from a cbor.Encoder, in the library's pooled buffer.
type writerFunc func(data []byte)

func (use writerFunc) Write(data []byte) (int, error) {
	use(data)
	return len(data), nil
}

// Unmarshal decodes data into value, which keeps no reference to data.
func Unmarshal(data []byte, value any) error {
	if err := decoder.Unmarshal(data, value); err != nil {
		return fmt.Errorf("decode %T: %w", value, err)
	}
	return nil
}
