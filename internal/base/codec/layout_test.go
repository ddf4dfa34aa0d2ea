package codec

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"
)

type binaryText struct{ Text string }

func (b *binaryText) MarshalBinary() ([]byte, error) { return b.AppendBinary(nil) }

func (b *binaryText) AppendBinary(data []byte) ([]byte, error) {
	return append(data, "b"+b.Text...), nil
}

func (b *binaryText) UnmarshalBinary(data []byte) error {
	text, hasPrefix := bytes.CutPrefix(data, []byte("b"))
	if !hasPrefix {
		return errors.New("the prefix is missing")
	}
	b.Text = string(text)
	return nil
}

type reportedZero struct{ Key, Other int8 }

func (r reportedZero) IsZero() bool { return r.Key == 0 }

type arrayStruct struct {
	_      struct{} `cbor:",toarray"`
	Number uint16
	Texts  []string
}

type namedFields struct {
	LongerName int16
	Name       string `json:"z,omitempty"`
	Skipped    int    `cbor:"-"`
}

// supportedFields has more than 23 fields, so that its head can take two bytes.
type supportedFields struct {
	Late        uint64        `cbor:"1000,keyasint,omitempty"`
	Flag        bool          `cbor:"1,keyasint"`
	Uint8       uint8         `cbor:"2,keyasint"`
	Uint32      uint32        `cbor:"3,keyasint"`
	Int8        int8          `cbor:"4,keyasint"`
	Int32       int32         `cbor:"5,keyasint"`
	Int         int           `cbor:"6,keyasint"`
	Text        string        `cbor:"7,keyasint"`
	Bytes       []byte        `cbor:"8,keyasint"`
	ID          [5]byte       `cbor:"9,keyasint,omitempty"`
	Array       arrayStruct   `cbor:"10,keyasint,omitzero"`
	Arrays      []arrayStruct `cbor:"11,keyasint"`
	Named       *namedFields  `cbor:"12,keyasint"`
	Binary      binaryText    `cbor:"13,keyasint"`
	Float       float64       `cbor:"14,keyasint"`
	Pointers    []*int16      `cbor:"15,keyasint"`
	EmptyFlag   bool          `cbor:"16,keyasint,omitempty"`
	EmptyInt    int32         `cbor:"17,keyasint,omitempty"`
	EmptyText   string        `cbor:"18,keyasint,omitempty"`
	EmptyBytes  []byte        `cbor:"19,keyasint,omitempty"`
	EmptySlice  []uint64      `cbor:"23,keyasint,omitempty"`
	EmptyBinary *binaryText   `cbor:"24,keyasint,omitempty"`
	EmptyFloat  float64       `cbor:"25,keyasint,omitempty"`
	ZeroID      [2]byte       `cbor:"255,keyasint,omitzero"`
	ZeroSlice   []int         `cbor:"256,keyasint,omitzero"`
	ZeroStruct  namedFields   `cbor:"257,keyasint,omitzero"`
	ZeroText    string        `cbor:"512,keyasint,omitzero"`
	Reported    reportedZero  `cbor:"513,keyasint,omitzero"`
}

// mixedFields has parts that need the library.
type mixedFields struct {
	Supported supportedFields `cbor:"1,keyasint"`
	Map       map[int]string  `cbor:"2,keyasint,omitempty"`
	Time      *time.Time      `cbor:"3,keyasint,omitempty"`
	Next      *mixedFields    `cbor:"4,keyasint,omitempty"`
}

// fillRandomly leaves a part of the value zero, and prefers numbers at the limits of an encoded size.
func fillRandomly(value reflect.Value, random *rand.Rand, zeroShare float64) {
	if !value.CanSet() || random.Float64() < zeroShare {
		return
	}
	number := uint64(1)<<random.IntN(65) - random.Uint64N(3)
	switch kind := value.Kind(); {
	case kind == reflect.Bool:
		value.SetBool(true)
	case value.CanUint():
		value.SetUint(number)
	case value.CanInt():
		value.SetInt(int64(number) * int64(1-2*random.IntN(2)))
	case value.CanFloat():
		value.SetFloat([]float64{math.Copysign(0, -1), 0.5, random.NormFloat64()}[random.IntN(3)])
	case kind == reflect.String:
		value.SetString(string(bytes.Repeat([]byte{byte(number)}, random.IntN(30))))
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillRandomly(value.Elem(), random, (1+zeroShare)/2)
	case kind == reflect.Map:
		value.Set(reflect.ValueOf([]map[int]string{{}, {1: "a", -1: "b"}}[random.IntN(2)]))
	case kind == reflect.Struct:
		for _, field := range value.Fields() {
			fillRandomly(field, random, zeroShare)
		}
	default:
		if length := random.IntN(4); kind == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), length, length))
		}
		for index := range value.Len() {
			fillRandomly(value.Index(index), random, zeroShare)
		}
	}
}

func generateValue[Value any](seed uint64) *Value {
	value, random := new(Value), rand.New(rand.NewPCG(seed, 0))
	fillRandomly(reflect.ValueOf(value).Elem(), random, random.Float64()/2)
	return value
}

func TestLayoutHandlesSupportedTypesWithoutLibrary(t *testing.T) {
	for seed := range uint64(1000) {
		value := generateValue[supportedFields](seed)
		expected := marshalWithLibrary(value)
		for _, source := range []any{value, *value, &value} {
			if encoded, isEncoded := appendWithLayout(nil, source); !isEncoded || !bytes.Equal(encoded, expected) {
				t.Fatalf("seed %d, %T: encoded (%t) as %x, expected %x", seed, source, isEncoded, encoded, expected)
			}
		}
		if !decodeWithLayout(expected, new(supportedFields)) {
			t.Fatalf("seed %d: %x was left to the library", seed, expected)
		}
	}
}

func TestAppendEncodingAppendsTheResultOfMarshal(t *testing.T) {
	long := &binaryText{Text: string(make([]byte, 1<<16))}
	for _, value := range []any{nil, []*binaryText{{}, long, nil}, map[int]string{1: "a"}} {
		expected := append([]byte("prefix"), marshalWithLibrary(value)...)
		if actual := AppendEncoding([]byte("prefix"), value); !bytes.Equal(actual, expected) {
			t.Errorf("the encoding of %T is %x, expected %x", value, actual, expected)
		}
	}
}

func TestMarshalLeavesOtherValuesToLibrary(t *testing.T) {
	type embedding struct{ namedFields }
	type emptyStruct struct {
		Inner struct {
			Number int `cbor:"1,keyasint,omitempty"`
		} `cbor:"1,keyasint,omitempty"`
	}
	for _, value := range []any{
		nil, (*namedFields)(nil), math.Inf(1), math.NaN(), float32(1), [2]int{1, 2}, []any{1}, time.Unix(1, 0),
		embedding{}, emptyStruct{},
	} {
		if encoded, expected := Marshal(value), marshalWithLibrary(value); !bytes.Equal(encoded, expected) {
			t.Errorf("%#v is encoded as %x, expected %x", value, encoded, expected)
		}
	}
}

// compareWithLibrary decodes data over the value of seed, or over a zero value if seed is even.
func compareWithLibrary(t *testing.T, data []byte, seed uint64) {
	actual, expected := new(mixedFields), new(mixedFields)
	if seed%2 == 1 {
		actual, expected = generateValue[mixedFields](seed), generateValue[mixedFields](seed)
	}
	input := bytes.Clone(data)
	err, expectedErr := Unmarshal(input, actual), decoder.Unmarshal(data, expected)
	clear(input)
	if (err == nil) != (expectedErr == nil) {
		t.Fatalf("decoding %x gives the error %v, expected %v", data, err, expectedErr)
	}
	if err != nil {
		return
	}
	if encoded, reference := Marshal(actual), marshalWithLibrary(expected); !bytes.Equal(encoded, reference) {
		t.Fatalf("%x is encoded again as %x, expected %x", data, encoded, reference)
	}
	// A value with a NaN does not equal its copy.
	if !reflect.DeepEqual(actual, expected) && reflect.DeepEqual(*expected, *expected) && expected.Next == nil {
		t.Fatalf("%x is decoded as %+v, expected %+v", data, actual, expected)
	}
}

func TestLayoutAgreesWithLibraryOnChangedBytes(t *testing.T) {
	for seed := range uint64(2000) {
		data := marshalWithLibrary(generateValue[mixedFields](seed + 1<<32))
		compareWithLibrary(t, data, seed)
		compareWithLibrary(t, data[:seed%uint64(len(data))], seed)
		data[seed%uint64(len(data))] ^= 1 << (seed % 7)
		compareWithLibrary(t, data, seed)
	}
}

func FuzzLayoutAgreesWithLibrary(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(marshalWithLibrary(generateValue[mixedFields](seed)), seed/2)
	}
	f.Fuzz(compareWithLibrary)
}
