//go:build linux

// Command codingprototype measures layouts of erasure coding. journal/erasure-coding.md has the results.
//
//	go run ./test/codingprototype space
//	go run ./test/harddisks /mnt/disks --count 15 --size-mib 2048 &
//	go run ./test/codingprototype disks /mnt/disks --layout whole
package main

import (
	"math"
	"math/rand/v2"

	"github.com/alecthomas/kong"
)

const (
	dataCount, parityCount = 7, 5
	slotCount              = dataCount + parityCount
	replicaCount           = 3
	minCodedSize           = 256 << 10
	maxBlobSize            = 8 << 20
)

// renditions are those of docs/bench.md, with lognormal sizes.
var renditions = []struct {
	medianSize, sigma float64
	readPercent       int
}{{14e3, 0.3, 60}, {130e3, 0.3, 25}, {350e3, 0.3, 11}, {1.8e6, 0.5, 4}}

type blob struct {
	photo, size int
	crc         uint32
	// A blob has either replicas or a stripe. position is its slot in a stripe of whole blobs.
	replicas []extent
	stripe   *stripe
	position int
}

// drawLibrary returns the renditions of each photo in turn.
func drawLibrary(random *rand.Rand, photoCount int) (blobs []*blob) {
	for photo := range photoCount {
		for _, rendition := range renditions {
			size := rendition.medianSize * math.Exp(rendition.sigma*random.NormFloat64())
			blobs = append(blobs, &blob{photo: photo, size: min(int(size), maxBlobSize)})
		}
	}
	return blobs
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	command := kong.Parse(&struct {
		Space spaceCommand `cmd:"" help:"Compute the raw bytes for each live byte."`
		Disks disksCommand `cmd:"" help:"Measure reads, erasure and repair on 15 disks of test/harddisks."`
	}{})
	command.FatalIfErrorf(command.Run())
}
