package salvage

import (
	"fmt"
	"io"
	"mime"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// The user metadata that salvage adds.
const (
	metadataPrefix    = "x-amz-meta-salvage-"
	idHeader          = metadataPrefix + "id"
	bucketHeader      = metadataPrefix + "bucket"
	writtenAtHeader   = metadataPrefix + "written-at"
	overdueHeader     = metadataPrefix + "overdue"
	requestAgeHeader  = metadataPrefix + "request-age"
	etagHeader        = metadataPrefix + "etag"
	uploadHeader      = metadataPrefix + "upload"
	ifMatchHeader     = metadataPrefix + "if-match"
	ifNoneMatchHeader = metadataPrefix + "if-none-match"
	supersededHeader  = metadataPrefix + "superseded"
	failureHeader     = metadataPrefix + "failure"
	noFailureHeader   = metadataPrefix + "no-failure"
	verifiedHeader    = metadataPrefix + "condition-verified"
	promotedAtHeader  = metadataPrefix + "match-promoted-at"
	incompleteHeader  = metadataPrefix + "incomplete"
	droppedHeader     = metadataPrefix + "dropped"
	aclHeader         = metadataPrefix + "acl"
	publicACL         = "public-read"
	// escapedPrefix replaces metadataPrefix in the names of a client's own metadata.
	escapedPrefix = metadataPrefix + "user-"
)

// Version is a version for a Writer to store.
type Version struct {
	Bucket model.BucketID
	// OriginalBucketName labels the new blobs. CopyBack links them into that bucket without a copy, and a
	// later salvage must find them under its name.
	OriginalBucketName string
	Key                string
	Attributes         model.Attributes
	ChecksumAlgorithm  model.ChecksumAlgorithm
	Size               int64
	Content            io.Reader
	// Multipart, unless nil, has the entity tag, checksum and parts that the version keeps. If it has a checksum and
	// a part has none, the Writer computes that from the result of OpenPart.
	Multipart *model.Object
	OpenPart  func(number int) io.Reader
	// Condition names the key's current version, so that concurrent runs do not both write the upload.
	Condition indexcmd.Condition
}

// findHeader returns the empty string if version lacks the header.
func findHeader(version *model.Object, name string) string {
	for _, header := range version.Attributes.Headers {
		if header.Name == name {
			return header.Value
		}
	}
	return ""
}

// getWrittenAt returns the time of the client's upload, or the zero time for an upload of format 1.
func getWrittenAt(salvaged *model.Object) time.Time {
	writtenAt, _ := time.Parse(time.RFC3339Nano, findHeader(salvaged, writtenAtHeader))
	return writtenAt
}

func getOverdueTime(salvaged *model.Object) time.Duration {
	overdueTime, _ := time.ParseDuration(findHeader(salvaged, overdueHeader)) // It is zero without the header.
	return overdueTime
}

// getEffectiveAt is upload.getEffectiveAt for a salvaged version.
func getEffectiveAt(salvaged *model.Object) time.Time {
	return getWrittenAt(salvaged).Add(-getOverdueTime(salvaged))
}

func removeSalvageHeaders(headers []model.Pair) []model.Pair {
	return slices.DeleteFunc(slices.Clone(headers), func(header model.Pair) bool {
		return strings.HasPrefix(header.Name, metadataPrefix)
	})
}

// replaceHeaderPrefix returns headers with newPrefix in place of oldPrefix, and without the others of salvage.
func replaceHeaderPrefix(headers []model.Pair, oldPrefix, newPrefix string) (replaced []model.Pair) {
	for _, header := range headers {
		if suffix, hasPrefix := strings.CutPrefix(header.Name, oldPrefix); hasPrefix {
			replaced = append(replaced, model.Pair{Name: newPrefix + suffix, Value: header.Value})
		} else if !strings.HasPrefix(header.Name, metadataPrefix) {
			replaced = append(replaced, header)
		}
	}
	return replaced
}

// formatDestination returns the bucket and key under which an upload is salvaged.
func (u *upload) formatDestination(bucket, key string) (string, string) {
	if u.belongsToSalvageBucket(bucket) {
		return bucket, key
	}
	if u.position == "" {
		return formatBucketName(objectBucketPrefix, bucket), key
	}
	shortenedKey := strings.ToValidUTF8(key[:min(len(key), model.MaxKeySize-len(u.position)-1)], "")
	return formatBucketName(fragmentBucketPrefix, bucket), shortenedKey + "/" + u.position
}

// belongsToSalvageBucket reports whether bucket, the label of the blobs of u, is one that salvage has created.
// Fragments have such a label, and so have the versions that were re-encrypted in such a bucket.
func (u *upload) belongsToSalvageBucket(bucket string) bool {
	return u.last != nil && u.last.IsSalvageCopy &&
		slices.ContainsFunc([]string{objectBucketPrefix, fragmentBucketPrefix, replacedBucketPrefix},
			func(prefix string) bool { return strings.HasPrefix(bucket, prefix) }) &&
		(findHeader(u.last.Summary, bucketHeader) != bucket ||
			decodeFragmentDescriptor(u.last.Summary.Attributes) != nil)
}

// buildVersion keeps the upload's attributes, but never makes it public.
func (u *upload) buildVersion(destination model.BucketID, originalBucketName, key string) Version {
	version := Version{Bucket: destination, OriginalBucketName: originalBucketName, Key: key, Size: u.getSize()}
	var headers []model.Pair
	addHeader := func(name, value string) { headers = append(headers, model.Pair{Name: name, Value: value}) }
	if descriptor := u.pieces[0].descriptor; u.last == nil && descriptor != nil {
		version.Attributes = encodeFragmentDescriptor(*descriptor)
		headers = version.Attributes.Headers
	} else if u.last != nil {
		summary := u.last.Summary
		version.Attributes.Tags, version.ChecksumAlgorithm = summary.Attributes.Tags, summary.Checksum.Algorithm
		if u.last.IsSalvageCopy {
			version.Attributes.Headers = u.setFormerSalts(summary.Attributes.Headers)
			return version
		}
		headers = replaceHeaderPrefix(summary.Attributes.Headers, metadataPrefix, escapedPrefix)
		addHeader(etagHeader, u.getOriginalSummary().FormatETag())
		if u.last.OriginID != "" {
			addHeader(originHeader, u.last.OriginID)
		}
		if u.last.Upload != 0 {
			addHeader(uploadHeader, strconv.FormatUint(uint64(u.last.Upload), 10))
		}
		if summary.Attributes.IsPublic {
			addHeader(aclHeader, publicACL)
		}
		if u.last.RequestAge > 0 {
			addHeader(requestAgeHeader, (time.Duration(u.last.RequestAge) * time.Millisecond).String())
		}
		if u.last.IfMatch != "" {
			addHeader(ifMatchHeader, u.last.IfMatch)
		}
		if u.last.IfAbsent {
			addHeader(ifNoneMatchHeader, "*")
		}
		if u.last.IsConditionVerified {
			addHeader(verifiedHeader, "true")
		}
		if u.last.MatchPromotedAt != 0 {
			addHeader(promotedAtHeader, time.UnixMilli(u.last.MatchPromotedAt).UTC().Format(time.RFC3339Nano))
		}
		if u.failure != "" {
			addHeader(failureHeader, string(u.failure))
		} else if u.last.RecordsFailure {
			addHeader(noFailureHeader, "true")
		}
	} else if contentType := mime.TypeByExtension(path.Ext(key)); contentType != "" {
		addHeader("content-type", contentType)
	}
	if u.writtenAt != 0 {
		addHeader(writtenAtHeader, time.UnixMicro(u.writtenAt).UTC().Format(time.RFC3339Nano))
	}
	if u.last == nil && u.position == "" {
		addHeader(generationHeader, fmt.Sprint(u.pieces[0].getLastGeneration()))
	}
	if u.overdueTime > 0 {
		addHeader(overdueHeader, u.overdueTime.String())
	}
	if len(u.insufficientCopies) > 0 {
		addHeader(incompleteHeader, strings.Join(u.insufficientCopies, " "))
	}
	if len(u.reencryptions) > 0 {
		addHeader(reencryptionsHeader, u.formatReencryptionIDs())
	}
	if u.isSuperseded {
		addHeader(supersededHeader, "true")
	}
	addHeader(bucketHeader, originalBucketName)
	addHeader(idHeader, u.id)
	version.Attributes.Headers = u.setFormerSalts(headers)
	return version
}

func (u *upload) isSalvagedAs(version *model.Object) bool {
	return findHeader(version, idHeader) == u.id
}

// formatDropID distinguishes the occasions on which the index can drop one upload: once in each lineage, and once
// for each copy that salvage has made of it.
func (u *upload) formatDropID(lineage model.Lineage) string {
	if u.last != nil && u.last.IsSalvageCopy {
		return fmt.Sprintf("%d-%016x", lineage, u.last.Transfer)
	}
	return fmt.Sprint(lineage)
}

// markDroppedVersion takes a result of formatDropID. The attributes may have an earlier one.
func markDroppedVersion(attributes *model.Attributes, dropID string) {
	attributes.Headers = setHeader(attributes.Headers, droppedHeader, dropID)
}

// setHeader returns a copy of headers whose last element is the only one with name.
func setHeader(headers []model.Pair, name, value string) []model.Pair {
	headers = slices.DeleteFunc(slices.Clone(headers), func(header model.Pair) bool { return header.Name == name })
	return append(headers, model.Pair{Name: name, Value: value})
}
