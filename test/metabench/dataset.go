package main

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"

	"photostore/internal/cluster/model"
)

const (
	bucketName    = "photos"
	photosPerUser = 50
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
	bucket      model.BucketID
}

func (d dataset) scramblePosition(position int) int { return position * scramblePrime % d.objectCount }

// formatKey returns a key such as users/00001234/1b4e28ba-2fa1-4d2e-883f-0016d3cca427.jpg.
func formatKey(user int, high, low uint64) string {
	return fmt.Sprintf("users/%08d/%08x-%04x-4%03x-%04x-%012x.jpg",
		user, high>>32, high>>16&0xffff, high&0xfff, low>>48, low&(1<<48-1))
}

func (d dataset) getKey(position int) string {
	const width = math.MaxUint64 / photosPerUser
	random := rand.NewPCG(uint64(position), 1)
	return formatKey(position/photosPerUser,
		uint64(position%photosPerUser)*width+random.Uint64()%(width-1<<32), random.Uint64())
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
		Size: 200_000 + uint32(content)%3_600_000, CRC: uint32(content >> 32),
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
func buildObject(key string, blob model.BlobRef) model.Object {
	checksum := binary.BigEndian.AppendUint64(nil, rand.NewPCG(uint64(blob.CRC), 3).Uint64())
	return model.Object{
		Key: key, Size: int64(blob.Size), MD5: computeMD5(key, blob), Blobs: []model.BlobRef{blob},
		Checksum: model.Checksum{Algorithm: model.ChecksumCRC64NVME, Value: checksum},
		Attributes: model.Attributes{Headers: []model.Pair{
			{Name: "cache-control", Value: "max-age=31536000"}, {Name: "content-type", Value: "image/jpeg"},
		}},
	}
}

func (d dataset) getObject(position int) model.Object {
	blobPosition := d.scramblePosition(position)
	object := buildObject(d.getKey(position), d.getBlob(blobPosition))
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
	if object == nil && position%deletableStride == 0 {
		return nil
	}
	if object == nil || object.Key != key || len(object.Blobs) != 1 || object.MD5 != computeMD5(key, object.Blobs[0]) {
		return fmt.Errorf("wrong answer for key %q: %+v", key, object)
	}
	return nil
}
