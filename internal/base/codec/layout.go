package codec

// The library inspects a value through package reflect for each field, also for the dozens that a command or a result
// leaves empty. A layout records a type's offsets and keys once, and the encoder and decoder then use plain pointers.
//
// They handle only the types and encodings of the frequent messages, and pass a part of another type to the library.
// They report no errors: after one, the library takes the whole value from its start. Their result equals the
// library's, which FuzzLayoutAgreesWithLibrary checks. journal/small-request-costs.md has the gain.

import (
	"bytes"
	"cmp"
	"encoding"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/fxamacker/cbor/v2"
)

// maxLayoutDepth ends a recursive type. It is half of maxNestedLevels, and leaves the rest to partDecoder.
const maxLayoutDepth = maxNestedLevels / 2

type layoutKind uint8

const (
	// kindUnsupported is left to the library.
	kindUnsupported layoutKind = iota
	kindBool
	kindUnsigned
	kindSigned
	// kindFloat is a float64.
	kindFloat
	kindString
	kindByteSlice
	kindByteArray
	kindSlice
	kindPointer
	// kindMapStruct is a map of fields, and kindArrayStruct has the option toarray.
	kindMapStruct
	kindArrayStruct
	// kindBinary implements binaryValue, and is a byte string.
	kindBinary
)

type binaryValue interface {
	encoding.BinaryAppender
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

type zeroReporter interface{ IsZero() bool }

// layout describes the memory and the encoding of one type.
type layout struct {
	kind   layoutKind
	size   uintptr
	goType reflect.Type
	// element is that of a slice or a pointer.
	element *layout
	// fields is in the order of the encoding.
	fields []fieldLayout
}

// omission says when a field is left out of its map.
type omission uint8

const (
	omitNever omission = iota
	// omitZeroWord tests the word at testedOffset: a pointer, a length or an integer.
	omitZeroWord
	// omitZeroBytes tests all bytes of the field.
	omitZeroBytes
	omitZeroFloat
	omitEmptyMap
	omitZeroValue
	omitReportedZero
	// omitUnsupported leaves the decision to the library.
	omitUnsupported
)

type fieldLayout struct {
	omission             omission
	offset, testedOffset uintptr
	// key is encoded.
	key   string
	value *layout
}

// sliceHeader is the memory of any slice.
type sliceHeader struct {
	data             unsafe.Pointer
	length, capacity int
}

// layouts maps a reflect.Type to its *layout.
var layouts sync.Map

func getLayout(goType reflect.Type) *layout {
	found, isKnown := layouts.Load(goType)
	if !isKnown {
		found, _ = layouts.LoadOrStore(goType, buildLayout(goType, 0))
	}
	return found.(*layout)
}

func hasMethods[Interface any](goType reflect.Type) bool {
	return reflect.PointerTo(goType).Implements(reflect.TypeFor[Interface]())
}

// isSpecial reports whether the library has rules of its own for goType.
func isSpecial(goType reflect.Type) bool {
	return goType == reflect.TypeFor[time.Time]() || goType.PkgPath() == "math/big" ||
		goType.PkgPath() == reflect.TypeFor[cbor.Tag]().PkgPath() ||
		hasMethods[cbor.Marshaler](goType) || hasMethods[cbor.Unmarshaler](goType)
}

func hasBinaryMethod(goType reflect.Type) bool {
	return hasMethods[encoding.BinaryMarshaler](goType) || hasMethods[encoding.BinaryUnmarshaler](goType)
}

func buildLayout(goType reflect.Type, depth int) *layout {
	built := &layout{goType: goType, size: goType.Size()}
	if depth == maxLayoutDepth || isSpecial(goType) {
		return built
	}
	if hasBinaryMethod(goType) {
		if hasMethods[binaryValue](goType) {
			built.kind = kindBinary
		}
		return built
	}
	switch goType.Kind() {
	case reflect.Bool:
		built.kind = kindBool
	case reflect.Uint, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		built.kind = kindUnsigned
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		built.kind = kindSigned
	case reflect.Float64:
		built.kind = kindFloat
	case reflect.String:
		built.kind = kindString
	case reflect.Array:
		if goType.Elem().Kind() == reflect.Uint8 {
			built.kind = kindByteArray
		}
	case reflect.Slice:
		if built.kind = kindByteSlice; goType.Elem().Kind() != reflect.Uint8 {
			built.kind, built.element = kindSlice, buildLayout(goType.Elem(), depth+1)
		}
	case reflect.Pointer:
		built.kind, built.element = kindPointer, buildLayout(goType.Elem(), depth+1)
	case reflect.Struct:
		built.kind, built.fields = buildStructLayout(goType, depth)
	}
	return built
}

func buildStructLayout(goType reflect.Type, depth int) (kind layoutKind, fields []fieldLayout) {
	kind = kindMapStruct
	names := map[string]bool{}
	for field := range goType.Fields() {
		tag := cmp.Or(field.Tag.Get("cbor"), field.Tag.Get("json"))
		options := strings.Split(tag, ",")
		name, options := cmp.Or(options[0], field.Name), options[1:]
		switch {
		case field.Name == "_" && field.Tag.Get("cbor") == ",toarray":
			kind = kindArrayStruct
			continue
		case field.Name == "_" || field.Anonymous || names[name]:
			return kindUnsupported, nil
		case !field.IsExported() || tag == "-":
			continue
		}
		names[name] = true
		key := append(appendHead(nil, typeText, uint64(len(name))), name...)
		if slices.Contains(options, "keyasint") {
			number, err := strconv.ParseUint(name, 10, 31)
			if err != nil {
				return kindUnsupported, nil
			}
			key = appendHead(nil, typeUnsigned, number)
		}
		built := fieldLayout{offset: field.Offset, key: string(key), value: buildLayout(field.Type, depth+1)}
		built.chooseOmission(slices.Contains(options, "omitempty"), slices.Contains(options, "omitzero"))
		fields = append(fields, built)
	}
	if kind == kindMapStruct {
		slices.SortFunc(fields, func(left, right fieldLayout) int { return cmp.Compare(left.key, right.key) })
	}
	return kind, fields
}

func (f *fieldLayout) chooseOmission(omitsEmpty, omitsZero bool) {
	const wordSize = unsafe.Sizeof(uintptr(0))
	value, goType := f.value, f.value.goType
	isScalar := value.kind == kindBool || value.kind == kindUnsigned || value.kind == kindSigned
	f.omission, f.testedOffset = omitUnsupported, f.offset
	switch {
	case !omitsEmpty && !omitsZero:
		f.omission = omitNever
	case omitsEmpty && omitsZero, isSpecial(goType), hasBinaryMethod(goType):
	case value.kind == kindArrayStruct:
		// The library omits it only if it has no fields, even with omitzero.
		if len(value.fields) > 0 {
			f.omission = omitNever
		}
	case omitsZero && goType.Kind() == reflect.Pointer && goType.Implements(reflect.TypeFor[zeroReporter]()):
	case omitsZero && hasMethods[zeroReporter](goType):
		if value.kind != kindUnsupported {
			f.omission = omitReportedZero
		}
	case value.kind == kindPointer, isScalar && value.size == wordSize:
		f.omission = omitZeroWord
	case isScalar, omitsZero && value.kind == kindByteArray:
		f.omission = omitZeroBytes
	case value.kind == kindString, omitsEmpty && goType.Kind() == reflect.Slice:
		f.omission, f.testedOffset = omitZeroWord, f.offset+unsafe.Offsetof(sliceHeader{}.length)
	case omitsEmpty && goType.Kind() == reflect.Map:
		f.omission = omitEmptyMap
	case omitsEmpty && value.kind == kindFloat:
		f.omission = omitZeroFloat
	case omitsEmpty && value.kind == kindByteArray && value.size > 0:
		f.omission = omitNever
	case omitsZero && value.kind != kindUnsupported:
		f.omission = omitZeroValue
	}
}

// isOmitted takes the address of the field's struct. The omission must not be omitUnsupported.
func (f *fieldLayout) isOmitted(parent unsafe.Pointer) bool {
	switch address := unsafe.Add(parent, f.testedOffset); f.omission {
	case omitZeroWord:
		return *(*uintptr)(address) == 0
	case omitZeroBytes:
		return len(bytes.TrimLeft(unsafe.Slice((*byte)(address), f.value.size), "\x00")) == 0
	case omitZeroFloat:
		return *(*float64)(address) == 0
	case omitEmptyMap:
		return f.value.getValue(address).Len() == 0
	case omitZeroValue:
		return f.value.getValue(address).IsZero()
	case omitReportedZero:
		return f.value.getInterface(address).(zeroReporter).IsZero()
	}
	return false
}

func (l *layout) getValue(address unsafe.Pointer) reflect.Value {
	return reflect.NewAt(l.goType, address).Elem()
}

// getInterface returns address as a pointer to the layout's type.
func (l *layout) getInterface(address unsafe.Pointer) any {
	return reflect.NewAt(l.goType, address).Interface()
}
