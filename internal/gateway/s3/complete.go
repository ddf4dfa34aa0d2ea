package s3

import (
	"crypto/md5"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"slices"
	"strconv"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/xmldoc"
)

// maxCompletionAttempts bounds how often a completion reads the parts again because one was replaced.
const maxCompletionAttempts = 8

// partList is the body of CompleteMultipartUpload.
type partList struct {
	XMLName xml.Name `xml:"CompleteMultipartUpload"`
	Parts   []struct {
		PartNumber int
		ETag       string
		// Checksums are the elements ChecksumCRC32, ChecksumSHA256 and so on.
		Checksums []struct {
			XMLName xml.Name
			Value   string `xml:",chardata"`
		} `xml:",any" max:"16"`
	} `xml:"Part" max:"10000"`
	Other *xmldoc.Unsupported `xml:",any"`
}

// computeMD5 validates the list and returns the digest of its parts' digests.
func (l *partList) computeMD5() ([md5.Size]byte, error) {
	if count := len(l.Parts); count == 0 || count > maxPartCount {
		return [md5.Size]byte{}, model.Errorf(apierror.MalformedXML,
			"CompleteMultipartUpload takes 1 to %d parts, not %d", maxPartCount, count)
	}
	var joined []byte
	for index, part := range l.Parts {
		if index > 0 && part.PartNumber <= l.Parts[index-1].PartNumber {
			return [md5.Size]byte{}, model.Errorf(apierror.InvalidPartOrder,
				"part %d follows part %d, but the numbers must ascend", part.PartNumber, l.Parts[index-1].PartNumber)
		}
		// A malformed tag matches no stored part, which selectParts reports.
		joined, _ = hex.AppendDecode(joined, []byte(unquoteETag(part.ETag)))
	}
	return md5.Sum(joined), nil
}

// selectParts returns the stored parts that the list names. stored is in ascending order.
func (l *partList) selectParts(stored []model.Part) ([]model.Part, error) {
	compareNumber := func(part model.Part, number int) int { return part.Number - number }
	selected := make([]model.Part, len(l.Parts))
	for index, listed := range l.Parts {
		position, isStored := slices.BinarySearchFunc(stored, listed.PartNumber, compareNumber)
		if !isStored || unquoteETag(listed.ETag) != hex.EncodeToString(stored[position].MD5[:]) {
			return nil, model.Errorf(model.CodeInvalidPart,
				"the upload has no part %d with the ETag %.64q", listed.PartNumber, listed.ETag)
		}
		part := stored[position]
		for _, checksum := range listed.Checksums {
			name, isChecksum := strings.CutPrefix(checksum.XMLName.Local, "Checksum")
			hasSameAlgorithm := name == describeChecksum(part.Checksum.Algorithm).name
			isMatch := hasSameAlgorithm && checksum.Value == formatChecksum(part.Checksum, 0)
			if isChecksum && checksum.Value != "" && !isMatch {
				return nil, model.Errorf(model.CodeInvalidPart,
					"part %d does not have the listed %.64s checksum", part.Number, name)
			}
		}
		selected[index] = part
	}
	for _, part := range selected[:len(selected)-1] {
		if part.Size < minPartSize {
			return nil, model.Errorf(apierror.EntityTooSmall,
				"part %d has %d bytes, and every part but the last needs %d", part.Number, part.Size, minPartSize)
		}
	}
	return selected, nil
}

// isRepetitionOf reports whether the list, whose computeMD5 is digest, names the parts of completed.
// A part's checksum is compared if the object has kept one of that algorithm.
func (l *partList) isRepetitionOf(completed *model.Object, digest [md5.Size]byte) bool {
	if digest != completed.MD5 || len(l.Parts) != len(completed.Parts) {
		return false
	}
	checksumElement := "Checksum" + describeChecksum(completed.Checksum.Algorithm).name
	for index, listed := range l.Parts {
		part := completed.Parts[index]
		if listed.PartNumber != part.Number || len(unquoteETag(listed.ETag)) != hex.EncodedLen(md5.Size) {
			return false
		}
		storedValue := formatChecksum(model.Checksum{Value: part.Checksum}, 0)
		for _, checksum := range listed.Checksums {
			if checksum.XMLName.Local == checksumElement && checksum.Value != "" && checksum.Value != storedValue {
				return false
			}
		}
	}
	return true
}

// assembleObject fills in the size, parts and checksum of command.Object, and the parts' revisions.
func assembleObject(command *indexcmd.CompleteUpload, parts []model.Part, checksumKind model.Checksum) {
	object := &command.Object
	for _, part := range parts {
		summary := model.PartSummary{Number: part.Number, Size: part.Size}
		if checksumKind.Algorithm != model.ChecksumNone {
			summary.Checksum = part.Checksum.Value
		}
		object.Size += part.Size
		object.Parts = append(object.Parts, summary)
		command.Revisions = append(command.Revisions, part.Revision)
	}
	if checksumKind.Algorithm != model.ChecksumNone {
		object.Checksum = combineChecksums(checksumKind, object.Parts)
	}
}

// objectClaims are the headers of CompleteMultipartUpload that describe the assembled object.
type objectClaims struct {
	algorithm                    model.ChecksumAlgorithm
	checksum, checksumType, size string
}

// takeObjectClaims removes the checksum header, which does not describe the request's body.
func (r *request) takeObjectClaims() (claims objectClaims, err error) {
	claims.checksumType, claims.size = r.getChecksumType(), r.getHeader("X-Amz-Mp-Object-Size")
	claims.algorithm, claims.checksum, err = findChecksumHeader(r.Header)
	r.Header.Del(describeChecksum(claims.algorithm).header)
	r.Header.Del(checksumHeaderPrefix + "Algorithm")
	return claims, err
}

// getChecksumKind lets a claim choose the checksum of an upload that was created without one.
func (c objectClaims) getChecksumKind(upload *model.Upload) model.Checksum {
	if upload.Checksum.Algorithm != model.ChecksumNone || c.algorithm == model.ChecksumNone {
		return upload.Checksum
	}
	isCRC := describeChecksum(c.algorithm).polynomial != 0
	isComposite := !isCRC || c.checksumType == "COMPOSITE" || strings.Contains(c.checksum, "-")
	return model.Checksum{Algorithm: c.algorithm, IsComposite: isComposite}
}

func (c objectClaims) verifyObject(object *model.Object) error {
	checksum := object.Checksum
	// Clients send a composite checksum with or without the number of parts.
	hasSameValue := c.checksum == "" || c.checksum == formatChecksum(checksum, object.PartCount) ||
		c.checksum == formatChecksum(checksum, 0)
	switch {
	case c.size != "" && c.size != strconv.FormatInt(object.Size, 10):
		return model.Errorf(model.CodeInvalidRequest,
			"the parts have %d bytes, but x-amz-mp-object-size is %.64q", object.Size, c.size)
	case c.checksumType != "" && checksum.Value != nil && c.checksumType != formatChecksumType(checksum):
		return model.Errorf(apierror.BadDigest,
			"the upload's checksum type is %s, not %.64q", formatChecksumType(checksum), c.checksumType)
	case c.algorithm == model.ChecksumNone:
		return nil
	case c.algorithm != checksum.Algorithm, !hasSameValue:
		return newChecksumMismatchError(c.algorithm)
	}
	return nil
}

// completeUpload links the parts in one command. A repeated request gets the first answer and has
// no effect, even if the object has been deleted since.
func (h *Handler) completeUpload(r *request) error {
	command := &indexcmd.CompleteUpload{Upload: r.getUploadRef()}
	claims, err := r.takeObjectClaims()
	if err != nil {
		return err
	}
	command.Condition, err = r.parseWriteCondition()
	if err != nil {
		return err
	}
	var list partList
	if err := h.readXML(r, maxListDocumentSize, &list); err != nil {
		return err
	}
	command.Object.MD5, err = list.computeMD5()
	if err != nil {
		return err
	}
	for range maxCompletionAttempts {
		if err := h.linkParts(r, new(*command), &list, claims); !errors.Is(err, errPartChanged) {
			return err
		}
	}
	return model.Errorf(model.CodeUnavailable,
		"the upload's parts were replaced during each of %d attempts to complete it", maxCompletionAttempts)
}

func (h *Handler) linkParts(r *request, command *indexcmd.CompleteUpload, list *partList, claims objectClaims) error {
	object := &command.Object
	page, err := h.queryParts(r, partRange{limit: maxPartCount})
	if err != nil {
		return err
	}
	if completed := page.Upload.Completed; completed != nil {
		if !list.isRepetitionOf(completed, object.MD5) {
			return model.Errorf(model.CodeNoSuchUpload,
				"the upload %s has been completed with other parts", r.formatUploadID(page.Upload.ID))
		}
		if err := claims.verifyObject(completed); err != nil {
			return err
		}
		// At format 4, no data node may know the first commit yet. This one changes nothing, and covers both (I8).
		object.Parts, object.Checksum = completed.Parts, completed.Checksum
		if err := h.commitCommand(r, indexcmd.Command{CompleteUpload: command}); err != nil {
			return err
		}
		r.setEncryptionHeader(page.Upload.IsSealed)
		return r.writeCompletion(completed)
	}
	// The bucket's settings may have changed since the upload was created.
	if err := r.bucket.CheckNewACL(page.Upload.Attributes.IsPublic); err != nil {
		return err
	}
	if err := addCondition(&command.Condition, page.Upload.IfMatch, page.Upload.IfAbsent); err != nil {
		return err
	}
	parts, err := list.selectParts(page.Parts)
	if err != nil {
		return err
	}
	object.Key, object.Attributes, object.PartCount = r.key, page.Upload.Attributes, len(parts)
	object.StorageClass = page.Upload.StorageClass
	checksumKind := claims.getChecksumKind(&page.Upload)
	if err := h.fillPartChecksums(r, parts, checksumKind.Algorithm); err != nil {
		return err
	}
	assembleObject(command, parts, checksumKind)
	if err := claims.verifyObject(object); err != nil {
		return err
	}
	result, err := h.objects.CompleteUpload(r.Context(), r.requester, r.bucket, *command)
	if model.CodeOf(err) == model.CodeInvalidPart {
		// The new part may have the listed ETag too, which the next attempt decides.
		return errPartChanged
	} else if err != nil {
		return err
	}
	object.Version, object.IsNullVersion, object.ModifiedAt = result.Version, result.IsNullVersion, result.ModifiedAt
	r.setEncryptionHeader(result.IsSealed)
	return r.writeCompletion(object)
}

func (r *request) writeCompletion(object *model.Object) error {
	r.describeNewVersion(object)
	document := xmldoc.NewBuilder("CompleteMultipartUploadResult", 0)
	r.addObjectLocation(document, formatETag(object.MD5, object.PartCount))
	addChecksum(document, object.Checksum, object.PartCount)
	addChecksumType(document, object.Checksum)
	return r.writeDocument(document)
}
