package codec

import (
	"encoding/binary"
	"math"
	"reflect"
	"slices"
	"unsafe"
)

// appendWithLayout appends the encoding of value. If it reports false, the appended bytes are meaningless.
func appendWithLayout(data []byte, value any) (_ []byte, isEncoded bool) {
	source := reflect.ValueOf(value)
	if !source.IsValid() {
		return data, false
	}
	if source.Kind() != reflect.Pointer || source.IsNil() {
		copied := reflect.New(source.Type())
		copied.Elem().Set(source)
		source = copied
	}
	root := getLayout(source.Type().Elem())
	if root.kind == kindUnsupported {
		return data, false
	}
	return root.appendValue(data, source.UnsafePointer())
}

func (l *layout) appendValue(data []byte, address unsafe.Pointer) (_ []byte, isEncoded bool) {
	switch l.kind {
	case kindBool:
		if *(*bool)(address) {
			return append(data, trueItem), true
		}
		return append(data, falseItem), true
	case kindUnsigned:
		return appendHead(data, typeUnsigned, loadInteger(address, l.size)), true
	case kindSigned:
		unusedBits := 64 - 8*l.size
		number := int64(loadInteger(address, l.size)) << unusedBits >> unusedBits
		if number < 0 {
			return appendHead(data, typeNegative, uint64(^number)), true
		}
		return appendHead(data, typeUnsigned, uint64(number)), true
	case kindFloat:
		number := *(*float64)(address)
		isFinite := math.Abs(number) <= math.MaxFloat64 // The library shortens the others.
		return binary.BigEndian.AppendUint64(append(data, float64Head), math.Float64bits(number)), isFinite
	case kindString:
		return appendBytes(data, *(*string)(address)), true
	case kindByteSlice:
		if content := *(*[]byte)(address); content != nil {
			return appendBytes(data, content), true
		}
		return append(data, nullItem), true
	case kindByteArray:
		return appendBytes(data, unsafe.Slice((*byte)(address), l.size)), true
	case kindSlice:
		return l.appendSlice(data, (*sliceHeader)(address))
	case kindPointer:
		if target := *(*unsafe.Pointer)(address); target != nil {
			return l.element.appendValue(data, target)
		}
		return append(data, nullItem), true
	case kindMapStruct:
		return l.appendMapStruct(data, address)
	case kindArrayStruct:
		data, isEncoded = appendHead(data, typeArray, uint64(len(l.fields))), true
		for index := 0; index < len(l.fields) && isEncoded; index++ {
			field := &l.fields[index]
			data, isEncoded = field.value.appendValue(data, unsafe.Add(address, field.offset))
		}
		return data, isEncoded
	case kindBinary:
		extended, err := l.getInterface(address).(binaryValue).AppendBinary(data)
		if err != nil {
			return data, false
		}
		var head [1 + 8]byte
		size := uint64(len(extended) - len(data))
		return slices.Insert(extended, len(data), appendHead(head[:0], typeBytes, size)...), true
	}
	part, err := encoder.Marshal(l.getInterface(address))
	return append(data, part...), err == nil
}

func loadInteger(address unsafe.Pointer, size uintptr) uint64 {
	switch size {
	case 1:
		return uint64(*(*uint8)(address))
	case 2:
		return uint64(*(*uint16)(address))
	case 4:
		return uint64(*(*uint32)(address))
	}
	return *(*uint64)(address)
}

func (l *layout) appendSlice(data []byte, elements *sliceHeader) (_ []byte, isEncoded bool) {
	if elements.data == nil {
		return append(data, nullItem), true
	}
	data, isEncoded = appendHead(data, typeArray, uint64(elements.length)), true
	for index := 0; index < elements.length && isEncoded; index++ {
		data, isEncoded = l.element.appendValue(data, unsafe.Add(elements.data, uintptr(index)*l.element.size))
	}
	return data, isEncoded
}

func (l *layout) appendMapStruct(data []byte, address unsafe.Pointer) (_ []byte, isEncoded bool) {
	headOffset, fieldCount := len(data), uint64(0)
	data = append(data, 0)
	for index := range l.fields {
		field := &l.fields[index]
		if field.omission == omitZeroWord && *(*uintptr)(unsafe.Add(address, field.testedOffset)) == 0 {
			continue // Most fields end here, without a call.
		}
		if field.omission == omitUnsupported {
			return data, false
		}
		if field.isOmitted(address) {
			continue
		}
		fieldCount++
		data, isEncoded = field.value.appendValue(append(data, field.key...), unsafe.Add(address, field.offset))
		if !isEncoded {
			return data, false
		}
	}
	if fieldCount >= oneByteArgument {
		return slices.Replace(data, headOffset, headOffset+1, appendHead(nil, typeMap, fieldCount)...), true
	}
	data[headOffset] = byte(typeMap) | byte(fieldCount)
	return data, true
}
