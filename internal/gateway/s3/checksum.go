package s3

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"net/http"
	"strconv"
	"strings"

	"photostore/internal/base/crcmath"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/objects"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/xmldoc"
)

const checksumHeaderPrefix = "X-Amz-Checksum-"

type checksumSpecification struct {
	name   string
	header string
	size   int
	// polynomial is the bit-reversed generator of a CRC, or zero for a hash function.
	polynomial uint64
}

func describeChecksum(algorithm model.ChecksumAlgorithm) checksumSpecification {
	return [...]checksumSpecification{
		model.ChecksumCRC32:     {"CRC32", "x-amz-checksum-crc32", 4, crc32.IEEE},
		model.ChecksumCRC32C:    {"CRC32C", "x-amz-checksum-crc32c", 4, crc32.Castagnoli},
		model.ChecksumCRC64NVME: {"CRC64NVME", "x-amz-checksum-crc64nvme", 8, 0x9a6c9329ac4bc9b5},
		model.ChecksumSHA1:      {"SHA1", "x-amz-checksum-sha1", 20, 0},
		model.ChecksumSHA256:    {"SHA256", "x-amz-checksum-sha256", 32, 0},
	}[algorithm]
}

// parseChecksumAlgorithm returns model.ChecksumNone for an empty name.
func parseChecksumAlgorithm(name string) (model.ChecksumAlgorithm, error) {
	for algorithm := model.ChecksumNone; algorithm <= model.ChecksumSHA256; algorithm++ {
		if strings.EqualFold(name, describeChecksum(algorithm).name) {
			return algorithm, nil
		}
	}
	return 0, apierror.Unsupported("the checksum algorithm %.64q", name)
}

// findChecksumHeader returns the algorithm and value of the one x-amz-checksum-* header, if any.
// text is empty if x-amz-checksum-algorithm only requests a checksum.
func findChecksumHeader(header http.Header) (algorithm model.ChecksumAlgorithm, text string, err error) {
	for name := range header {
		suffix, isChecksum := strings.CutPrefix(name, checksumHeaderPrefix)
		if !isChecksum || suffix == "Algorithm" || suffix == "Type" || suffix == "Mode" {
			continue
		}
		if algorithm != model.ChecksumNone {
			return 0, "", model.Errorf(model.CodeInvalidRequest, "the request has more than one checksum header")
		}
		algorithm, err = parseChecksumAlgorithm(suffix)
		if err != nil {
			return 0, "", err
		}
		text = getCondition(header, name)
	}
	requested, err := parseChecksumAlgorithm(header.Get(checksumHeaderPrefix + "Algorithm"))
	if algorithm != model.ChecksumNone && requested != model.ChecksumNone && algorithm != requested {
		err = newAlgorithmConflictError(algorithm, requested)
	}
	return cmp.Or(algorithm, requested), text, err
}

func newAlgorithmConflictError(first, second model.ChecksumAlgorithm) error {
	return model.Errorf(model.CodeInvalidRequest, "the request names the checksum algorithms %s and %s",
		describeChecksum(first).name, describeChecksum(second).name)
}

// checkFullObjectType refuses any other checksum type for an object that has no parts.
func checkFullObjectType(header http.Header) error {
	if text := header.Get(checksumHeaderPrefix + "Type"); text != "" && !strings.EqualFold(text, "FULL_OBJECT") {
		return model.Errorf(model.CodeInvalidRequest,
			"the checksum type of an upload without parts is FULL_OBJECT, not %.64q", text)
	}
	return nil
}

func decodeChecksum(algorithm model.ChecksumAlgorithm, text string) ([]byte, error) {
	specification := describeChecksum(algorithm)
	value, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(value) != specification.size {
		return nil, model.Errorf(apierror.BadDigest,
			"%s must be %d bytes in base64, not %.64q", specification.header, specification.size, text)
	}
	return value, nil
}

func newChecksumMismatchError(algorithm model.ChecksumAlgorithm) error {
	return model.Errorf(apierror.BadDigest, "the checksum of the bytes differs from %s",
		describeChecksum(algorithm).header)
}

func computeChecksum(algorithm model.ChecksumAlgorithm, data []byte) model.Checksum {
	if algorithm == model.ChecksumNone {
		return model.Checksum{}
	}
	hash := objects.NewChecksumHash(algorithm)
	hash.Write(data)
	return model.Checksum{Algorithm: algorithm, Value: hash.Sum(nil)}
}

// formatChecksum appends the number of parts to a composite checksum.
func formatChecksum(checksum model.Checksum, partCount int) string {
	text := base64.StdEncoding.EncodeToString(checksum.Value)
	if checksum.IsComposite && partCount > 0 {
		text += "-" + strconv.Itoa(partCount)
	}
	return text
}

func (r *request) getChecksumType() string {
	return strings.ToUpper(r.getHeader("X-Amz-Checksum-Type"))
}

func formatChecksumType(checksum model.Checksum) string {
	if checksum.IsComposite {
		return "COMPOSITE"
	}
	return "FULL_OBJECT"
}

func (r *response) setChecksumHeaders(checksum model.Checksum, partCount int) {
	if checksum.Value != nil {
		r.setHeader(describeChecksum(checksum.Algorithm).header, formatChecksum(checksum, partCount))
		r.setHeader("x-amz-checksum-type", formatChecksumType(checksum))
	}
}

func addChecksum(document *xmldoc.Builder, checksum model.Checksum, partCount int) {
	if checksum.Value != nil {
		document.AddText("Checksum"+describeChecksum(checksum.Algorithm).name, formatChecksum(checksum, partCount))
	}
}

func addChecksumType(document *xmldoc.Builder, checksum model.Checksum) {
	if checksum.Algorithm != model.ChecksumNone {
		document.AddText("ChecksumType", formatChecksumType(checksum))
	}
}

// combineChecksums computes the checksum of a multipart object from those of its parts.
// kind holds the algorithm and type.
func combineChecksums(kind model.Checksum, parts []model.PartSummary) model.Checksum {
	if kind.IsComposite {
		var joined []byte
		for _, part := range parts {
			joined = append(joined, part.Checksum...)
		}
		kind.Value = computeChecksum(kind.Algorithm, joined).Value
		return kind
	}
	specification := describeChecksum(kind.Algorithm)
	field := crcmath.Field{Polynomial: specification.polynomial, One: 1 << (8*specification.size - 1)}
	var combined, shift uint64
	var encoded [8]byte
	for index, part := range parts {
		if index == 0 || part.Size != parts[index-1].Size {
			shift = field.RaiseX(8 * part.Size)
		}
		copy(encoded[8-specification.size:], part.Checksum)
		combined = field.Multiply(combined, shift) ^ binary.BigEndian.Uint64(encoded[:])
	}
	kind.Value = binary.BigEndian.AppendUint64(nil, combined)[8-specification.size:]
	return kind
}
