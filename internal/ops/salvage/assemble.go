package salvage

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

const (
	// minPartSize is the smallest part that another part may follow.
	minPartSize = 5 << 20
	// maxPartCombinations bounds the search among parts that were uploaded with different contents.
	maxPartCombinations = 4096
)

// piece is the content of one blob. A hedged write stores it under several IDs.
type piece struct {
	records []record
	// seal and descriptor are zero for a record of format 1.
	seal       model.Seal
	descriptor *seal.Descriptor
}

func (p *piece) getSize() int64 { return int64(p.seal.GetContentSize(p.records[0].Ref)) }

// isLost reports whether this piece was dropped, or was written before the restore and the index has none of its IDs.
// Unsealed records with equal content can be separate uploads, so one ID that the index lacks is enough.
func (p *piece) isLost(lineage model.Lineage) bool {
	if p.descriptor == nil {
		return slices.ContainsFunc(p.records, func(r record) bool { return !r.IsIndexed })
	}
	return p.isDropped() || (p.descriptor.Lineage != lineage && !p.isIndexed())
}

func (p *piece) isDropped() bool {
	return slices.ContainsFunc(p.records, func(r record) bool { return r.isDropped })
}

// hasSiblings reports whether the piece's upload has further blobs.
func (p *piece) hasSiblings() bool {
	return p.descriptor != nil && (p.descriptor.Upload != 0 || p.descriptor.Index > 0 || p.descriptor.Summary == nil)
}

func (p *piece) isIndexed() bool {
	return slices.ContainsFunc(p.records, func(r record) bool { return r.IsIndexed })
}

// upload is what salvage writes as one version: a whole object, or a fragment of one blob.
type upload struct {
	// id is the same in every run.
	id     string
	pieces []*piece
	// last is the descriptor with the summary. It is nil for a fragment and for an object of format 1.
	last *seal.Descriptor
	// position is empty for an object. For a fragment it says where the bytes belong.
	position string
	// writtenAt is seal.Descriptor.WrittenAt, or zero for format 1.
	writtenAt   int64
	overdueTime time.Duration
	// isSuperseded means that the index has had a later change to the key, such as a retry or a DELETE.
	isSuperseded bool
	// failure is the error that the gateway has recorded for the request, or empty.
	failure model.Code
	// isReencrypted means that the upload was committed, and that its blobs may have been collected since.
	isReencrypted bool
	// reencryptions has the last descriptor of each re-encryption for which the upload stands, its own included.
	reencryptions []*seal.Descriptor
	// salts is the result of listSalts for the upload and its salvaged copies.
	salts []string
	// insufficientCopies is the result of salvager.listCopyNames if salvager.lacksCopies is true.
	insufficientCopies []string
	// hasIndexedRecordOfKey means that the index has, or has deleted, a blob of the key. It is set only for format 1.
	hasIndexedRecordOfKey bool
	// hasLostSibling keeps a fragment that the index still has, since that upload cannot be completed any more.
	hasLostSibling bool
	// matchedVersions are those for which repeatReencryption has been called with this upload.
	matchedVersions []model.VersionID
}

func hasLostPiece(pieces []*piece, lineage model.Lineage) bool {
	return slices.ContainsFunc(pieces, func(p *piece) bool { return p.isLost(lineage) })
}

// getEffectiveAt orders the uploads of a key. A delayed upload precedes those that have overtaken it.
func (u *upload) getEffectiveAt() int64 { return u.writtenAt - u.overdueTime.Microseconds() }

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

// listLostUploads turns the pieces of one bucket and key into uploads, oldest first. It leaves out
// the uploads that the restore did not affect.
func listLostUploads(pieces []*piece, lineage model.Lineage) []*upload {
	var unsealed []*piece
	transfers, failures := map[uint64]transfer{}, map[uint64]model.Code{}
	for _, found := range pieces {
		switch {
		case found.descriptor == nil:
			unsealed = append(unsealed, found)
		case found.descriptor.Failure != "":
			failures[found.descriptor.Transfer] = found.descriptor.Failure
		default:
			transfers[found.descriptor.Transfer] = append(transfers[found.descriptor.Transfer], found)
		}
	}
	var uploads []*upload
	multipartUploads := map[model.UploadID][]transfer{}
	for _, written := range transfers {
		slices.SortFunc(written, func(a, b *piece) int { return a.descriptor.Index - b.descriptor.Index })
		last := written.getDescriptor()
		switch {
		case failures[last.Transfer] == model.CodeConfigChanged:
			// The next attempt has decided the request, and is a separate transfer.
		case last.Upload != 0:
			multipartUploads[last.Upload] = append(multipartUploads[last.Upload], written)
		case written.isWhole():
			uploads = append(uploads, newObject(last, written))
		default:
			uploads = append(uploads, splitIntoFragments(written, lineage)...)
		}
	}
	for _, written := range multipartUploads {
		uploads = append(uploads, assembleMultipart(written, failures, lineage)...)
	}
	for _, found := range uploads {
		// The index has had a dropped upload, whatever its client was told.
		if found.last != nil && !found.isDropped() {
			found.failure = failures[found.last.Transfer]
		}
	}
	slices.SortFunc(uploads, func(a, b *upload) int {
		return cmp.Or(cmp.Compare(a.getEffectiveAt(), b.getEffectiveAt()),
			cmp.Compare(a.getResealedVersion(), b.getResealedVersion()), cmp.Compare(a.id, b.id))
	})
	markSupersededUploads(uploads)
	hasFragments := slices.ContainsFunc(uploads, func(u *upload) bool { return u.position != "" })
	unsealedUploads := assembleUnsealed(unsealed, hasFragments)
	for _, found := range unsealedUploads {
		found.hasIndexedRecordOfKey = slices.ContainsFunc(pieces, (*piece).isIndexed)
	}
	return slices.DeleteFunc(append(unsealedUploads, uploads...), func(u *upload) bool {
		return !u.hasLostSibling && !hasLostPiece(u.pieces, lineage)
	})
}

// assembleUploads returns one of the results of listLostUploads for each upload of a client.
func assembleUploads(pieces []*piece, lineage model.Lineage, hasEqualContent func(a, b *upload) bool) []*upload {
	uploads := listLostUploads(pieces, lineage)
	inferReplacedSalts(uploads, hasEqualContent)
	// An upload and its salvaged copy have one ID. If one of them was dropped, the other's receipt is outdated.
	var distinct []*upload
	uploadsByID := map[string][]*upload{}
	for _, found := range uploads {
		uploadsByID[found.id] = append(uploadsByID[found.id], found)
		if last := len(distinct) - 1; last < 0 || distinct[last].id != found.id {
			distinct = append(distinct, found)
		} else if found.isDropped() && (!distinct[last].isDropped() || found.isStoredAfter(distinct[last])) {
			distinct[last] = found
		} else if !distinct[last].isDropped() && found.countOriginalCopies() > distinct[last].countOriginalCopies() {
			distinct[last] = found // The other one is being collected.
		}
	}
	return removeReencryptedDuplicates(distinct, uploadsByID)
}

// countCopies returns the most disks that hold the last piece under one ID.
func (u *upload) countCopies() (count int) {
	for _, stored := range u.pieces[len(u.pieces)-1].records {
		count = max(count, len(stored.Nodes))
	}
	return count
}

func (u *upload) isStoredAfter(other *upload) bool {
	return u.last != nil && other.last != nil && u.last.WrittenAt > other.last.WrittenAt
}

// getResealedVersion orders re-encrypted versions that have the same time, as a backdated one and its successor do.
func (u *upload) getResealedVersion() model.VersionID {
	if u.last == nil || u.last.IsSalvageCopy {
		return 0
	}
	return u.last.ResealedVersion
}

func (u *upload) isDropped() bool { return slices.ContainsFunc(u.pieces, (*piece).isDropped) }

// markSupersededUploads takes the uploads oldest first.
func markSupersededUploads(uploads []*upload) {
	hasLaterIndexedObject := false
	for _, found := range slices.Backward(uploads) {
		found.isSuperseded = hasLaterIndexedObject
		if found.last != nil && !found.last.IsSalvageCopy && found.pieces[len(found.pieces)-1].isIndexed() {
			hasLaterIndexedObject = true
		}
	}
}

// newObject gives the copy of an earlier salvage the identity and the time of the client's upload.
func newObject(last *seal.Descriptor, pieces []*piece) *upload {
	object := &upload{
		id: fmt.Sprintf("%016x", last.Transfer), pieces: pieces, last: last,
		writtenAt:   cmp.Or(last.FirstWrittenAt, last.WrittenAt),
		overdueTime: time.Duration(last.OverdueTime) * time.Millisecond,
	}
	if last.IsSalvageCopy {
		object.id, object.writtenAt = cmp.Or(findHeader(last.Summary, idHeader), object.id), 0
		object.overdueTime = getOverdueTime(last.Summary)
		if writtenAt, err := time.Parse(time.RFC3339Nano, findHeader(last.Summary, writtenAtHeader)); err == nil {
			object.writtenAt = writtenAt.UnixMicro()
		}
	}
	return object
}

// splitIntoFragments takes the pieces of one request or multipart upload.
func splitIntoFragments(pieces []*piece, lineage model.Lineage) (fragments []*upload) {
	isLost := hasLostPiece(pieces, lineage)
	for _, found := range pieces {
		fragment := newFragment(found)
		fragment.hasLostSibling = isLost && found.descriptor.Lineage != lineage
		fragments = append(fragments, fragment)
	}
	return fragments
}

// assembleMultipart returns the object that a multipart upload became, or else its fragments. The
// parts that a completion replaced or left out are what the client discarded.
func assembleMultipart(written []transfer, failures map[uint64]model.Code, lineage model.Lineage) []*upload {
	slices.SortFunc(written, func(a, b transfer) int {
		return cmp.Compare(b.getDescriptor().WrittenAt, a.getDescriptor().WrittenAt)
	})
	parts := map[int][]transfer{}
	for _, candidate := range slices.Backward(written) {
		if last := candidate.getDescriptor(); last.PartNumber != 0 && candidate.isWhole() {
			parts[last.PartNumber] = slices.Insert(parts[last.PartNumber], 0, candidate)
		}
	}
	// Several completions can reach the disks, and only one of them succeeded. A repetition of one that
	// has been committed stores no blob, so the commit followed the start of the last.
	completed := map[[md5.Size]byte]*upload{}
	for _, candidate := range slices.Backward(written) {
		completion := candidate.getDescriptor()
		if completion.PartNumber != 0 {
			continue
		}
		pieces, isFound := selectParts(completion, parts)
		earlier := completed[completion.Summary.MD5]
		switch object := newObject(completion, append(pieces, candidate...)); {
		case candidate[0].isIndexed():
			return []*upload{newObject(completion, candidate)}
		case isFound &&
			(earlier == nil || failures[completion.Transfer] == "" || failures[earlier.last.Transfer] != ""):
			completed[completion.Summary.MD5] = object
		}
	}
	if len(completed) > 0 {
		return slices.Collect(maps.Values(completed))
	}
	return splitIntoFragments(slices.Concat(written...), lineage)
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
		return cmp.Or(cmp.Compare(a.getLastGeneration(), b.getLastGeneration()),
			a.records[0].Ref.ID.Compare(b.records[0].Ref.ID))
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
