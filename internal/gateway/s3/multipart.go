package s3

import (
	"net/http"
	"strconv"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/objects"
	"photostore/internal/gateway/s3/xmldoc"
)

// The limits of a multipart upload, as in S3.
const (
	maxPartCount = 10000
	minPartSize  = 5 << 20
)

func (r *request) parsePartNumber() (int, error) {
	text := r.query.GetValue("partNumber")
	number, err := strconv.Atoi(text)
	if err != nil || number < 1 || number > maxPartCount {
		return 0, model.Errorf(model.CodeInvalidArgument, "partNumber must be 1 to %d, not %.64q", maxPartCount, text)
	}
	return number, nil
}

// getUploadRef has the ID zero, which the index never assigns, if uploadId is malformed.
func (r *request) getUploadRef() indexcmd.UploadRef {
	return indexcmd.UploadRef{Target: r.getTarget(), ID: r.parseUploadID(r.query.GetValue("uploadId"))}
}

// parseUploadChecksum returns the algorithm and type of the checksum that a new upload will have.
func (r *request) parseUploadChecksum() (checksum model.Checksum, err error) {
	checksum.Algorithm, err = parseChecksumAlgorithm(r.getHeader("X-Amz-Checksum-Algorithm"))
	if err != nil {
		return checksum, err
	}
	specification := describeChecksum(checksum.Algorithm)
	canBeComposite := checksum.Algorithm != model.ChecksumNone && checksum.Algorithm != model.ChecksumCRC64NVME
	switch checksumType := r.getChecksumType(); {
	case checksumType == "", checksumType == "COMPOSITE" && canBeComposite:
		checksum.IsComposite = canBeComposite
	case checksumType != "FULL_OBJECT" || specification.polynomial == 0:
		return checksum, model.Errorf(model.CodeInvalidRequest,
			"the checksum type %.64q cannot be used with the algorithm %q", checksumType, specification.name)
	}
	return checksum, nil
}

func (h *Handler) createUpload(r *request) (err error) {
	upload := model.Upload{Key: r.key}
	upload.Attributes, err = h.parseAttributes(r.bucket, r.Header)
	if err != nil {
		return err
	}
	upload.StorageClass, err = h.parseStorageClass(r.Header)
	if err != nil {
		return err
	}
	upload.Lock, err = h.parseObjectLock(r, r.Header)
	if err != nil {
		return err
	}
	if err := r.authorizeNewObject(r.Header, upload.Attributes); err != nil {
		return err
	}
	upload.Checksum, err = r.parseUploadChecksum()
	if err != nil {
		return err
	}
	condition, err := parseETagConditions(r.Header)
	if err != nil {
		return err
	}
	upload.IfMatch, upload.IfAbsent = condition.IfMatch, condition.IfAbsent
	command := &indexcmd.CreateUpload{Bucket: r.bucket.ID, Upload: upload}
	result, err := h.index.CommitFor(r.Context(), r.requester, indexcmd.Command{CreateUpload: command})
	if err != nil {
		return err
	}
	if upload.Checksum.Algorithm != model.ChecksumNone {
		r.setHeader("x-amz-checksum-algorithm", describeChecksum(upload.Checksum.Algorithm).name)
		r.setHeader("x-amz-checksum-type", formatChecksumType(upload.Checksum))
	}
	r.setEncryptionHeader(true)
	document := xmldoc.NewBuilder("InitiateMultipartUploadResult", 0)
	document.AddText("Bucket", r.bucketName)
	document.AddRepresentableText("Key", r.key)
	document.AddText("UploadId", r.formatUploadID(result.Upload))
	return r.writeDocument(document)
}

// partRange selects a page of parts.
type partRange struct {
	afterNumber, limit int
}

func parsePartRange(limitText, markerText string) (page partRange, err error) {
	page.limit, err = parseCount("max-parts", limitText, model.MaxListCount, model.MaxListCount)
	if err != nil {
		return page, err
	}
	page.afterNumber, err = parseCount("part-number-marker", markerText, 0, maxPartCount)
	return page, err
}

func (p partRange) addMarkers(document *xmldoc.Builder, lastNumber int, isTruncated bool) {
	document.AddInteger("PartNumberMarker", int64(p.afterNumber))
	document.AddInteger("NextPartNumberMarker", int64(lastNumber))
	document.AddInteger("MaxParts", int64(p.limit))
	document.AddBool("IsTruncated", isTruncated)
}

// queryParts reads the request's upload, which may be complete, and a page of its parts.
func (h *Handler) queryParts(r *request, page partRange) (*indexquery.PartPage, error) {
	query := &indexquery.ListPartsQuery{Upload: r.getUploadRef(), AfterNumber: page.afterNumber, Limit: page.limit}
	result, err := h.queryRows(r, indexquery.Query{ListParts: query})
	return result.Parts, err
}

// queryOpenUpload is queryParts for an upload that must still be in progress.
func (h *Handler) queryOpenUpload(r *request, page partRange) (*indexquery.PartPage, error) {
	parts, err := h.queryParts(r, page)
	if err == nil && parts.Upload.Completed != nil {
		return nil, model.Errorf(model.CodeNoSuchUpload,
			"the upload %s has been completed", r.formatUploadID(parts.Upload.ID))
	}
	return parts, err
}

// uploadPart serves UploadPart and UploadPartCopy.
func (h *Handler) uploadPart(r *request) (err error) {
	part := objects.PartRequest{Requester: r.requester, Bucket: r.bucket, Key: r.key, Upload: r.getUploadRef().ID}
	part.Number, err = r.parsePartNumber()
	if err != nil {
		return err
	}
	page, err := h.queryOpenUpload(r, partRange{afterNumber: maxPartCount, limit: 1})
	if err != nil {
		return err
	}
	algorithm := page.Upload.Checksum.Algorithm
	if r.isCopy() {
		return h.copyPart(r, part, algorithm)
	}
	sentType, expectedType := r.getChecksumType(), formatChecksumType(page.Upload.Checksum)
	if sentType != "" && algorithm != model.ChecksumNone && sentType != expectedType {
		return model.Errorf(model.CodeInvalidRequest,
			"the upload's checksum type is %s, not %.64q", expectedType, sentType)
	}
	part.Payload, err = r.openObjectPayload()
	if err != nil {
		return err
	}
	if sent := part.Payload.ChecksumAlgorithm; sent == model.ChecksumNone {
		part.Payload.ChecksumAlgorithm = algorithm
	} else if algorithm != model.ChecksumNone && sent != algorithm {
		return model.Errorf(model.CodeInvalidRequest, "the part has a %s checksum, but the upload was created with %s",
			describeChecksum(sent).name, describeChecksum(algorithm).name)
	}
	if err := h.checkPartQuota(r, part.Number, part.Payload.Size); err != nil {
		return err
	}
	stored, err := h.objects.PutPart(r.Context(), part)
	if err != nil {
		return err
	}
	r.setHeader("ETag", formatETag(stored.MD5, 0))
	r.setEncryptionHeader(len(stored.Seals) > 0)
	if stored.Checksum.Value != nil {
		r.setHeader(describeChecksum(stored.Checksum.Algorithm).header, formatChecksum(stored.Checksum, 0))
	}
	return r.writeStatus(http.StatusOK)
}

func (h *Handler) abortUpload(r *request) error {
	if err := h.commitCommand(r, indexcmd.Command{AbortUpload: new(r.getUploadRef())}); err != nil {
		return err
	}
	return r.writeStatus(http.StatusNoContent)
}

func (h *Handler) listParts(r *request) error {
	selected, err := parsePartRange(r.query.GetValue("max-parts"), r.query.GetValue("part-number-marker"))
	if err != nil {
		return err
	}
	page, err := h.queryOpenUpload(r, selected)
	if err != nil {
		return err
	}
	document := xmldoc.NewBuilder("ListPartsResult", len(page.Parts)*listedEntrySize)
	document.AddText("Bucket", r.bucketName)
	document.AddRepresentableText("Key", r.key)
	r.addUploadFields(document, &page.Upload)
	lastNumber := selected.afterNumber
	for _, part := range page.Parts {
		lastNumber = part.Number
		document.Open("Part")
		document.AddInteger("PartNumber", int64(part.Number))
		document.AddTime("LastModified", part.ModifiedAt)
		document.AddText("ETag", formatETag(part.MD5, 0))
		document.AddInteger("Size", part.Size)
		addChecksum(document, part.Checksum, 0)
		document.Close("Part")
	}
	selected.addMarkers(document, lastNumber, page.IsTruncated && selected.limit > 0)
	return r.writeDocument(document)
}

func (r *request) addUploadFields(document *xmldoc.Builder, upload *model.Upload) {
	document.AddText("UploadId", r.formatUploadID(upload.ID))
	document.AddMarkup("<Initiator>" + ownerMarkup + "</Initiator><Owner>" + ownerMarkup + "</Owner>")
	document.AddText("StorageClass", upload.StorageClass.String())
	document.AddOptionalText("ChecksumAlgorithm", describeChecksum(upload.Checksum.Algorithm).name)
	addChecksumType(document, upload.Checksum)
}
