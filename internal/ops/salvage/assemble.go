package salvage

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

const (
	// minPartSize is the smallest part that another part may follow.
	minPartSize = 5 << 20
	// maxPartCombinations bounds the search among parts that were uploaded with different contents.
	maxPartCombinations = 4096
)

// upload is what salvage writes as one version: a whole object, or a fragment of one blob.
type upload struct {
	// id is the same in every run.
	id     string
	pieces []*piece
	// summary is nil for a fragment and for an object of format 1.
	summary *model.Object
	// position is empty for an object. For a fragment it says where the bytes belong.
	position string
	// writtenAt is the time of the client's request in microseconds, or zero for format 1.
	writtenAt int64
	// duplicates have the same content under other data keys (reencryptions.go).
	duplicates []*upload
}

func (u *upload) getSize() (size int64) {
	for _, part := range u.pieces {
		size += part.getSize()
	}
	return size
}

// transfer is the pieces that one request wrote, in order.
type transfer []*piece

func (t transfer) getDescriptor() *seal.Descriptor { return t[len(t)-1].descriptor }

func (t transfer) isWhole() bool {
	last := t.getDescriptor()
	return last.Summary != nil && last.Index == len(t)-1
}

// groupPieces returns the sealed pieces by seal.Descriptor.Transfer, and the others.
func groupPieces(pieces []*piece) (transfers map[uint64]transfer, unsealed []*piece) {
	transfers = map[uint64]transfer{}
	for _, found := range pieces {
		switch {
		case found.descriptor == nil:
			unsealed = append(unsealed, found)
		// Release 0.4.0 recorded the failure of a request in a blob with neither content nor a summary.
		case found.getSize() > 0 || found.descriptor.Summary != nil:
			transfers[found.descriptor.Transfer] = append(transfers[found.descriptor.Transfer], found)
		}
	}
	for _, written := range transfers {
		slices.SortFunc(written, func(a, b *piece) int { return a.descriptor.Index - b.descriptor.Index })
	}
	return transfers, unsealed
}

// listLostUploads turns the pieces of one bucket and key into uploads, in the order in which they were written.
// It leaves out the uploads that the restore to lineage did not affect.
func listLostUploads(pieces []*piece, lineage model.Lineage) []*upload {
	transfers, unsealed := groupPieces(pieces)
	// groups has the uploads of each request or multipart upload. The fragments of one are useless without each other.
	var groups [][]*upload
	multipartUploads := map[model.UploadID][]transfer{}
	for _, written := range transfers {
		switch last := written.getDescriptor(); {
		case last.Upload != 0:
			multipartUploads[last.Upload] = append(multipartUploads[last.Upload], written)
		case written.isWhole():
			groups = append(groups, []*upload{newObject(last, slices.Concat(written[0].sharedPieces, written))})
		default:
			groups = append(groups, splitIntoFragments(written))
		}
	}
	for _, written := range multipartUploads {
		groups = append(groups, assembleMultipart(written))
	}
	hasFragments := slices.ContainsFunc(slices.Concat(groups...), func(u *upload) bool { return u.position != "" })
	groups = append(slices.Collect(slices.Chunk(assembleUnsealed(unsealed, hasFragments), 1)), groups...)
	isLost := func(u *upload) bool {
		return slices.ContainsFunc(u.pieces, func(p *piece) bool { return p.isLost(lineage) })
	}
	uploads := slices.Concat(slices.DeleteFunc(groups,
		func(group []*upload) bool { return !slices.ContainsFunc(group, isLost) })...)
	uploads = mergeReencryptions(uploads)
	slices.SortStableFunc(uploads, func(a, b *upload) int { return cmp.Compare(a.writtenAt, b.writtenAt) })
	return uploads
}

func newObject(last *seal.Descriptor, pieces []*piece) *upload {
	return &upload{
		id: fmt.Sprintf("%016x", last.Transfer), pieces: pieces, summary: last.Summary,
		writtenAt: cmp.Or(last.FirstWrittenAt, last.WrittenAt),
	}
}

// splitIntoFragments takes the pieces of one request or multipart upload. Their positions sort in byte order.
func splitIntoFragments(pieces []*piece) (fragments []*upload) {
	for _, found := range pieces {
		descriptor := found.descriptor
		origin := fmt.Sprintf("request-%016x", descriptor.Transfer)
		if descriptor.Upload != 0 {
			origin = fmt.Sprintf("upload-%016x-part-%05d-%s", uint64(descriptor.Upload), descriptor.PartNumber, origin)
		}
		if found.getSize() > 0 {
			fragments = append(fragments, &upload{
				id: fmt.Sprintf("%016x-%d", descriptor.Transfer, descriptor.Index), pieces: []*piece{found},
				position:  fmt.Sprintf("%s-offset-%012d", origin, int64(descriptor.Index)*model.MaxContentSize),
				writtenAt: descriptor.WrittenAt,
			})
		}
	}
	return fragments
}

// assembleMultipart returns an object for each distinct completion of a multipart upload, or else its fragments.
// The parts that a completion replaced or left out are what the client discarded.
func assembleMultipart(written []transfer) []*upload {
	slices.SortFunc(written, func(a, b transfer) int {
		return cmp.Compare(b.getDescriptor().WrittenAt, a.getDescriptor().WrittenAt)
	})
	parts := map[int][]transfer{}
	for _, candidate := range written {
		if last := candidate.getDescriptor(); last.PartNumber != 0 && candidate.isWhole() {
			parts[last.PartNumber] = append(parts[last.PartNumber], candidate)
		}
	}
	completed := map[[md5.Size]byte]*upload{}
	for _, candidate := range written {
		if completion := candidate.getDescriptor(); completion.PartNumber == 0 {
			if pieces, isFound := selectParts(completion, parts); isFound {
				completed[completion.Summary.MD5] = newObject(completion, append(pieces, candidate...))
			}
		}
	}
	if len(completed) > 0 {
		return slices.Collect(maps.Values(completed))
	}
	return splitIntoFragments(slices.Concat(written...))
}

// selectParts finds the version of each completed part with which the object has its entity tag.
// The versions of a part are newest first. A part without any is tried as empty, which has no blob.
func selectParts(completion *seal.Descriptor, parts map[int][]transfer) (pieces []*piece, isFound bool) {
	getMD5 := func(part transfer) [md5.Size]byte {
		if part == nil {
			return md5.Sum(nil)
		}
		return part.getDescriptor().Summary.MD5
	}
	var choices [][]transfer
	numbers := new(big.Int).SetBytes(completion.CompletedParts)
	for number := range numbers.BitLen() {
		if numbers.Bit(number) == 0 {
			continue
		}
		var distinct []transfer
		for _, version := range parts[number] {
			if !slices.ContainsFunc(distinct, func(other transfer) bool { return getMD5(other) == getMD5(version) }) {
				distinct = append(distinct, version)
			}
		}
		if isLast := number == numbers.BitLen()-1; isLast {
			distinct = append(distinct, nil)
		}
		if len(distinct) == 0 {
			return nil, false
		}
		choices = append(choices, distinct)
	}
	// The digits of combination, in the mixed radix of choices, select a version of each part.
	for combination := range maxPartCombinations {
		pieces = pieces[:0]
		hash, remainder := md5.New(), combination
		for _, versions := range choices {
			selected := versions[remainder%len(versions)]
			digest := getMD5(selected)
			hash.Write(digest[:])
			pieces, remainder = append(pieces, selected...), remainder/len(versions)
		}
		if remainder > 0 {
			break
		}
		if [md5.Size]byte(hash.Sum(nil)) == completion.Summary.MD5 {
			return pieces, true
		}
	}
	return nil, false
}

// assembleUnsealed handles records of format 1, which have no position. Every blob of a larger object
// but the last one of a part is full, and every part but the last has minPartSize. A key without such
// a blob beside others therefore has whole objects. They are ordered only by their generations.
func assembleUnsealed(pieces []*piece, hasSealedFragments bool) (uploads []*upload) {
	slices.SortFunc(pieces, func(a, b *piece) int {
		return a.records[0].Ref.ID.Compare(b.records[0].Ref.ID)
	})
	mayBeSplit := slices.ContainsFunc(pieces, func(p *piece) bool {
		return p.getSize() == model.MaxContentSize ||
			(p.getSize() >= minPartSize && (len(pieces) > 1 || hasSealedFragments))
	})
	for _, found := range pieces {
		ref := found.records[0].Ref
		id := sha256.Sum256(fmt.Appendf(nil, "%d %d", ref.Size, ref.CRC))
		assembled := &upload{id: fmt.Sprintf("%x", id[:8]), pieces: []*piece{found}}
		if mayBeSplit {
			assembled.position = fmt.Sprintf("generation-%010d-%s", ref.ID.GetGeneration(), assembled.id)
		}
		uploads = append(uploads, assembled)
	}
	return uploads
}
