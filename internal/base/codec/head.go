package codec

import (
	"encoding/binary"
	"math"
)

// majorType is the upper three bits of an item's first byte (RFC 8949, section 3.1).
type majorType byte

const (
	typeUnsigned majorType = iota << 5
	typeNegative
	typeBytes
	typeText
	typeArray
	typeMap
	typeTag
)

const (
	// A head's lower five bits are its argument, or from oneByteArgument on select one of 1, 2, 4 or 8 bytes.
	oneByteArgument   = 24
	eightByteArgument = 27

	falseItem     = 0xf4
	trueItem      = 0xf5
	nullItem      = 0xf6
	undefinedItem = 0xf7
	// float64Head precedes eight bytes.
	float64Head = 0xfb
)

// appendHead appends the shortest head whose argument is a number, a length or an element count.
func appendHead(data []byte, itemType majorType, argument uint64) []byte {
	switch head := byte(itemType); {
	case argument < oneByteArgument:
		return append(data, head|byte(argument))
	case argument <= math.MaxUint8:
		return append(data, head|oneByteArgument, byte(argument))
	case argument <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(data, head|(oneByteArgument+1)), uint16(argument))
	case argument <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(data, head|(oneByteArgument+2)), uint32(argument))
	default:
		return binary.BigEndian.AppendUint64(append(data, head|eightByteArgument), argument)
	}
}

func appendBytes[Value string | []byte](data []byte, value Value) []byte {
	return append(appendHead(data, typeBytes, uint64(len(value))), value...)
}

// cutHead returns the argument of a head of itemType, and the bytes that follow it. data must not be empty.
func cutHead(data []byte, itemType majorType) (argument uint64, rest []byte, isValid bool) {
	switch additional := data[0] ^ byte(itemType); {
	case additional < oneByteArgument:
		return uint64(additional), data[1:], true
	case additional == oneByteArgument && len(data) > 1:
		return uint64(data[1]), data[2:], true
	case additional == oneByteArgument+1 && len(data) > 2:
		return uint64(binary.BigEndian.Uint16(data[1:])), data[3:], true
	case additional == oneByteArgument+2 && len(data) > 4:
		return uint64(binary.BigEndian.Uint32(data[1:])), data[5:], true
	case additional == eightByteArgument && len(data) > 8:
		return binary.BigEndian.Uint64(data[1:]), data[9:], true
	}
	return 0, nil, false
}
