package codec

import (
	"bytes"
	"encoding/binary"
	"math"
	"reflect"
	"unsafe"
)

// decodeWithLayout decodes data into what value points to. If it reports false, it may have set some of the fields
// that the library would set, to the same values.
func decodeWithLayout(data []byte, value any) (isDecoded bool) {
	target := reflect.ValueOf(value)
	if target.Kind() != reflect.Pointer || target.IsNil() {
		return false
	}
	root := getLayout(target.Type().Elem())
	if root.kind == kindUnsupported {
		return false
	}
	rest, isDecoded := root.decodeValue(data, target.UnsafePointer())
	return isDecoded && len(rest) == 0
}

// decodeValue decodes the first item of data into address. Like the library, it keeps the fields that data lacks.
func (l *layout) decodeValue(data []byte, address unsafe.Pointer) (rest []byte, isDecoded bool) {
	if len(data) == 0 {
		return nil, false
	}
	switch l.kind {
	case kindBool:
		if data[0] != falseItem && data[0] != trueItem {
			return nil, false
		}
		*(*bool)(address) = data[0] == trueItem
		return data[1:], true
	case kindUnsigned, kindSigned:
		return l.decodeInteger(data, address)
	case kindFloat:
		if data[0] != float64Head || len(data) <= 8 {
			return nil, false
		}
		*(*float64)(address) = math.Float64frombits(binary.BigEndian.Uint64(data[1:]))
		return data[9:], true
	case kindByteSlice, kindSlice:
		if data[0] == nullItem {
			*(*sliceHeader)(address) = sliceHeader{}
			return data[1:], true
		} else if l.kind == kindSlice {
			return l.decodeSlice(data, address)
		}
		return l.decodeBytes(data, address)
	case kindString, kindByteArray, kindBinary:
		return l.decodeBytes(data, address)
	case kindPointer:
		target := (*unsafe.Pointer)(address)
		if data[0] == nullItem {
			*target = nil
			return data[1:], true
		}
		if data[0] >= byte(typeTag) && data[0] < falseItem || data[0] == undefinedItem {
			return nil, false // The library may read these as a nil pointer.
		}
		if *target == nil {
			*target = reflect.New(l.element.goType).UnsafePointer()
		}
		return l.element.decodeValue(data, *target)
	case kindMapStruct:
		return l.decodeMapStruct(data, address)
	case kindArrayStruct:
		count, rest, isDecoded := cutHead(data, typeArray)
		isDecoded = isDecoded && count == uint64(len(l.fields))
		for index := 0; index < len(l.fields) && isDecoded; index++ {
			field := &l.fields[index]
			rest, isDecoded = field.value.decodeValue(rest, unsafe.Add(address, field.offset))
		}
		return rest, isDecoded
	}
	rest, err := partDecoder.UnmarshalFirst(data, l.getInterface(address))
	return rest, err == nil
}

func (l *layout) decodeInteger(data []byte, address unsafe.Pointer) (rest []byte, isDecoded bool) {
	itemType, valueBits := typeUnsigned, 8*l.size
	if l.kind == kindSigned {
		itemType, valueBits = majorType(data[0])&typeNegative, valueBits-1
	}
	number, rest, isValid := cutHead(data, itemType)
	if !isValid || number>>valueBits != 0 {
		return nil, false
	}
	if itemType == typeNegative {
		number = ^number
	}
	switch l.size {
	case 1:
		*(*uint8)(address) = uint8(number)
	case 2:
		*(*uint16)(address) = uint16(number)
	case 4:
		*(*uint32)(address) = uint32(number)
	default:
		*(*uint64)(address) = number
	}
	return rest, true
}

func (l *layout) decodeBytes(data []byte, address unsafe.Pointer) (rest []byte, isDecoded bool) {
	length, rest, isValid := cutHead(data, typeBytes)
	if !isValid || length > uint64(len(rest)) {
		return nil, false
	}
	content, rest := rest[:length], rest[length:]
	switch l.kind {
	case kindString:
		*(*string)(address) = string(content)
	case kindByteSlice:
		*(*[]byte)(address) = bytes.Clone(content)[:length:length]
	case kindByteArray:
		if length != uint64(l.size) {
			return nil, false
		}
		copy(unsafe.Slice((*byte)(address), l.size), content)
	case kindBinary:
		return rest, l.getInterface(address).(binaryValue).UnmarshalBinary(content) == nil
	}
	return rest, true
}

func (l *layout) decodeSlice(data []byte, address unsafe.Pointer) (rest []byte, isDecoded bool) {
	count, rest, isDecoded := cutHead(data, typeArray)
	if !isDecoded || count > uint64(min(len(rest), maxElementCount)) {
		return nil, false
	}
	elements := (*sliceHeader)(address)
	switch {
	case count == 0:
		l.getValue(address).Set(reflect.MakeSlice(l.goType, 0, 0))
	case elements.capacity < int(count):
		*elements = sliceHeader{}
		l.getValue(address).Grow(int(count)) // Unlike MakeSlice, it allocates no header.
		elements.capacity = int(count)
	}
	elements.length = int(count)
	for index := 0; index < elements.length && isDecoded; index++ {
		rest, isDecoded = l.element.decodeValue(rest, unsafe.Add(elements.data, uintptr(index)*l.element.size))
	}
	return rest, isDecoded
}

// decodeMapStruct accepts only known keys, in the order and the form that Marshal gives them.
func (l *layout) decodeMapStruct(data []byte, address unsafe.Pointer) (rest []byte, isDecoded bool) {
	count, rest, isDecoded := cutHead(data, typeMap)
	for index := 0; count > 0 && isDecoded; index++ {
		if index == len(l.fields) || len(rest) == 0 {
			return nil, false
		}
		field := &l.fields[index]
		// Keys of one length mostly differ in their last byte.
		last := len(field.key) - 1
		if last < len(rest) && rest[last] == field.key[last] && string(rest[:last]) == field.key[:last] {
			rest, isDecoded = field.value.decodeValue(rest[last+1:], unsafe.Add(address, field.offset))
			count--
		}
	}
	return rest, isDecoded
}
