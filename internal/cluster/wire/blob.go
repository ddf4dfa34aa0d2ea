package wire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

// BulkPayloadSize is the payload size from which a foreground blob call belongs in rpc.LaneBulk.
const BulkPayloadSize = 64 << 10

// PutBlobTimeout is the time from a blob's first MethodPutBlob call to the deadline of all its calls. A data
// node can thus tell from a deadline how long the client has waited already.
const PutBlobTimeout = 10 * time.Second

var (
	// MethodPutBlob stores the request's payload, and answers once it is durable. It fails with
	// CodeWrongCluster for another disk ID, CodeStalePlacement for a generation below the floor,
	// CodeBlobCorrupt for a wrong CRC, CodeDiskFull, CodeOverloaded or CodeUnavailable.
	MethodPutBlob = rpc.Method[PutBlobRequest, PutBlobResponse]{Name: "blob.put"}
	// MethodGetBlob returns verified bytes of a blob as the response's payload. It fails with
	// CodeBlobMissing, CodeBlobCorrupt, CodeWrongCluster, CodeOverloaded or CodeUnavailable.
	MethodGetBlob = rpc.Method[GetBlobRequest, rpc.Empty]{Name: "blob.get"}
	// MethodGetSealedBlob is MethodGetBlob for a sealed blob, whose tags the caller verifies. The
	// payload may be unverified and travel outside TLS. After a bad tag, the caller uses MethodGetBlob.
	MethodGetSealedBlob = rpc.Method[GetBlobRequest, rpc.Empty]{Name: "blob.get-sealed", Lane: rpc.LaneBulk}
)

// blobHeaderSize covers the disk ID, blob ID and CRC that begin both requests.
const blobHeaderSize = 8 + 16 + 4

// PutBlobRequest describes the payload of a MethodPutBlob call.
type PutBlobRequest struct {
	// DiskID is the disk that the placement map expects at the address.
	DiskID model.DiskID
	ID     model.BlobID
	CRC    uint32
	// Bucket and Key name the object, and are stored with the blob (I10).
	Bucket string
	Key    string
	// Descriptor is stored with the blob, and has at most model.MaxDescriptorSize bytes. It must be
	// empty while the cluster has format 1, whose data nodes refuse a request with one.
	Descriptor []byte
	// IsPreferredReader means that readers will ask this node first, so the blob belongs in its flash cache.
	IsPreferredReader bool
	// MayUseUploadLog lets the node acknowledge the blob from its SSD, which no other replica shares. It needs
	// model.Format5.
	MayUseUploadLog bool
	// CommitDelay, unless zero, is the time after which no further write of this one's slot will come. It is rounded
	// down to milliseconds, and must be below 256 ms. It needs model.Format5.
	CommitDelay time.Duration
}

// putVersion2Marker replaces the bucket's length in a request with a descriptor. It exceeds the
// size of any request, so a data node that does not know it refuses the request.
const putVersion2Marker = 0xff02

// These precede the other variable parts, in this order, if CommitDelay, MayUseUploadLog and IsPreferredReader are
// set. One byte follows the first.
const (
	commitDelayMarker     = "\xff\x05"
	uploadLogMarker       = "\xff\x04"
	preferredReaderMarker = "\xff\x03"
)

// AppendBinary implements encoding.BinaryAppender.
func (r *PutBlobRequest) AppendBinary(data []byte) ([]byte, error) {
	data = appendBlobHeader(data, r.DiskID, r.ID, r.CRC)
	if r.CommitDelay >= time.Millisecond {
		data = append(append(data, commitDelayMarker...), byte(r.CommitDelay.Milliseconds()))
	}
	if r.MayUseUploadLog {
		data = append(data, uploadLogMarker...)
	}
	if r.IsPreferredReader {
		data = append(data, preferredReaderMarker...)
	}
	if len(r.Descriptor) > 0 {
		data = binary.BigEndian.AppendUint16(data, putVersion2Marker)
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(r.Descriptor))), r.Descriptor...)
	}
	data = binary.BigEndian.AppendUint16(data, uint16(len(r.Bucket)))
	return append(append(data, r.Bucket...), r.Key...), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (r *PutBlobRequest) UnmarshalBinary(data []byte) error {
	if len(data) < blobHeaderSize+2 {
		return describeSizeError(r, data)
	}
	r.DiskID, r.ID, r.CRC = parseBlobHeader(data)
	rest := data[blobHeaderSize:]
	if delay, isFound := bytes.CutPrefix(rest, []byte(commitDelayMarker)); isFound && len(delay) > 0 && delay[0] > 0 {
		r.CommitDelay, rest = time.Duration(delay[0])*time.Millisecond, delay[1:]
	}
	rest, r.MayUseUploadLog = bytes.CutPrefix(rest, []byte(uploadLogMarker))
	rest, r.IsPreferredReader = bytes.CutPrefix(rest, []byte(preferredReaderMarker))
	if len(rest) < 2 {
		return describeSizeError(r, data)
	}
	if len(rest) >= 6 && binary.BigEndian.Uint16(rest) == putVersion2Marker {
		descriptorSize := int(binary.BigEndian.Uint32(rest[2:]))
		rest = rest[6:]
		if descriptorSize == 0 || descriptorSize+2 > len(rest) {
			return describeSizeError(r, data)
		}
		r.Descriptor, rest = bytes.Clone(rest[:descriptorSize]), rest[descriptorSize:]
	}
	bucketSize, names := int(binary.BigEndian.Uint16(rest)), string(rest[2:])
	if bucketSize > len(names) {
		return describeSizeError(r, data)
	}
	r.Bucket, r.Key = names[:bucketSize], names[bucketSize:]
	return nil
}

// PutBlobResponse acknowledges a durable blob.
type PutBlobResponse struct {
	Ack model.Ack
	// NeedsWriteSlots asks for writes with a PutBlobRequest.CommitDelay. It needs model.Format5.
	NeedsWriteSlots bool
	// HasFullLog means that the next writes may wait for space in the upload log. It answers only a request with
	// MayUseUploadLog, and needs model.Format6.
	HasFullLog bool
}

// These are the bits of a byte that follows the acknowledgement unless it is zero.
const (
	writeSlotsFlag = 1 << iota
	fullLogFlag
)

// AppendBinary implements encoding.BinaryAppender.
func (r *PutBlobResponse) AppendBinary(data []byte) ([]byte, error) {
	data = binary.BigEndian.AppendUint32(data, uint32(r.Ack.Node))
	data = binary.BigEndian.AppendUint32(data, uint32(r.Ack.Incarnation))
	var flags byte
	if r.NeedsWriteSlots {
		flags |= writeSlotsFlag
	}
	if r.HasFullLog {
		flags |= fullLogFlag
	}
	if flags != 0 {
		data = append(data, flags)
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (r *PutBlobResponse) UnmarshalBinary(data []byte) error {
	var flags byte
	if len(data) == 9 && data[8] <= writeSlotsFlag|fullLogFlag {
		flags = data[8]
	}
	if len(data) != 8 && flags == 0 {
		return describeSizeError(r, data)
	}
	r.NeedsWriteSlots, r.HasFullLog = flags&writeSlotsFlag != 0, flags&fullLogFlag != 0
	r.Ack.Node = model.NodeID(binary.BigEndian.Uint32(data))
	r.Ack.Incarnation = model.Incarnation(binary.BigEndian.Uint32(data[4:]))
	return nil
}

// GetBlobRequest selects a range of a blob.
type GetBlobRequest struct {
	// DiskID is the disk that the placement map expects at the address.
	DiskID model.DiskID
	ID     model.BlobID
	// CRC is the checksum of the whole blob in the index. A copy with another one is corrupt.
	CRC    uint32
	Offset uint32
	Length uint32
	// MaxQueueTime, unless it is zero, makes the node answer CodeOverloaded at once if the read needs the disk
	// and would wait longer for it.
	MaxQueueTime time.Duration
	// IsRedirected means that another node was asked first and will be again, so this one need not cache the
	// blob.
	IsRedirected bool
}

// redirectedFlag is the bit of the encoded MaxQueueTime that holds IsRedirected.
const redirectedFlag = 1 << 63

// AppendBinary implements encoding.BinaryAppender.
func (r *GetBlobRequest) AppendBinary(data []byte) ([]byte, error) {
	data = appendBlobHeader(data, r.DiskID, r.ID, r.CRC)
	data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, r.Offset), r.Length)
	if r.IsRedirected {
		data = binary.BigEndian.AppendUint64(data, uint64(r.MaxQueueTime)|redirectedFlag)
	} else if r.MaxQueueTime != 0 {
		data = binary.BigEndian.AppendUint64(data, uint64(r.MaxQueueTime))
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (r *GetBlobRequest) UnmarshalBinary(data []byte) error {
	const rangeEnd = blobHeaderSize + 8
	var options uint64
	if len(data) == rangeEnd+8 {
		options = binary.BigEndian.Uint64(data[rangeEnd:])
	}
	r.MaxQueueTime, r.IsRedirected = time.Duration(options&^redirectedFlag), options&redirectedFlag != 0
	if len(data) != rangeEnd && options == 0 {
		return describeSizeError(r, data)
	}
	r.DiskID, r.ID, r.CRC = parseBlobHeader(data)
	r.Offset = binary.BigEndian.Uint32(data[blobHeaderSize:])
	r.Length = binary.BigEndian.Uint32(data[blobHeaderSize+4:])
	return nil
}

func appendBlobHeader(data []byte, disk model.DiskID, id model.BlobID, crc uint32) []byte {
	data = binary.BigEndian.AppendUint64(data, uint64(disk))
	return binary.BigEndian.AppendUint32(append(data, id[:]...), crc)
}

func parseBlobHeader(data []byte) (disk model.DiskID, id model.BlobID, crc uint32) {
	return model.DiskID(binary.BigEndian.Uint64(data)), model.BlobID(data[8:24]), binary.BigEndian.Uint32(data[24:])
}

func describeSizeError(message any, data []byte) error {
	return fmt.Errorf("%d bytes are not a valid %T", len(data), message)
}
