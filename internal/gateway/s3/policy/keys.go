package policy

import (
	"net/url"
	"strconv"
	"strings"
	"time"

	"photostore/internal/cluster/model"
)

// keyKind is a condition key, without the name of a tag.
type keyKind uint8

const (
	keyUserID keyKind = iota
	keyUserName
	keyPrincipalARN
	keySubject

	keySourceIP
	keySecureTransport
	keyReferer
	keyUserAgent
	keyCurrentTime
	keyPrefix
	keyDelimiter
	keyMaxKeys
	keyCopySource
	keyMetadataDirective
	keyACL
	keyEncryption
	keyStorageClass
	keyLockMode
	keyRetainUntil
	keyRetentionDays
	keyLegalHold
	keyExistingTag
	keyNewTag
	keyNewTagNames
)

// valueType says which operators apply to a key.
type valueType uint8

const (
	typeString valueType = iota
	typeAddress
	typeBool
	typeNumber
	typeDate
)

// keySpecifications is keyed by lower-case names, because IAM compares them without regard to case.
var keySpecifications = map[string]conditionKey{
	"aws:userid":                      {kind: keyUserID},
	"aws:username":                    {kind: keyUserName},
	"aws:principalarn":                {kind: keyPrincipalARN},
	"jwt:sub":                         {kind: keySubject},
	"aws:sourceip":                    {kind: keySourceIP, valueType: typeAddress},
	"aws:securetransport":             {kind: keySecureTransport, valueType: typeBool},
	"aws:referer":                     {kind: keyReferer},
	"aws:useragent":                   {kind: keyUserAgent},
	"aws:currenttime":                 {kind: keyCurrentTime, valueType: typeDate},
	"s3:prefix":                       {kind: keyPrefix},
	"s3:delimiter":                    {kind: keyDelimiter},
	"s3:max-keys":                     {kind: keyMaxKeys, valueType: typeNumber},
	"s3:x-amz-copy-source":            {kind: keyCopySource},
	"s3:x-amz-metadata-directive":     {kind: keyMetadataDirective},
	"s3:x-amz-acl":                    {kind: keyACL, fact: NewHeaders},
	"s3:x-amz-server-side-encryption": {kind: keyEncryption, fact: NewHeaders},
	"s3:x-amz-storage-class":          {kind: keyStorageClass, fact: NewHeaders},
	"s3:existingobjecttag/":           {kind: keyExistingTag, fact: ExistingTags},
	"s3:requestobjecttag/":            {kind: keyNewTag, fact: NewTags},
	"s3:requestobjecttagkeys":         {kind: keyNewTagNames, fact: NewTags},

	"s3:object-lock-mode":                     {kind: keyLockMode, fact: NewHeaders},
	"s3:object-lock-retain-until-date":        {kind: keyRetainUntil, valueType: typeDate, fact: NewHeaders},
	"s3:object-lock-remaining-retention-days": {kind: keyRetentionDays, valueType: typeNumber, fact: NewHeaders},
	"s3:object-lock-legal-hold":               {kind: keyLegalHold, fact: NewHeaders},
}

type conditionKey struct {
	kind      keyKind
	valueType valueType
	// fact is the part of an Access that has the key's value, if that can be unknown.
	fact    Facts
	tagName string
}

func parseKey(name string) (key conditionKey, isKnown bool) {
	base, tagName, hasTag := strings.Cut(name, "/")
	if hasTag {
		base += "/"
	}
	key, isKnown = keySpecifications[strings.ToLower(base)]
	key.tagName = tagName
	return key, isKnown && hasTag == (tagName != "")
}

// identifiesCaller is true for the keys that can be variables.
func (k keyKind) identifiesCaller() bool { return k <= keySubject }

// appendValues appends the request's values of key, in the form in which the store acts on them. An absent key
// has none.
func (r *Request) appendValues(values []string, key *conditionKey) []string {
	var value string
	switch key.kind {
	case keyUserID, keyUserName, keyPrincipalARN, keySubject:
		value = r.Caller.getValue(key.kind)
	case keySourceIP:
		if r.Client.Address.IsValid() {
			value = r.Client.Address.String()
		}
	case keySecureTransport:
		value = strconv.FormatBool(r.Client.IsSecure)
	case keyReferer:
		value = r.Client.Referer
	case keyUserAgent:
		value = r.Client.UserAgent
	case keyCurrentTime:
		value = r.Client.Time.Format(time.RFC3339Nano)
	case keyPrefix, keyDelimiter:
		return r.appendListingValue(values, key.kind)
	case keyMaxKeys:
		value = r.MaxKeys
	case keyCopySource:
		path, _, _ := strings.Cut(r.Header.Get("X-Amz-Copy-Source"), "?versionId=")
		path, _ = url.QueryUnescape(path) // The copy fails if this does.
		value = strings.TrimPrefix(path, "/")
	case keyMetadataDirective:
		value = strings.ToUpper(r.Header.Get("X-Amz-Metadata-Directive"))
	case keyACL:
		value = strings.ToLower(r.Header.Get("X-Amz-Acl"))
	case keyEncryption:
		if value = r.Header.Get("X-Amz-Server-Side-Encryption"); strings.EqualFold(value, "AES256") {
			value = "AES256"
		}
	case keyStorageClass:
		value = strings.ToUpper(r.Header.Get("X-Amz-Storage-Class"))
	case keyLockMode:
		value = r.Header.Get("X-Amz-Object-Lock-Mode")
	case keyRetainUntil:
		value = r.Header.Get("X-Amz-Object-Lock-Retain-Until-Date")
	case keyRetentionDays:
		value = formatRemainingDays(r.Header.Get("X-Amz-Object-Lock-Retain-Until-Date"), r.Client.Time)
	case keyLegalHold:
		value = r.Header.Get("X-Amz-Object-Lock-Legal-Hold")
	case keyExistingTag:
		return appendTagValue(values, r.ExistingTags, key.tagName)
	case keyNewTag:
		return appendTagValue(values, r.NewTags, key.tagName)
	case keyNewTagNames:
		for _, tag := range r.NewTags {
			values = append(values, tag.Name)
		}
	}
	if value == "" {
		return values
	}
	return append(values, value)
}

// formatRemainingDays counts a part of a day as a day. It returns "" unless date is valid.
func formatRemainingDays(date string, now time.Time) string {
	const millisecondsPerDay = 24 * 60 * 60 * 1000
	end, isValid := parseNumber(typeDate, date)
	if !isValid {
		return ""
	}
	return strconv.FormatInt((end-now.UnixMilli()+millisecondsPerDay-1)/millisecondsPerDay, 10)
}

// appendListingValue gives every listing a prefix and a delimiter, which may be empty.
func (r *Request) appendListingValue(values []string, kind keyKind) []string {
	switch {
	case !r.Action.hasTrait(lists):
		return values
	case kind == keyPrefix:
		return append(values, r.Prefix)
	}
	return append(values, r.Delimiter)
}

func appendTagValue(values []string, tags []model.Pair, name string) []string {
	for _, tag := range tags {
		if tag.Name == name {
			return append(values, tag.Value)
		}
	}
	return values
}
