package salvage

import (
	"mime"
	"path"
	"slices"
	"strings"
	"time"

	"photostore/internal/cluster/model"
)

// MetadataPrefix begins the names of the user metadata that salvage adds.
const MetadataPrefix = "x-amz-meta-salvage-"

const (
	idHeader        = MetadataPrefix + "id"
	writtenAtHeader = MetadataPrefix + "written-at"
	etagHeader      = MetadataPrefix + "etag"
	aclHeader       = MetadataPrefix + "acl"
	// escapedPrefix replaces MetadataPrefix in the names of an upload's own metadata.
	escapedPrefix = MetadataPrefix + "user-"
)

// formatDestination returns the bucket and key under which an upload is exported.
func (u *upload) formatDestination(bucket, key string) (string, string) {
	if u.position == "" {
		return formatBucketName(objectBucketPrefix, bucket), key
	}
	shortenedKey := strings.ToValidUTF8(key[:min(len(key), model.MaxKeySize-len(u.position)-1)], "")
	return formatBucketName(fragmentBucketPrefix, bucket), shortenedKey + "/" + u.position
}

// buildVersion keeps the upload's attributes, but never makes it public.
func (u *upload) buildVersion(key string) *model.Object {
	version := &model.Object{Key: key, Size: u.getSize()}
	addHeader := func(name, value string) {
		version.Attributes.Headers = append(version.Attributes.Headers, model.Pair{Name: name, Value: value})
	}
	if u.summary != nil {
		version.Attributes.Tags, version.Checksum.Algorithm = u.summary.Attributes.Tags, u.summary.Checksum.Algorithm
		for _, header := range u.summary.Attributes.Headers {
			if suffix, isReserved := strings.CutPrefix(header.Name, MetadataPrefix); isReserved {
				header.Name = escapedPrefix + suffix
			}
			addHeader(header.Name, header.Value)
		}
		addHeader(etagHeader, u.summary.FormatETag())
		if u.summary.Attributes.IsPublic {
			addHeader(aclHeader, "public-read")
		}
	} else if contentType := mime.TypeByExtension(path.Ext(key)); contentType != "" {
		addHeader("content-type", contentType)
	}
	if u.writtenAt != 0 {
		addHeader(writtenAtHeader, time.UnixMicro(u.writtenAt).UTC().Format(time.RFC3339Nano))
	}
	addHeader(idHeader, u.id)
	return version
}

// collectUploadIDs returns the upload.id of each exported version.
func collectUploadIDs(versions []*model.Object) map[string]bool {
	ids := map[string]bool{}
	for _, version := range versions {
		headers := version.Attributes.Headers
		index := slices.IndexFunc(headers, func(header model.Pair) bool { return header.Name == idHeader })
		if index >= 0 {
			ids[headers[index].Value] = true
		}
	}
	return ids
}
