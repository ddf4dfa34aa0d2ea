package textpack

import (
	"bytes"
	"errors"
	"math/bits"
	"slices"
)

// escape begins a token. No UTF-8 text contains it.
const escape = 0xff

// The byte after escape.
const (
	tokenEscape = iota
	// tokenReference is followed by a size of one byte and an offset of two, little-endian.
	tokenReference
	// tokenDigits plus the index of an alphabet is followed by the number of digits, and those.
	tokenDigits
	// tokenUUID plus the index of an alphabet is the same, but the digits end with the groups of uuidTail.
	tokenUUID  = tokenDigits + len(alphabets)
	tokenLimit = tokenUUID + len(alphabets)
)

var alphabets = [...]string{"0123456789abcdef", "0123456789ABCDEF", "0123456789-_:.TZ"}

const (
	// uuidTail is a UUID without its first group, which prefix compression may have shortened.
	uuidTail           = "-xxxx-xxxx-xxxx-xxxxxxxxxxxx"
	uuidTailDigitCount = 24
	// minRunSize bytes of text save more than their token costs.
	minRunSize = 12
	// maxRunSize fits a token's size byte.
	maxRunSize         = 255
	maxReferenceOffset = 1<<16 - 1
)

// digitValues inverts alphabets. alphabetMasks has a bit for each alphabet that contains a byte, and runMasks
// adds the dash of a UUID.
var digitValues, alphabetMasks, runMasks = buildTables()

func buildTables() (values [len(alphabets)][256]byte, masks, runMasks [256]uint8) {
	for index, alphabet := range alphabets {
		for value, digit := range []byte(alphabet) {
			values[index][digit] = byte(value)
			masks[digit] |= 1 << index
		}
	}
	runMasks = masks
	runMasks['-'] = 1<<len(alphabets) - 1
	return values, masks, runMasks
}

// AppendPacked appends the packed form of text to packed. It replaces the parts of text that equal a whole
// component of the slash-separated path reference, which may be nil.
func AppendPacked(packed, text, reference []byte) []byte {
	for offset := 0; offset < min(len(reference), maxReferenceOffset); {
		component, _, _ := bytes.Cut(reference[offset:], []byte("/"))
		if size := len(component); size >= minRunSize && size <= maxRunSize {
			if before, after, isFound := bytes.Cut(text, component); isFound {
				packed = AppendPacked(packed, before, reference)
				packed, text = append(packed, escape, tokenReference, byte(size), byte(offset), byte(offset>>8)), after
			}
		}
		offset += len(component) + 1
	}
	return appendRuns(packed, text)
}

func appendRuns(packed, text []byte) []byte {
	literalStart := 0
	for start := 0; start+minRunSize <= len(text); {
		// Testing backwards skips most bytes of other text.
		mask, next := ^uint8(0), start+minRunSize
		for next > start && mask&runMasks[text[next-1]] != 0 {
			next--
			mask &= runMasks[text[next]]
		}
		if next > start {
			start = next
			continue
		}
		token, size := selectToken(text[start:min(len(text), start+maxRunSize)], mask)
		if size < minRunSize {
			start++
			continue
		}
		packed = appendDigitToken(appendLiteral(packed, text[literalStart:start]), token, text[start:start+size])
		start += size
		literalStart = start
	}
	return appendLiteral(packed, text[literalStart:])
}

// selectToken returns the token that covers the longest prefix of text, among those of the alphabets in mask.
func selectToken(text []byte, mask uint8) (token, size int) {
	for ; mask != 0; mask &= mask - 1 {
		alphabet := bits.TrailingZeros8(mask)
		digitCount := 0
		for digitCount < len(text) && alphabetMasks[text[digitCount]]&(1<<alphabet) != 0 {
			digitCount++
		}
		if hasUUIDTail(text[digitCount:], alphabet) {
			return tokenUUID + alphabet, digitCount + len(uuidTail)
		}
		if digitCount > size {
			token, size = tokenDigits+alphabet, digitCount
		}
	}
	return token, size
}

func hasUUIDTail(text []byte, alphabet int) bool {
	if len(text) < len(uuidTail) || text[0] != '-' || text[5] != '-' || text[10] != '-' || text[15] != '-' {
		return false
	}
	digitCount := 0
	for _, character := range text[:len(uuidTail)] {
		digitCount += int(alphabetMasks[character] >> alphabet & 1)
	}
	return digitCount == uuidTailDigitCount
}

func appendLiteral(packed, text []byte) []byte {
	for {
		position := bytes.IndexByte(text, escape)
		if position < 0 {
			return append(packed, text...)
		}
		packed, text = append(append(packed, text[:position+1]...), tokenEscape), text[position+1:]
	}
}

func appendDigitToken(packed []byte, token int, text []byte) []byte {
	values := &digitValues[(token-tokenDigits)%len(alphabets)]
	if token < tokenUUID {
		return appendDigits(append(packed, escape, byte(token), byte(len(text))), text, values)
	}
	head, tail := text[:len(text)-len(uuidTail)], text[len(text)-len(uuidTail):]
	packed = appendDigits(append(packed, escape, byte(token), byte(len(head))), head, values)
	var digits [uuidTailDigitCount]byte
	copy(digits[:], tail[1:5])
	copy(digits[4:], tail[6:10])
	copy(digits[8:], tail[11:15])
	copy(digits[12:], tail[16:])
	return appendDigits(packed, digits[:], values)
}

func appendDigits(packed, digits []byte, values *[256]byte) []byte {
	for ; len(digits) >= 2; digits = digits[2:] {
		packed = append(packed, values[digits[0]]<<4|values[digits[1]])
	}
	if len(digits) > 0 {
		packed = append(packed, values[digits[0]]<<4)
	}
	return packed
}

// ErrMalformed means that the input is not a result of AppendPacked with the same reference.
var ErrMalformed = errors.New("packed text has a truncated or unknown token")

// AppendText appends the text from which AppendPacked produced packed.
func AppendText(text, packed, reference []byte) ([]byte, error) {
	for {
		position := bytes.IndexByte(packed, escape)
		if position < 0 {
			return append(text, packed...), nil
		}
		var tokenSize int
		text, tokenSize = appendTokenText(append(text, packed[:position]...), packed[position:], reference)
		if tokenSize == 0 {
			return text, ErrMalformed
		}
		packed = packed[position+tokenSize:]
	}
}

// appendTokenText decodes the token with which packed begins. tokenSize is zero if that is malformed.
func appendTokenText(text, packed, reference []byte) (_ []byte, tokenSize int) {
	const headerSize, referenceTokenSize = 3, 5
	if len(packed) > 1 && packed[1] == tokenEscape {
		return append(text, escape), 2
	} else if len(packed) < headerSize || int(packed[1]) >= tokenLimit {
		return text, 0
	}
	token, size := int(packed[1]), int(packed[2])
	if token == tokenReference {
		if len(packed) < referenceTokenSize {
			return text, 0
		}
		offset := int(packed[3]) | int(packed[4])<<8
		if offset+size > len(reference) {
			return text, 0
		}
		return append(text, reference[offset:offset+size]...), referenceTokenSize
	}
	headEnd := headerSize + (size+1)/2
	if tokenSize = headEnd; token >= tokenUUID {
		tokenSize += uuidTailDigitCount / 2
	}
	if len(packed) < tokenSize {
		return text, 0
	}
	pairs := &digitPairs[(token-tokenDigits)%len(alphabets)]
	start := len(text)
	text = slices.Grow(text, size)[:start+size]
	expandDigits(text[start:], packed[headerSize:], pairs)
	if token >= tokenUUID {
		text = append(text, uuidTail...)
		tail := text[len(text)-len(uuidTail):]
		expandDigits(tail[1:5], packed[headEnd:], pairs)
		expandDigits(tail[6:10], packed[headEnd+2:], pairs)
		expandDigits(tail[11:15], packed[headEnd+4:], pairs)
		expandDigits(tail[16:], packed[headEnd+6:], pairs)
	}
	return text, tokenSize
}

// digitPairs has the two digits of each packed byte, in each alphabet.
var digitPairs = func() (pairs [len(alphabets)][256][2]byte) {
	for index, alphabet := range alphabets {
		for value := range pairs[index] {
			pairs[index][value] = [2]byte{alphabet[value>>4], alphabet[value&15]}
		}
	}
	return pairs
}()

func expandDigits(digits, packed []byte, pairs *[256][2]byte) {
	pairCount := len(digits) / 2
	for i, value := range packed[:pairCount] {
		*(*[2]byte)(digits[2*i:]) = pairs[value]
	}
	if len(digits)%2 == 1 {
		digits[2*pairCount] = pairs[packed[pairCount]][0]
	}
}
