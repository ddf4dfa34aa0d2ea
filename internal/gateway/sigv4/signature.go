// Package sigv4 authenticates S3 requests. It verifies AWS Signature Version 4 and Version 2, in
// a header, a presigned URL or a POST form, and it decodes and verifies request bodies.
//
// A handler calls ParseRequest, looks up the secret of the access key, calls Verifier.Verify, and
// reads the payload through NewBody. Every error is a *model.Error whose code is the S3 error code.
package sigv4

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strconv"
	"strings"
	"time"

	"photostore/internal/cluster/model"
)

// The S3 error codes that this package returns, besides model.CodeInvalidArgument,
// model.CodeInvalidRequest, model.CodeIncompleteBody and model.CodeOverloaded.
const (
	// Status 403.
	CodeAccessDenied          model.Code = "AccessDenied"
	CodeSignatureDoesNotMatch model.Code = "SignatureDoesNotMatch"
	CodeRequestTimeTooSkewed  model.Code = "RequestTimeTooSkewed"

	// Status 400.
	CodeAuthorizationHeaderMalformed      model.Code = "AuthorizationHeaderMalformed"
	CodeAuthorizationQueryParametersError model.Code = "AuthorizationQueryParametersError"
	CodeContentSHA256Mismatch             model.Code = "XAmzContentSHA256Mismatch"
	CodeMalformedTrailer                  model.Code = "MalformedTrailerError"
	CodeRequestTimeout                    model.Code = "RequestTimeout"

	// Status 501.
	CodeNotImplemented model.Code = "NotImplemented"
)

const (
	algorithmV4     = "AWS4-HMAC-SHA256"
	algorithmV4A    = "AWS4-ECDSA-P256-SHA256"
	timestampLayout = "20060102T150405Z"
	s3ScopeSuffix   = "/s3/aws4_request"
	stsScopeSuffix  = "/sts/aws4_request"
	dateLength      = len("20060102")
	// maxScopeLength bounds the keys of the signing key cache.
	maxScopeLength = 128

	sessionTokenHeader = "X-Amz-Security-Token"

	maxClockSkew       = 15 * time.Minute
	maxPresignLifetime = 7 * 24 * time.Hour
)

// Signature is a request's claim to be signed by an access key. It proves nothing until
// Verifier.Verify or Verifier.VerifyPolicy has accepted it.
type Signature struct {
	AccessKeyID string
	// SessionToken is x-amz-security-token, or empty.
	SessionToken string
	// IsPresigned means that the signature is in the query string. It then covers every x-amz-*
	// query parameter.
	IsPresigned bool
	IsVersion2  bool

	value     string
	query     Query
	signedAt  time.Time
	expiresAt time.Time

	// The remaining fields belong to Version 4. scope is "date/region/s3/aws4_request".
	timestamp     string
	scope         string
	signedHeaders string
	// key is set by a successful verification. It verifies the chunks of the body.
	key *signingKey
	// isForSTS means that the scope must name that service instead of s3.
	isForSTS bool
}

// GetSigningTime returns the date that the signature covers, on the signer's clock.
func (s *Signature) GetSigningTime() time.Time { return s.signedAt }

// ParseRequest returns the signature in the Authorization header or the query string of request,
// or nil if the request is anonymous.
func ParseRequest(request *http.Request) (*Signature, error) {
	return ParseRequestInto(new(Signature), request)
}

// ParseRequestInto is ParseRequest without an allocation: it returns signature or nil.
func ParseRequestInto(signature *Signature, request *http.Request) (*Signature, error) {
	return parseRequest(signature, request, false)
}

// ParseSTSRequest is ParseRequest for a call of STS, whose parameters are in body. It accepts only a signature that
// covers them, since the holder of any other could turn it into a request for credentials.
func ParseSTSRequest(request *http.Request, body []byte) (*Signature, error) {
	signature, err := parseRequest(new(Signature), request, true)
	if signature == nil {
		return nil, err
	}
	payloadHash, digest := getHeader(request.Header, contentSHA256Header), sha256.Sum256(body)
	coversBody := payloadHash == "" || payloadHash == hex.EncodeToString(digest[:])
	if signature.IsVersion2 || signature.IsPresigned || !coversBody {
		return nil, model.Errorf(CodeAccessDenied,
			"STS needs a Version 4 signature in the Authorization header that covers the body.")
	}
	return signature, nil
}

func parseRequest(signature *Signature, request *http.Request, isForSTS bool) (*Signature, error) {
	query, err := ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, err
	}
	authorization, hasHeader := request.Header["Authorization"]
	hasQueryV4 := query.hasParameter("X-Amz-Algorithm") || query.hasParameter("X-Amz-Credential") ||
		query.hasParameter("X-Amz-Signature")
	hasQueryV2 := query.hasParameter("AWSAccessKeyId") || query.hasParameter("Signature")
	if !hasHeader && !hasQueryV4 && !hasQueryV2 {
		return nil, nil
	}

	*signature = Signature{query: query, IsPresigned: !hasHeader, isForSTS: isForSTS}
	signature.SessionToken = cmp.Or(
		getHeader(request.Header, sessionTokenHeader), query.getValueFold(sessionTokenHeader))
	switch {
	case hasHeader && (hasQueryV4 || hasQueryV2), hasQueryV4 && hasQueryV2:
		err = model.Errorf(model.CodeInvalidArgument,
			"Only one of the Authorization header, X-Amz-Signature and Signature may be specified.")
	case hasHeader:
		err = signature.parseHeader(authorization[0], request.Header)
	case hasQueryV4:
		err = signature.parsePresignedV4()
	default:
		err = signature.parsePresignedV2()
	}
	if err != nil {
		return nil, err
	}
	return signature, nil
}

// ParseForm returns the signature in the fields of a POST form, whose names are in lower case, or
// nil if the form is anonymous.
func ParseForm(fields map[string]string) (*Signature, error) {
	signature, err := parseFormSignature(fields)
	if signature != nil {
		signature.SessionToken = fields["x-amz-security-token"]
	}
	return signature, err
}

func parseFormSignature(fields map[string]string) (*Signature, error) {
	switch {
	case fields["x-amz-signature"] != "" || fields["x-amz-credential"] != "":
		if err := checkAlgorithm(fields["x-amz-algorithm"], model.CodeInvalidArgument); err != nil {
			return nil, err
		}
		signature := &Signature{value: fields["x-amz-signature"], timestamp: fields["x-amz-date"]}
		if signature.value == "" {
			return nil, model.Errorf(model.CodeInvalidArgument, "The form has x-amz-credential but no x-amz-signature.")
		}
		if err := signature.parseCredential(fields["x-amz-credential"], model.CodeInvalidArgument); err != nil {
			return nil, err
		}
		return signature, nil
	case fields["signature"] == "" && fields["awsaccesskeyid"] == "":
		return nil, nil
	case fields["signature"] == "" || fields["awsaccesskeyid"] == "":
		return nil, model.Errorf(model.CodeInvalidArgument, "The form must have both AWSAccessKeyId and Signature.")
	}
	return &Signature{AccessKeyID: fields["awsaccesskeyid"], IsVersion2: true, value: fields["signature"]}, nil
}

func (s *Signature) parseHeader(authorization string, header http.Header) error {
	algorithm, parameters, _ := strings.Cut(authorization, " ")
	if algorithm == "AWS" {
		return s.parseHeaderV2(parameters, header)
	}
	if err := checkAlgorithm(algorithm, model.CodeInvalidArgument); err != nil {
		return err
	}
	var credential string
	for parameter := range strings.SplitSeq(parameters, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(parameter), "="); name {
		case "Credential":
			credential = value
		case "SignedHeaders":
			s.signedHeaders = value
		case "Signature":
			s.value = value
		}
	}
	if s.signedHeaders == "" || s.value == "" {
		return model.Errorf(CodeAuthorizationHeaderMalformed,
			"The Authorization header must have Credential, SignedHeaders and Signature.")
	}
	if err := s.parseRequestTime(header); err != nil {
		return err
	}
	return s.parseCredential(credential, CodeAuthorizationHeaderMalformed)
}

// ParseRequestTime returns the date of a request that is signed in its header. It verifies nothing.
func ParseRequestTime(header http.Header) (time.Time, error) {
	var signature Signature
	err := signature.parseRequestTime(header)
	return signature.signedAt, err
}

// parseRequestTime reads X-Amz-Date or, without it, Date.
func (s *Signature) parseRequestTime(header http.Header) error {
	text := getHeader(header, "X-Amz-Date")
	if text == "" {
		text = getHeader(header, "Date")
	}
	signedAt, err := parseTimestamp(text)
	if err == nil {
		s.signedAt, s.timestamp = signedAt, text
		return nil
	}
	for _, layout := range [...]string{http.TimeFormat, time.RFC1123Z, time.RFC1123} {
		signedAt, err = time.Parse(layout, text)
		if err == nil {
			s.signedAt, s.timestamp = signedAt, signedAt.UTC().Format(timestampLayout)
			return nil
		}
	}
	return model.Errorf(CodeAccessDenied, "AWS authentication requires a valid Date or x-amz-date header.")
}

// parseTimestamp equals time.Parse with timestampLayout. It rearranges text into RFC 3339, the only
// layout for which package time has a fast path.
func parseTimestamp(text string) (time.Time, error) {
	if len(text) != len(timestampLayout) {
		return time.Parse(timestampLayout, text)
	}
	rearranged := [...]byte{
		text[0], text[1], text[2], text[3], '-', text[4], text[5], '-', text[6], text[7], text[8],
		text[9], text[10], ':', text[11], text[12], ':', text[13], text[14], text[15],
	}
	return time.Parse(time.RFC3339, string(rearranged[:]))
}

// getHeader is http.Header.Get for a name that is already in canonical form.
func getHeader(header http.Header, canonicalName string) string {
	values := header[canonicalName]
	if len(values) == 0 {
		return ""
	}
	return values[0]
}

func (s *Signature) parsePresignedV4() error {
	const code = CodeAuthorizationQueryParametersError
	if err := checkAlgorithm(s.query.GetValue("X-Amz-Algorithm"), code); err != nil {
		return err
	}
	s.value = s.query.GetValue("X-Amz-Signature")
	s.signedHeaders = s.query.GetValue("X-Amz-SignedHeaders")
	if s.value == "" || s.signedHeaders == "" {
		return model.Errorf(code, "A presigned URL must have X-Amz-Signature and X-Amz-SignedHeaders.")
	}
	s.timestamp = s.query.GetValue("X-Amz-Date")
	var err error
	s.signedAt, err = parseTimestamp(s.timestamp)
	if err != nil {
		return model.Errorf(code, "X-Amz-Date must have the format yyyyMMddTHHmmssZ.")
	}
	seconds, err := strconv.ParseInt(s.query.GetValue("X-Amz-Expires"), 10, 32)
	if err != nil {
		return model.Errorf(code, "X-Amz-Expires must be a number of seconds.")
	}
	lifetime := time.Duration(seconds) * time.Second
	if lifetime <= 0 || lifetime > maxPresignLifetime {
		return model.Errorf(CodeAccessDenied,
			"X-Amz-Expires is %d, but must be between 1 and %.0f seconds.", seconds, maxPresignLifetime.Seconds())
	}
	s.expiresAt = s.signedAt.Add(lifetime)
	return s.parseCredential(s.query.GetValue("X-Amz-Credential"), code)
}

// parseCredential accepts any region. s.timestamp must be set.
func (s *Signature) parseCredential(credential string, code model.Code) error {
	scopeSuffix := s3ScopeSuffix
	if s.isForSTS {
		scopeSuffix = stsScopeSuffix
	}
	s.AccessKeyID, s.scope, _ = strings.Cut(credential, "/")
	if s.AccessKeyID == "" || len(s.scope) > maxScopeLength || strings.Count(s.scope, "/") != 3 ||
		strings.IndexByte(s.scope, '/') != dateLength || !strings.HasSuffix(s.scope, scopeSuffix) {
		return model.Errorf(code, "The credential must have the format ACCESS_KEY_ID/yyyyMMdd/REGION%s.", scopeSuffix)
	}
	if !strings.HasPrefix(s.timestamp, s.scope[:dateLength]) {
		return model.Errorf(code,
			"The credential's date %q differs from the date of the request.", s.scope[:dateLength])
	}
	return nil
}

func checkAlgorithm(algorithm string, code model.Code) error {
	switch algorithm {
	case algorithmV4:
		return nil
	case algorithmV4A:
		return model.Errorf(CodeNotImplemented, "Signature Version 4A is not supported. Use %s.", algorithmV4)
	}
	return model.Errorf(code, "The signature algorithm %.64q is not supported. Use %s.", algorithm, algorithmV4)
}

func (s *Signature) checkTime(now time.Time) error {
	switch {
	case !s.IsPresigned && now.Sub(s.signedAt).Abs() > maxClockSkew:
		return model.Errorf(CodeRequestTimeTooSkewed,
			"The request time %s differs from the server time %s by more than %s.",
			s.timestamp, now.UTC().Format(timestampLayout), maxClockSkew)
	case s.IsPresigned && now.After(s.expiresAt):
		return model.Errorf(CodeAccessDenied, "Request has expired.")
	case s.IsPresigned && s.signedAt.Sub(now) > maxClockSkew:
		return model.Errorf(CodeAccessDenied, "Request is not valid yet.")
	}
	return nil
}
