package s3

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/bodypool"
	"photostore/internal/gateway/objects"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/policy"
	"photostore/internal/gateway/sigv4"
)

const (
	maxBucketNameSize  = 63
	maxAccessKeyIDSize = 128
	// maxHostSize is the length of the longest DNS name.
	maxHostSize = 253
)

// request is one S3 request, what the index holds about it, and its response.
type request struct {
	*http.Request
	response

	handler *Handler
	index   Index
	// idCodec is set on first use.
	idCodec       *model.IDCodec
	requester     metaclient.Requester
	requestID     string
	bucketName    string
	key           string
	version       model.VersionID
	isVirtualHost bool
	query         sigv4.Query
	operation     *operation
	// unlistedHost is the host name, unless it is in or below the gateway's domains.
	unlistedHost  string
	configVersion configVersion

	signer
	// accessKey is nil for an anonymous request, and the parent key for a session.
	accessKey *model.AccessKey
	// isAuthenticated means that signature has been verified. caller is anonymous until then.
	isAuthenticated bool
	caller          policy.Caller
	// client is set on first use.
	client policy.Client
	// requiredAccesses has what a mutation has been allowed so far.
	requiredAccesses []policy.Access
	// source is what a copy has been allowed to read, or nil.
	source *copySource
	// isCharged means that the request has been counted in a share; see chargeRequest.
	isCharged bool
	// bucket is not nil once an operation runs, except in ListBuckets and CreateBucket.
	bucket *model.Bucket
	// object is set only if operation.readsObject. It may be nil or a delete marker.
	object *model.Object

	// confirmConfig is nil unless accessKey and bucket may be out of date; see serveOptimisticPut.
	confirmConfig func() error

	// document is the request's share of Handler.documents, or nil.
	document *bodypool.Body
	// loggedDeletions, unless nil, has the lines of DeleteObjects.
	loggedDeletions []logSubject
	// loggedEffect is the result of describeDeletion, and loggedACL the canned ACL that was set.
	loggedEffect, loggedACL string
	// loggedLock describes the lock that the request sets, and its bypass of one.
	loggedLock string
	// loggedSession names the session that the request has issued.
	loggedSession string

	// These spare signature, requiredAccesses and the reader of a download their allocations.
	accessStorage    [2]policy.Access
	signatureStorage sigv4.Signature
	readerStorage    objects.Reader
}

// parseTarget takes the bucket, key and query from the URL. The path is never cleaned.
func (r *request) parseTarget(domains domainList) (err error) {
	path := strings.TrimPrefix(sigv4.DecodePath(r.Request), "/")
	host := normalizeHost(r.Host)
	hostBucket, isListed := domains.findBucket(host)
	if !isListed && len(host) <= maxHostSize {
		r.unlistedHost = host
	}
	r.bucketName, r.isVirtualHost = hostBucket, hostBucket != ""
	if r.isVirtualHost {
		r.key = path
	} else {
		r.bucketName, r.key, _ = strings.Cut(path, "/")
	}
	if r.bucketName != "" || r.key != "" {
		if err := ValidateBucketName(r.bucketName); err != nil {
			if r.Method == http.MethodPut && r.key == "" {
				return err
			}
			return newNoSuchBucketError(r.bucketName)
		}
	}
	err = validateKey(r.key)
	if err != nil {
		return err
	}
	r.query, err = sigv4.ParseQuery(r.URL.RawQuery)
	return err
}

func validateKey(key string) error {
	if len(key) > model.MaxKeySize {
		return model.Errorf(apierror.KeyTooLong,
			"the key has %d bytes, and the limit is %d", len(key), model.MaxKeySize)
	}
	if !utf8.ValidString(key) {
		return model.Errorf(apierror.InvalidURI, "the key %.200q is not valid UTF-8", key)
	}
	return nil
}

func (r *request) getTarget() indexcmd.ObjectKey {
	return indexcmd.ObjectKey{Bucket: r.bucket.ID, Key: r.key}
}

// getHeader is http.Header.Get for a name that is already in canonical form.
func (r *request) getHeader(canonicalName string) string {
	if values := r.Header[canonicalName]; len(values) > 0 {
		return values[0]
	}
	return ""
}

// moveQueryToHeaders restores the headers that a presigner moved into the query string.
// Version 4 signs them, so a content header holds against one that it does not sign.
// Of an anonymous request it takes only the constraints.
func (r *request) moveQueryToHeaders() error {
	for _, parameter := range r.query {
		isStandard := isUploadHeader(parameter.Name) && (r.Method == http.MethodPut || r.Method == http.MethodPost)
		isPresignedHeader := r.signature != nil && (isStandard || hasPrefixFold(parameter.Name, "x-amz-"))
		if !isPresignedHeader && classifyParameter(parameter.Name, parameter.Value) == 0 {
			continue
		}
		if err := validateHeader(parameter.Name, parameter.Value); err != nil {
			return err
		}
		name := http.CanonicalHeaderKey(parameter.Name)
		// The JavaScript SDK signs the checksum of an empty body into a URL for any body.
		if name == "X-Amz-Checksum-Crc32" && parameter.Value == "AAAAAA==" && isPresignedHeader &&
			!r.signature.IsVersion2 {
			continue
		}
		values, isPresent := r.Header[name]
		if isPresent && isStandard && r.signature.IsVersion2 {
			continue // Version 2 signs the header and not the parameter.
		}
		if isPresent && !isStandard && strings.Join(values, ",") != parameter.Value {
			return model.Errorf(model.CodeInvalidArgument,
				"the header and the query parameter %.64q differ", parameter.Name)
		}
		r.Header[name] = []string{parameter.Value}
	}
	return nil
}

// isUploadHeader reports whether a presigner may move a content header into the query string.
// Expires is not among them, because Version 2 uses that name for the lifetime of the URL.
func isUploadHeader(name string) bool {
	canonicalName := getContentHeaderName(name)
	return canonicalName != "" && canonicalName != "Expires"
}

// checkHeaders refuses a request that asks for something the store would not do.
func checkHeaders(header http.Header) error {
	for name, values := range header {
		feature, isAmazonHeader := strings.CutPrefix(name, "X-Amz-")
		if !isAmazonHeader {
			continue
		}
		if isUnsupportedFeature(feature) {
			return apierror.Unsupported("the header %.64q", strings.ToLower(name))
		}
		namesOwner := feature == "Expected-Bucket-Owner" || feature == "Source-Expected-Bucket-Owner"
		if namesOwner && values[0] != ownerID && values[0] != model.AccountID {
			return model.Errorf(apierror.AccessDenied, "the bucket's owner is %q, not %.64q", ownerID, values[0])
		}
	}
	return nil
}

var unsupportedFeaturePrefixes = []string{
	"Server-Side-Encryption-", "Copy-Source-Server-Side", "Object-Lock-", "Grant-", "If-Match-", "Rename-",
}

func isUnsupportedFeature(feature string) bool {
	switch feature {
	case "Date", "Content-Sha256", "Object-Lock-Mode", "Object-Lock-Retain-Until-Date", "Object-Lock-Legal-Hold":
		return false
	case "Website-Redirect-Location", "Write-Offset-Bytes", "Mfa":
		return true
	}
	for _, prefix := range unsupportedFeaturePrefixes {
		if strings.HasPrefix(feature, prefix) {
			return true
		}
	}
	return false
}

func hasPrefixFold(text, prefix string) bool {
	return len(text) >= len(prefix) && strings.EqualFold(text[:len(prefix)], prefix)
}

// parseCount parses a non-negative integer and caps it at limit. Empty text gives defaultCount.
func parseCount(name, text string, defaultCount, limit int) (int, error) {
	if text == "" {
		return defaultCount, nil
	}
	count, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, model.Errorf(model.CodeInvalidArgument,
			"%s must be a non-negative 32-bit integer, not %.64q", name, text)
	}
	return min(int(count), limit), nil
}

// escapeKey percent-encodes every byte but the unreserved characters and the slash.
func escapeKey(key string) string {
	return sigv4.EscapeURI(key, true)
}

// getObjectURL returns the URL of the request's key, in the request's addressing style.
func (r *request) getObjectURL() string {
	location := "http://" + r.Host + "/"
	if r.TLS != nil || (r.handler.trustedProxies.acceptsHints(r.Request) && isForwardedFromTLS(r.Header)) {
		location = "https://" + r.Host + "/"
	}
	if !r.isVirtualHost {
		location += r.bucketName + "/"
	}
	return location + escapeKey(r.key)
}

// isForwardedFromTLS reports whether the first proxy received the request over HTTPS. A client can
// forge these headers, so they may affect nothing but the response to that client.
func isForwardedFromTLS(header http.Header) bool {
	getFirstHop := func(name string) string {
		hop, _, _ := strings.Cut(strings.ToLower(header.Get(name)), ",")
		return strings.NewReplacer(`"`, "", " ", "").Replace(hop)
	}
	return getFirstHop("X-Forwarded-Proto") == "https" || getFirstHop("X-Forwarded-Scheme") == "https" ||
		getFirstHop("X-Forwarded-Ssl") == "on" ||
		slices.Contains(strings.Split(getFirstHop("Forwarded"), ";"), "proto=https")
}
