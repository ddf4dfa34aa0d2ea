package s3

import (
	"cmp"
	"net/url"
	"slices"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/objects"
	"photostore/internal/gateway/s3/xmldoc"
)

const copySourceHeader = "X-Amz-Copy-Source"

// maxRehashedSize is the largest source that a shared copy reads, for another checksum or for the entity tag of one
// PUT. That takes about 30 ms. A longer read could be overtaken, and only a copy that writes can be backdated then.
const maxRehashedSize = 16 << 20

// copySource is the version from which a copy reads.
type copySource struct {
	bucket *model.Bucket
	object *model.Object
	// version is the one that the request named, and isLatest means that it named none.
	version  model.VersionID
	isLatest bool
}

func (r *request) isCopy() bool { return r.Header[copySourceHeader] != nil }

// isSelfCopy is false until the source is resolved.
func (r *request) isSelfCopy() bool {
	return r.source != nil && r.source.bucket.ID == r.bucket.ID && r.source.object.Key == r.key
}

// parseCopySource splits off the version first, and then decodes the path once. A plus sign is a space.
func parseCopySource(codec *model.IDCodec, text string) (bucket, key string, version model.VersionID, err error) {
	rawPath, versionText, hasVersion := strings.Cut(text, "?versionId=")
	path, err := url.QueryUnescape(rawPath)
	bucket, key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || key == "" {
		return "", "", 0, model.Errorf(model.CodeInvalidArgument,
			"x-amz-copy-source must be a URL-encoded BUCKET/KEY, not %.200q", text)
	}
	if ValidateBucketName(bucket) != nil {
		return "", "", 0, newNoSuchBucketError(bucket)
	}
	if hasVersion {
		version, err = parseVersionID(codec, versionText)
		if err != nil {
			return "", "", 0, err
		}
	}
	return bucket, key, version, validateKey(key)
}

func (h *Handler) resolveCopySource(r *request) (copySource, error) {
	bucketName, key, version, err := parseCopySource(r.getIDCodec(), r.getHeader(copySourceHeader))
	if err != nil {
		return copySource{}, err
	}
	resolution, err := h.index.Resolve(r.Context(), r.getAccessKeyID(), bucketName, key, version)
	if err != nil {
		return copySource{}, err
	}
	source := copySource{
		bucket: resolution.Bucket, object: resolution.Object,
		version: version, isLatest: version == model.LatestVersion,
	}
	if source.bucket == nil {
		return source, newNoSuchBucketError(bucketName)
	}
	if err := h.authorizeRead(r, source.bucket, key, version, source.object); err != nil {
		return source, err
	}
	if err := checkExists(source.object, key, version); model.CodeOf(err) == model.CodeMethodNotAllowed {
		return source, model.Errorf(model.CodeInvalidRequest, "the source of a copy cannot be a delete marker")
	} else if err != nil {
		return source, err
	}
	r.bindSource(&source)
	for _, name := range []string{"-If-Modified-Since", "-If-Unmodified-Since"} {
		text := getCondition(r.Header, copySourceHeader+name)
		if _, isValid := parseDate(text); text != "" && !isValid {
			return source, model.Errorf(model.CodeInvalidArgument,
				"%s must be an HTTP date, not %.64q", strings.ToLower(copySourceHeader+name), text)
		}
	}
	conditions := readConditions{
		ifMatch:           getCondition(r.Header, copySourceHeader+"-If-Match"),
		ifNoneMatch:       getCondition(r.Header, copySourceHeader+"-If-None-Match"),
		ifModifiedSince:   r.getHeader(copySourceHeader + "-If-Modified-Since"),
		ifUnmodifiedSince: r.getHeader(copySourceHeader + "-If-Unmodified-Since"),
		isLatest:          source.isLatest,
		deletedDates:      h.index.GetState().DeletedDates,
		namePrefix:        "x-amz-copy-source-",
	}
	isModified, err := conditions.evaluate(source.object)
	if err == nil && !isModified {
		name := conditions.namePrefix + "If-None-Match"
		if conditions.ifNoneMatch == "" {
			name = conditions.namePrefix + "If-Modified-Since"
		}
		err = newConditionError(name, "the source fails %s", strings.ToLower(name))
	}
	r.setVersionHeader("x-amz-copy-source-version-id", source.bucket,
		source.object.Version, source.object.IsNullVersion)
	return source, err
}

func (h *Handler) openCopySource(r *request, source copySource, selected byteRange) (*objects.Reader, error) {
	if selected.length > maxPayloadSize {
		return nil, model.Errorf(model.CodeInvalidRequest,
			"the copy has %d bytes, and the limit for one request is %d: use UploadPartCopy", selected.length,
			int64(maxPayloadSize))
	}
	return h.openSourceRange(r, source, selected)
}

func (h *Handler) openSourceRange(r *request, source copySource, selected byteRange) (*objects.Reader, error) {
	reader, err := h.objects.OpenCopySource(r.Context(), source.object, selected.offset, selected.length)
	if err == nil {
		reader.FollowRewrites(source.bucket.Name)
	}
	return reader, err
}

// parseDirective reports whether a copy takes an attribute from the request and not from the source.
func (r *request) parseDirective(header string) (isReplaced bool, err error) {
	switch directive := strings.ToUpper(r.getHeader(header)); directive {
	case "", "COPY", "REPLACE":
		return directive == "REPLACE", nil
	default:
		return false, model.Errorf(model.CodeInvalidArgument,
			"%s must be COPY or REPLACE, not %.64q", strings.ToLower(header), directive)
	}
}

// copyObject completes put, which holds the request's attributes and condition, from the source.
func (h *Handler) copyObject(r *request, put objects.PutRequest) error {
	replacesHeaders, err := r.parseDirective("X-Amz-Metadata-Directive")
	if err != nil {
		return err
	}
	replacesTags, err := r.parseDirective("X-Amz-Tagging-Directive")
	if err != nil {
		return err
	}
	algorithm, err := parseChecksumAlgorithm(r.getHeader("X-Amz-Checksum-Algorithm"))
	if err != nil {
		return err
	}
	source, err := h.resolveCopySource(r)
	if err != nil {
		return err
	}
	put.Requester, put.UndoTarget = r.requester, h.getUndoTarget(source)
	isSelfCopy := r.isSelfCopy()
	if isSelfCopy {
		hasChange := replacesHeaders || replacesTags || algorithm != model.ChecksumNone || r.asksForEncryption() ||
			r.getHeader(storageClassHeader) != "" || r.getHeader("X-Amz-Acl") != ""
		if source.isLatest && !hasChange {
			return model.Errorf(model.CodeInvalidRequest,
				"a copy of an object onto itself must replace its metadata, tags, ACL, checksum or encryption")
		}
		if err := h.prepareSelfCopy(r, &put, source, replacesTags); err != nil {
			return err
		}
	}
	if !replacesHeaders {
		put.Attributes.Headers = source.object.Attributes.Headers
	}
	// A public object's tags are not public, so they reach another key only with the right to read.
	if !replacesTags {
		put.Attributes.Tags = nil
		if isSelfCopy || r.mayReadTags(source.bucket, source.object, source.isLatest) {
			put.Attributes.Tags = source.object.Attributes.Tags
		}
	}
	if err := r.authorizeNewObject(r.Header, put.Attributes); err != nil {
		return err
	}
	object, err := h.storeCopy(r, put, source, cmp.Or(algorithm, source.object.Checksum.Algorithm))
	if put.Condition.IfVersion != 0 && model.CodeOf(err) == model.CodeNoSuchKey {
		return model.Errorf(model.CodePreconditionFailed, "the key %q was deleted during the copy", r.key)
	} else if err != nil {
		return err
	}
	r.describeNewVersion(object)
	document := buildCopyResult("CopyObjectResult", object.MD5, object.PartCount, object.ModifiedAt, object.Checksum)
	addChecksumType(document, object.Checksum)
	return r.writeDocument(document)
}

// getUndoTarget returns the model.VersionOrigin.UndoTarget that a copy of source inherits.
func (h *Handler) getUndoTarget(source copySource) int64 {
	if h.index.GetState().Format < model.Format6 {
		return 0
	}
	return source.object.Origin.UndoTarget
}

// prepareSelfCopy authorizes a copy within one key as a change to an existing object, and makes it atomic.
func (h *Handler) prepareSelfCopy(r *request, put *objects.PutRequest, source copySource, replacesTags bool) error {
	if err := r.authorizeSelfCopy(source.object, put.Attributes, replacesTags); err != nil {
		return err
	}
	put.Source = indexcmd.SelfCopy{Version: source.object.Version, KeepsTags: !replacesTags}
	if r.needsExistingTags(source.bucket) {
		put.Source.ChecksTags, put.Source.ExpectedTags = true, source.object.Attributes.Tags
	}
	isCurrent := source.isLatest
	if !isCurrent && source.object.IsNullVersion && r.bucket.Versioning != model.VersioningEnabled {
		current, err := h.index.Resolve(r.Context(), r.getAccessKeyID(), r.bucketName, r.key, model.LatestVersion)
		if err != nil {
			return err
		}
		isCurrent = current.Object != nil && current.Object.Version == source.object.Version
	}
	if isCurrent {
		put.Condition.IfVersion = source.object.Version
	}
	return nil
}

// storeCopy shares the blobs of source if it can, and otherwise writes new ones.
func (h *Handler) storeCopy(
	r *request, put objects.PutRequest, source copySource, algorithm model.ChecksumAlgorithm,
) (object *model.Object, err error) {
	state := h.index.GetState()
	needsSealing := r.asksForEncryption() && (!source.object.IsSealed() ||
		slices.ContainsFunc(source.object.Seals, func(seal model.Seal) bool { return seal.Key != state.SealingKey }))
	isOntoSource := put.Condition.IfVersion != 0
	replacesSource := isOntoSource && source.object.IsNullVersion && r.bucket.Versioning != model.VersioningEnabled
	hasAlgorithm := algorithm == source.object.Checksum.Algorithm
	mayRehash := source.object.Size <= maxRehashedSize
	if (hasAlgorithm || mayRehash) && !needsSealing && state.Format >= model.Format6 &&
		source.object.CanShareBlobs(put.StorageClass) {
		content := source.object
		if mayRehash && (!hasAlgorithm || (content.PartCount > 0 && !replacesSource)) {
			if content, err = h.rehashSource(r, source, algorithm); err != nil {
				return nil, err
			}
		}
		// If the source has been removed meanwhile, its blobs stay readable for the grace period.
		object, err := h.objects.ShareBlobs(r.Context(), put, source.bucket.ID, content)
		if err == nil || err.Error() != indexcmd.ErrSourceNotShareable.Message {
			return object, err
		}
	}
	if replacesSource && hasAlgorithm && !needsSealing && state.Format == model.Format5 &&
		!needsNewBlobs(source.object, put.Attributes) {
		object, err := h.rewriteObject(r, put, source.object)
		if err == nil || err.Error() != indexcmd.ErrVersioningChanged.Message {
			return object, err
		}
	}
	if err := h.checkQuota(r, source.object.Size); err != nil {
		return nil, err
	}
	var reader *objects.Reader
	if replacesSource && hasAlgorithm && !needsSealing {
		put.Original, algorithm = source.object, model.ChecksumNone
		reader, err = h.openSourceRange(r, source, byteRange{length: source.object.Size})
	} else {
		reader, err = h.openCopySource(r, source, byteRange{length: source.object.Size})
	}
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	put.Payload = objects.Payload{Reader: reader, Size: source.object.Size, ChecksumAlgorithm: algorithm}
	if source.object.PartCount == 0 {
		put.Payload.KnownMD5 = &source.object.MD5
	}
	return h.objects.Put(r.Context(), put)
}

// needsNewBlobs reports whether a copy onto source in model.Format5 writes its bytes again, which erases the attributes
// of the upload from the disks. The bytes of several blobs could outlast the client's timeout, so they are written
// only by a copy that changes nothing else.
func needsNewBlobs(source *model.Object, attributes model.Attributes) bool {
	return source.Size <= model.MaxContentSize || (source.History.HasRemovedSealedTag() &&
		slices.Equal(attributes.Headers, source.Attributes.Headers) &&
		slices.Equal(attributes.Tags, source.Attributes.Tags))
}

// rewriteObject replaces the attributes of source, which is the current null version, and keeps its blobs.
func (h *Handler) rewriteObject(r *request, put objects.PutRequest, source *model.Object) (*model.Object, error) {
	rewrite := &indexcmd.RewriteObject{
		Target: r.getTarget(), Attributes: put.Attributes, Condition: put.Condition, Source: put.Source,
	}
	result, err := h.index.CommitFor(r.Context(), put.Requester, indexcmd.Command{RewriteObject: rewrite})
	object := *source
	object.Attributes, object.Version, object.ModifiedAt = put.Attributes, result.Version, result.ModifiedAt
	return &object, err
}

// rehashSource reads source, and returns its manifest with the digests that one PUT of its bytes would have.
func (h *Handler) rehashSource(
	r *request, source copySource, algorithm model.ChecksumAlgorithm,
) (*model.Object, error) {
	reader, err := h.openCopySource(r, source, byteRange{length: source.object.Size})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	hashes, err := objects.HashContent(reader, algorithm)
	content := *source.object
	content.MD5, content.Checksum, content.PartCount, content.Parts = hashes.MD5, hashes.Checksum, 0, nil
	return &content, err
}

func (h *Handler) copyPart(r *request, part objects.PartRequest, algorithm model.ChecksumAlgorithm) error {
	source, err := h.resolveCopySource(r)
	if err != nil {
		return err
	}
	selected, err := parseCopyRange(getCondition(r.Header, copySourceHeader+"-Range"), source.object.Size)
	if err != nil {
		return err
	}
	reader, err := h.openCopySource(r, source, selected)
	if err != nil {
		return err
	}
	defer reader.Close()
	part.Requester, part.UndoTarget = r.requester, h.getUndoTarget(source)
	part.Payload = objects.Payload{Reader: reader, Size: selected.length, ChecksumAlgorithm: algorithm}
	stored, err := h.objects.PutPart(r.Context(), part)
	if err != nil {
		return err
	}
	r.setEncryptionHeader(len(stored.Seals) > 0)
	return r.writeDocument(buildCopyResult("CopyPartResult", stored.MD5, 0, stored.ModifiedAt, stored.Checksum))
}

func buildCopyResult(
	root string, digest [16]byte, partCount int, modifiedAt int64, checksum model.Checksum,
) *xmldoc.Builder {
	document := xmldoc.NewBuilder(root, 0)
	document.AddText("ETag", formatETag(digest, partCount))
	document.AddTime("LastModified", modifiedAt)
	addChecksum(document, checksum, partCount)
	return document
}
