package model

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
)

// The first byte of an encoded manifest is its format. The package comment gives the layouts.
const (
	unsealedManifestFormat = 1
	// sealedManifestFormat has a Seal after each blob.
	sealedManifestFormat = 2
)

// The flags of an encoded manifest. Those of an ordinary photo fit into one byte.
const (
	flagNullVersion = 1 << iota
	// flagSingleBlob means that the object has exactly one blob, whose content has the object's size.
	flagSingleBlob
	flagChecksum
	flagHeaders
	flagPublic
	flagDeleteMarker
	flagTags
	flagBlobList
	flagParts
	flagCompositeChecksum
	flagOrigin
	flagPromoted
	flagSharedDate
	flagHistory
	flagFirstVersion
	flagHiddenDate
	flagTimeOffset
	flagStorageClass
	flagLock
	flagLimit
)

// commonStrings are the header names and values that are stored as one byte, their index.
// The order is part of the format.
var commonStrings = [...]string{
	"content-type", "cache-control", "content-disposition", "content-encoding", "content-language", "expires",
	"image/jpeg", "image/png", "image/webp", "image/avif", "image/heic", "image/gif", "video/mp4",
	"binary/octet-stream", "application/octet-stream", "application/json", "text/plain", "inline", "gzip",
}

// commonIndexesBySize has the indexes of the commonStrings of each size.
var commonIndexesBySize = func() (indexes [32][]byte) {
	for index, value := range commonStrings {
		indexes[len(value)] = append(indexes[len(value)], byte(index))
	}
	return indexes
}()

// MarshalBinary encodes the key and the manifest. It is the form of an Object in every message.
func (o *Object) MarshalBinary() ([]byte, error) {
	const typicalManifestSize = 128
	return o.AppendBinary(make([]byte, 0, len(o.Key)+typicalManifestSize))
}

// AppendBinary appends the result of MarshalBinary to data.
func (o *Object) AppendBinary(data []byte) ([]byte, error) {
	return o.AppendManifest(appendBytes(data, o.Key)), nil
}

// UnmarshalBinary decodes the output of MarshalBinary and keeps no reference to data.
func (o *Object) UnmarshalBinary(data []byte) error {
	reader := fieldReader{data: data}
	key := string(reader.readBytes())
	return o.DecodeManifest(key, reader.data)
}

// AppendManifest appends the compact encoding of every field except Key.
func (o *Object) AppendManifest(data []byte) []byte {
	flags := o.computeFlags()
	format := byte(unsealedManifestFormat)
	if len(o.Seals) > 0 {
		format = sealedManifestFormat
	}
	data = binary.AppendUvarint(append(data, format), flags)
	data = binary.AppendUvarint(data, uint64(o.Version))
	data = binary.AppendUvarint(data, uint64(o.ModifiedAt))
	data = binary.AppendUvarint(data, uint64(o.Size))
	data = append(data, o.MD5[:]...)
	if flags&flagParts != 0 {
		data = binary.AppendUvarint(data, uint64(o.PartCount))
	}
	if flags&flagOrigin != 0 {
		data = binary.AppendUvarint(data, uint64(o.Origin.Predecessor))
		data = binary.AppendUvarint(data, uint64(o.Origin.UndoTarget))
	}
	if flags&flagTimeOffset != 0 {
		data = binary.AppendUvarint(data, uint64(o.Origin.TimeOffset))
	}
	if flags&flagStorageClass != 0 {
		data = append(data, byte(o.StorageClass))
	}
	if flags&flagLock != 0 {
		data = o.Lock.appendEncoding(data)
	}
	if flags&flagHistory != 0 {
		data = o.History.appendEncoding(data)
	}
	if flags&flagPromoted != 0 {
		data = binary.AppendUvarint(data, uint64(o.PromotedAt))
	}
	if flags&flagFirstVersion != 0 {
		data = binary.AppendUvarint(data, uint64(o.FirstVersion))
	}
	if flags&flagHiddenDate != 0 {
		data = binary.AppendUvarint(data, uint64(o.HiddenDate))
	}
	if flags&flagChecksum != 0 {
		data = appendBytes(append(data, byte(o.Checksum.Algorithm)), o.Checksum.Value)
	}
	if flags&flagHeaders != 0 {
		data = appendPairs(data, o.Attributes.Headers)
	}
	if flags&flagTags != 0 {
		data = appendPairs(data, o.Attributes.Tags)
	}
	if flags&flagSingleBlob != 0 {
		data = o.appendBlob(data, 0)
	}
	if flags&flagBlobList != 0 {
		data = binary.AppendUvarint(data, uint64(len(o.Blobs)))
		for index, blob := range o.Blobs {
			data = binary.AppendUvarint(o.appendBlob(data, index), uint64(blob.Size))
		}
	}
	if flags&flagParts != 0 {
		data = binary.AppendUvarint(data, uint64(len(o.Parts)))
		for _, part := range o.Parts {
			data = binary.AppendUvarint(data, uint64(part.Number))
			data = appendBytes(binary.AppendUvarint(data, uint64(part.Size)), part.Checksum)
		}
	}
	return data
}

// appendBlob appends the ID, the CRC and the seal, if the object has seals, of the blob at index.
func (o *Object) appendBlob(data []byte, index int) []byte {
	data = binary.LittleEndian.AppendUint32(append(data, o.Blobs[index].ID[:]...), o.Blobs[index].CRC)
	if len(o.Seals) == 0 {
		return data
	}
	return append(binary.LittleEndian.AppendUint32(data, uint32(o.Seals[index].Key)), o.Seals[index].Salt[:]...)
}

// readBlob reads the output of appendBlob. It adds the seal to o.Seals, and returns the blob without its size.
func (o *Object) readBlob(reader *fieldReader, hasSeal bool) BlobRef {
	blob := BlobRef{ID: BlobID(reader.readFixed(16)), CRC: reader.readUint32()}
	if hasSeal {
		o.Seals = append(o.Seals, Seal{Key: DataKeyID(reader.readUint32()), Salt: [16]byte(reader.readFixed(16))})
	}
	return blob
}

// computeSingleBlobSize returns the stored size of a first blob that holds the whole object.
func (o *Object) computeSingleBlobSize() int64 {
	if o.Seals.GetSeal(0).IsZero() {
		return o.Size
	}
	return int64(ComputeSealedSize(int(o.Size)))
}

func (o *Object) computeFlags() (flags uint64) {
	setFlag := func(flag uint64, isSet bool) {
		if isSet {
			flags |= flag
		}
	}
	hasSingleBlob := len(o.Blobs) == 1 && int64(o.Blobs[0].Size) == o.computeSingleBlobSize()
	setFlag(flagNullVersion, o.IsNullVersion)
	setFlag(flagSingleBlob, hasSingleBlob)
	setFlag(flagChecksum, o.Checksum.Algorithm != ChecksumNone || len(o.Checksum.Value) > 0)
	setFlag(flagHeaders, len(o.Attributes.Headers) > 0)
	setFlag(flagPublic, o.Attributes.IsPublic)
	setFlag(flagDeleteMarker, o.IsDeleteMarker)
	setFlag(flagTags, len(o.Attributes.Tags) > 0)
	setFlag(flagBlobList, len(o.Blobs) > 0 && !hasSingleBlob)
	setFlag(flagParts, o.PartCount != 0 || len(o.Parts) > 0)
	setFlag(flagCompositeChecksum, o.Checksum.IsComposite)
	setFlag(flagOrigin, o.Origin.IsKnown)
	setFlag(flagSharedDate, o.SharesDate)
	setFlag(flagPromoted, o.PromotedAt != 0)
	setFlag(flagHistory, o.History != nil)
	setFlag(flagFirstVersion, o.FirstVersion != 0)
	setFlag(flagHiddenDate, o.HiddenDate != 0)
	setFlag(flagTimeOffset, o.Origin.TimeOffset != 0)
	setFlag(flagStorageClass, o.StorageClass != ClassStandard)
	setFlag(flagLock, o.Lock != ObjectLock{})
	return flags
}

// DecodeSummary decodes the leading fields of a manifest, from Version to PartCount, Origin, Lock and History.
// Its cost does not depend on the number of blobs or headers.
func (o *Object) DecodeSummary(key string, data []byte) error {
	reader := fieldReader{data: data}
	o.readSummary(key, &reader)
	return reader.err
}

func (o *Object) readSummary(key string, reader *fieldReader) (format byte, flags uint64) {
	format = reader.readFixed(1)[0]
	if format != unsealedManifestFormat && format != sealedManifestFormat {
		reader.setError(fmt.Errorf("manifest format is %d, expected %d or %d",
			format, unsealedManifestFormat, sealedManifestFormat))
	}
	flags = reader.readBounded(flagLimit - 1)
	*o = Object{
		Key:            key,
		IsNullVersion:  flags&flagNullVersion != 0,
		IsDeleteMarker: flags&flagDeleteMarker != 0,
		Version:        VersionID(reader.readUvarint()),
		ModifiedAt:     int64(reader.readUvarint()),
		Size:           int64(reader.readUvarint()),
		MD5:            [16]byte(reader.readFixed(16)),
	}
	if flags&flagParts != 0 {
		o.PartCount = int(reader.readUvarint())
	}
	if flags&flagOrigin != 0 {
		o.Origin = VersionOrigin{
			IsKnown: true, Predecessor: VersionID(reader.readUvarint()), UndoTarget: int64(reader.readUvarint()),
		}
	}
	if flags&flagTimeOffset != 0 {
		o.Origin.TimeOffset = int64(reader.readUvarint())
	}
	if flags&flagStorageClass != 0 {
		o.StorageClass = StorageClass(reader.readBounded(uint64(storageClassLimit - 1)))
	}
	if flags&flagLock != 0 {
		o.Lock = reader.readObjectLock()
	}
	if flags&flagHistory != 0 {
		o.History = reader.readAttributeHistory()
	}
	return format, flags
}

// DecodeManifest decodes the output of AppendManifest and keeps no reference to data.
func (o *Object) DecodeManifest(key string, data []byte) error {
	return o.decodeFields(key, data, true)
}

// DecodeWithoutHeaders is DecodeManifest without Attributes.Headers, which take most of its time.
func (o *Object) DecodeWithoutHeaders(key string, data []byte) error {
	return o.decodeFields(key, data, false)
}

func (o *Object) decodeFields(key string, data []byte, includesHeaders bool) error {
	const minPartSize, minBlobSize = 3, 21
	reader := fieldReader{data: data}
	format, flags := o.readSummary(key, &reader)
	hasSeals := format == sealedManifestFormat
	o.SharesDate = flags&flagSharedDate != 0
	o.Attributes.IsPublic = flags&flagPublic != 0
	o.Checksum.IsComposite = flags&flagCompositeChecksum != 0
	if flags&flagPromoted != 0 {
		o.PromotedAt = int64(reader.readUvarint())
	}
	if flags&flagFirstVersion != 0 {
		o.FirstVersion = VersionID(reader.readUvarint())
	}
	if flags&flagHiddenDate != 0 {
		o.HiddenDate = int64(reader.readUvarint())
	}
	if flags&flagChecksum != 0 {
		o.Checksum.Algorithm = ChecksumAlgorithm(reader.readFixed(1)[0])
		o.Checksum.Value = slices.Clone(reader.readBytes())
	}
	if flags&flagHeaders != 0 && includesHeaders {
		o.Attributes.Headers = reader.readPairs()
	} else if flags&flagHeaders != 0 {
		reader.skipPairs()
	}
	if flags&flagTags != 0 {
		o.Attributes.Tags = reader.readPairs()
	}
	if flags&flagSingleBlob != 0 {
		o.Blobs = []BlobRef{o.readBlob(&reader, hasSeals)}
		o.Blobs[0].Size = uint32(o.computeSingleBlobSize())
	} else if flags&flagBlobList != 0 {
		o.Blobs = readList(&reader, minBlobSize, func() BlobRef {
			blob := o.readBlob(&reader, hasSeals)
			blob.Size = uint32(reader.readBounded(math.MaxUint32))
			return blob
		})
	}
	if flags&flagParts != 0 {
		o.Parts = readList(&reader, minPartSize, func() PartSummary {
			return PartSummary{
				Number: int(reader.readUvarint()), Size: int64(reader.readUvarint()),
				Checksum: slices.Clone(reader.readBytes()),
			}
		})
	}
	if len(reader.data) > 0 {
		reader.setError(fmt.Errorf("manifest has %d trailing bytes", len(reader.data)))
	}
	return reader.err
}

func appendBytes[Bytes string | []byte](data []byte, value Bytes) []byte {
	return append(binary.AppendUvarint(data, uint64(len(value))), value...)
}

func appendPairs(data []byte, pairs []Pair) []byte {
	data = binary.AppendUvarint(data, uint64(len(pairs)))
	for _, pair := range pairs {
		data = appendHeaderString(appendHeaderString(data, pair.Name), pair.Value)
	}
	return data
}

func appendHeaderString(data []byte, value string) []byte {
	if len(value) < len(commonIndexesBySize) {
		for _, index := range commonIndexesBySize[len(value)] {
			if commonStrings[index] == value {
				return append(data, index)
			}
		}
	}
	return append(binary.AppendUvarint(data, uint64(len(commonStrings)+len(value))), value...)
}

var errTruncatedManifest = errors.New("manifest is truncated")

// fieldReader consumes a manifest. After the first error every read returns a zero value.
type fieldReader struct {
	data []byte
	err  error
}

func (r *fieldReader) setError(err error) {
	if r.err == nil {
		r.data, r.err = nil, err
	}
}

func (r *fieldReader) readUvarint() uint64 {
	value, size := binary.Uvarint(r.data)
	if size <= 0 {
		r.setError(errTruncatedManifest)
		return 0
	}
	r.data = r.data[size:]
	return value
}

func (r *fieldReader) readBounded(limit uint64) uint64 {
	value := r.readUvarint()
	if value > limit {
		r.setError(fmt.Errorf("manifest field is %d, expected at most %d", value, limit))
		return 0
	}
	return value
}

func (r *fieldReader) readFixed(size int) []byte {
	if size > len(r.data) {
		r.setError(errTruncatedManifest)
		return make([]byte, size)
	}
	value := r.data[:size]
	r.data = r.data[size:]
	return value
}

func (r *fieldReader) readUint32() uint32 { return binary.LittleEndian.Uint32(r.readFixed(4)) }

func (r *fieldReader) readBytes() []byte {
	size := r.readBounded(uint64(len(r.data)))
	if size == 0 {
		return nil
	}
	return r.readFixed(int(size))
}

// readPairs allocates one string for all names and values.
func (r *fieldReader) readPairs() []Pair {
	const minPairSize = 2
	after := *r
	after.skipPairs()
	if after.err != nil {
		r.setError(after.err)
		return nil
	}
	text := string(r.data[:len(r.data)-len(after.data)])
	readString := func() string {
		code := int(r.readUvarint())
		if code < len(commonStrings) {
			return commonStrings[code]
		}
		start := len(text) + len(after.data) - len(r.data)
		return text[start : start+len(r.readFixed(code-len(commonStrings)))]
	}
	return readList(r, minPairSize, func() Pair { return Pair{Name: readString(), Value: readString()} })
}

func (r *fieldReader) skipPairs() {
	for range 2 * r.readBounded(uint64(len(r.data))) {
		code := int(r.readBounded(uint64(len(commonStrings) + len(r.data))))
		r.readFixed(max(0, code-len(commonStrings)))
	}
}

// readList reads a count and that many elements. minElementSize bounds the allocation by the input.
func readList[Element any](reader *fieldReader, minElementSize int, readElement func() Element) []Element {
	count := reader.readBounded(uint64(len(reader.data) / minElementSize))
	if count == 0 {
		return nil
	}
	elements := make([]Element, count)
	for i := range elements {
		elements[i] = readElement()
	}
	return elements
}
