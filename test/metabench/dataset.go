package main

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

const (
	bucketName    = "photos"
	photosPerUser = 50
	accountPrefix = "media/accounts/"
	uuidSize      = 36
	// loadedGenerations is a year of generations at the default grace period.
	loadedGenerations = 280_000
	loadedStartTime   = 1_750_000_000_000
	yearMilliseconds  = 365 * 24 * 3600 * 1000
	// scramblePrime exceeds every object count, so multiplying by it permutes the positions.
	scramblePrime = 2_654_435_761
	// deletableStride marks every such position as one that the workload may delete.
	deletableStride = 16
)

// dataset derives objectCount photos from their positions, so that every answer can be checked.
type dataset struct {
	objectCount int
	// isPlain selects keys of 55 bytes and two constant headers.
	isPlain   bool
	bucket    model.BucketID
	dataKey   model.DataKeyID
	accessKey indexcmd.AccessKeyRef
	// The workload deletes the last bulkDeleteCount positions.
	bulkDeleteCount int
}

func (d dataset) scramblePosition(position int) int { return position * scramblePrime % d.objectCount }

// appendUUID appends a UUID of version 4. The UUIDs of different values of high>>16 sort like those.
func appendUUID(text []byte, high, low uint64) []byte {
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], high&^0xf000|0x4000)
	binary.BigEndian.PutUint64(id[8:], low>>2|1<<63)
	text = hex.AppendEncode(text, id[:4])
	for _, group := range [...][]byte{id[4:6], id[6:8], id[8:10], id[10:]} {
		text = hex.AppendEncode(append(text, '-'), group)
	}
	return text
}

// drawSortedNumber returns a random number from the range at index, among count equal ranges of all numbers.
func drawSortedNumber(source rand.Source, index, count int) uint64 {
	width := math.MaxUint64 / uint64(count)
	return uint64(index)*width + source.Uint64()%(width-1<<16)
}

// formatKey returns a key such as users/00001234/UUID.jpg if d.isPlain, and otherwise one of 119 bytes such as
// media/accounts/UUID/photos/UUID/IMG_20260614_153012.jpg.
func (d dataset) formatKey(user int, high, low uint64) string {
	key := make([]byte, 0, 128)
	if d.isPlain {
		return string(append(appendUUID(fmt.Appendf(key, "users/%08d/", user), high, low), ".jpg"...))
	}
	source := rand.NewPCG(uint64(user), 5)
	account := drawSortedNumber(source, user, d.objectCount/photosPerUser+1)
	key = appendUUID(append(key, accountPrefix...), account, source.Uint64())
	key = appendUUID(append(key, "/photos/"...), high, low)
	takenAt := time.UnixMilli(loadedStartTime - int64(rand.NewPCG(high, low).Uint64()%yearMilliseconds)).UTC()
	return string(append(takenAt.AppendFormat(append(key, "/IMG_"...), "20060102_150405"), ".jpg"...))
}

func (d dataset) getKey(position int) string {
	source := rand.NewPCG(uint64(position), 1)
	high := drawSortedNumber(source, position%photosPerUser, photosPerUser)
	return d.formatKey(position/photosPerUser, high, source.Uint64())
}

// getBlob returns the blobs by partition and generation.
func (d dataset) getBlob(position int) model.BlobRef {
	source := rand.NewPCG(uint64(position), 2)
	scaled := position * model.MaxPartitionCount
	width := loadedGenerations * model.MaxPartitionCount / max(d.objectCount, model.MaxPartitionCount)
	generation := scaled%d.objectCount*loadedGenerations/d.objectCount + int(source.Uint64()%uint64(width))
	return drawBlob(source, model.Generation(generation), model.PartitionID(scaled/d.objectCount))
}

func drawBlob(source rand.Source, generation model.Generation, partition model.PartitionID) model.BlobRef {
	var entropy [12]byte
	binary.BigEndian.PutUint64(entropy[4:], source.Uint64())
	binary.BigEndian.PutUint32(entropy[:], uint32(source.Uint64()))
	content := source.Uint64()
	return model.BlobRef{
		ID:   model.NewBlobID(generation, partition, model.MaxPartitionCount, entropy),
		Size: uint32(model.ComputeSealedSize(200_000 + int(uint32(content)%3_600_000))), CRC: uint32(content >> 32),
	}
}

// computeMD5 returns a pseudorandom digest that only an object of this key and blob has.
func computeMD5(key string, blob model.BlobRef) (digest [16]byte) {
	source := rand.NewPCG(uint64(model.ComputeCRC([]byte(key))), binary.BigEndian.Uint64(blob.ID[8:]))
	binary.BigEndian.PutUint64(digest[:], source.Uint64())
	binary.BigEndian.PutUint64(digest[8:], source.Uint64())
	return digest
}

// buildObject returns the manifest of a photo as the AWS CLI uploads it.
func (d dataset) buildObject(key string, blob model.BlobRef) model.Object {
	source := rand.NewPCG(binary.BigEndian.Uint64(blob.ID[8:]), 3)
	seal := model.Seal{Key: d.dataKey}
	binary.BigEndian.PutUint64(seal.Salt[:], source.Uint64())
	binary.BigEndian.PutUint64(seal.Salt[8:], source.Uint64())
	checksum := binary.BigEndian.AppendUint64(nil, source.Uint64())
	return model.Object{
		Key: key, Size: int64(seal.GetContentSize(blob)), MD5: computeMD5(key, blob),
		Blobs: []model.BlobRef{blob}, Seals: model.Seals{seal},
		Checksum:   model.Checksum{Algorithm: model.ChecksumCRC64NVME, Value: checksum},
		Attributes: model.Attributes{Headers: d.drawHeaders(source, key)},
	}
}

var cameras = [...]struct{ name, width, height string }{
	{"Apple iPhone 15 Pro", "5712", "4284"}, {"Apple iPhone 13", "4032", "3024"}, {"Apple iPhone 13", "3024", "4032"},
	{"Google Pixel 8", "4080", "3072"}, {"samsung SM-S918B", "4000", "3000"}, {"samsung SM-A546E", "3060", "4080"},
	{"Canon EOS R6", "5472", "3648"}, {"SONY ILCE-7M4", "7008", "4672"},
}

func (d dataset) drawHeaders(source rand.Source, key string) []model.Pair {
	if d.isPlain {
		return []model.Pair{
			{Name: "cache-control", Value: "max-age=31536000"}, {Name: "content-type", Value: "image/jpeg"},
		}
	}
	camera := cameras[source.Uint64()%uint64(len(cameras))]
	uploadedAt := time.UnixMilli(loadedStartTime + int64(source.Uint64()%yearMilliseconds)).UTC()
	return []model.Pair{
		{Name: "cache-control", Value: "private, max-age=31536000, immutable"},
		{Name: "content-disposition", Value: `inline; filename="` + path.Base(key) + `"`},
		{Name: "content-type", Value: "image/jpeg"},
		{Name: "x-amz-meta-camera", Value: camera.name},
		{Name: "x-amz-meta-height", Value: camera.height},
		{Name: "x-amz-meta-owner", Value: key[len(accountPrefix):][:uuidSize]},
		{Name: "x-amz-meta-upload-id", Value: string(appendUUID(nil, source.Uint64(), source.Uint64()))},
		{Name: "x-amz-meta-uploaded-at", Value: uploadedAt.Format(time.RFC3339)},
		{Name: "x-amz-meta-width", Value: camera.width},
	}
}

func (d dataset) getObject(position int) model.Object {
	blobPosition := d.scramblePosition(position)
	object := d.buildObject(d.getKey(position), d.getBlob(blobPosition))
	object.Version, object.IsNullVersion = model.VersionID(1+blobPosition), true
	object.ModifiedAt = loadedStartTime + int64(rand.NewPCG(uint64(position), 4).Uint64()%yearMilliseconds)
	return object
}

// drawPosition draws uniformly, or with a probability inverse to a key's rank (Zipf's law).
func (d dataset) drawPosition(random *rand.Rand, isUniform bool) int {
	if isUniform {
		return random.IntN(d.objectCount)
	}
	return d.scramblePosition(int(math.Pow(float64(d.objectCount), random.Float64())))
}

func (d dataset) verifyObject(position int, key string, object *model.Object) error {
	if object == nil && (position%deletableStride == 0 || position >= d.objectCount-d.bulkDeleteCount) {
		return nil
	}
	if object == nil || object.Key != key || len(object.Blobs) != 1 || object.MD5 != computeMD5(key, object.Blobs[0]) {
		return fmt.Errorf("wrong answer for key %q: %+v", key, object)
	}
	return nil
}
