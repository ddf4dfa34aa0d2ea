package history

import (
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
)

const (
	// minSize keeps contents, and with them ETags, unique.
	minSize = 16
	// minPartSize is the least size that S3 allows for every part but the last.
	minPartSize = 5 << 20
	// largeSize makes an object span two blobs.
	largeSize = 8<<20 + minSize
	// With Config.HasCodedObjects, one put in codedPutDivisor has at least minCodedSize, from which a blob is coded.
	minCodedSize    = 256 << 10
	codedPutDivisor = 5
)

// content describes the body of one write, so that any answer can be compared without storing it.
type content struct {
	seed      uint64
	size      int
	key       int
	etag      string
	versionID string
}

func (c content) generateBytes() []byte {
	random := rand.NewPCG(c.seed, 0)
	body := make([]byte, 0, c.size+8)
	for len(body) < c.size {
		body = binary.LittleEndian.AppendUint64(body, random.Uint64())
	}
	return body[:c.size]
}

// drawSize returns mostly small sizes, which give the most operations for each second.
func drawSize(random *rand.Rand, hasLargeObjects bool) int {
	switch draw := random.IntN(4000); {
	case draw == 0 || (hasLargeObjects && draw < 400):
		return largeSize + random.IntN(1<<20)
	case draw < 20:
		return minSize + random.IntN(1<<20)
	default:
		return minSize + random.IntN(2<<10)
	}
}

func splitParts(body []byte) [][]byte {
	if len(body) > minPartSize {
		return [][]byte{body[:minPartSize], body[minPartSize:]}
	}
	return [][]byte{body}
}

func computeETag(body []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(body)) }

func computeMultipartETag(parts [][]byte) string {
	var digests []byte
	for _, part := range parts {
		digest := md5.Sum(part)
		digests = append(digests, digest[:]...)
	}
	return fmt.Sprintf(`"%x-%d"`, md5.Sum(digests), len(parts))
}
