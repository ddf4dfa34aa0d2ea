package s3

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/httpserver"
	"photostore/internal/gateway/objects"
	"photostore/internal/gateway/s3/lifecycle"
	"photostore/internal/gateway/s3/policy"
	"photostore/internal/gateway/s3/postform"
	"photostore/internal/gateway/s3/xmldoc"
	"photostore/internal/gateway/sigv4"
)

// putObject serves PutObject and CopyObject.
func (h *Handler) putObject(r *request) (err error) {
	put := objects.PutRequest{Requester: r.requester, Bucket: r.bucket, Key: r.key}
	put.Attributes, err = h.parseAttributes(r.bucket, r.Header)
	if err != nil {
		return err
	}
	put.StorageClass, err = h.parseStorageClass(r.Header)
	if err != nil {
		return err
	}
	put.Lock, err = h.parseObjectLock(r, r.Header)
	if err != nil {
		return err
	}
	put.Condition, err = r.parseWriteCondition()
	if err != nil {
		return err
	}
	if r.isCopy() {
		put.EventType = model.EventCopy
		return h.copyObject(r, put)
	}
	if err := cmp.Or(r.authorizeNewObject(r.Header, put.Attributes), checkFullObjectType(r.Header)); err != nil {
		return err
	}
	put.Payload, err = r.openObjectPayload()
	if err != nil {
		return err
	}
	put.Payload.Authorize = r.confirmConfig
	if _, err := h.storeObject(r, put); err != nil {
		return err
	}
	return r.writeStatus(http.StatusOK)
}

// storeObject commits an upload and describes the new version in the response headers.
func (h *Handler) storeObject(r *request, put objects.PutRequest) (*model.Object, error) {
	if err := h.checkQuota(r, put.Payload.Size); err != nil {
		return nil, err
	}
	object, err := h.objects.Put(r.Context(), put)
	if err != nil {
		return nil, err
	}
	r.setHeader("ETag", formatETag(object.MD5, 0))
	r.setChecksumHeaders(object.Checksum, 0)
	r.describeNewVersion(object)
	return object, nil
}

// describeNewVersion omits the ID of the null version, as S3 does after a write.
func (r *request) describeNewVersion(object *model.Object) {
	if !object.IsNullVersion {
		r.setHeader(versionHeader, r.formatVersionID(object.Version, false))
	}
	if object.Attributes.IsPublic {
		r.loggedACL = publicRead
	}
	r.setExpirationHeader(object)
	r.setEncryptionHeader(object.IsSealed())
}

func (r *request) setExpirationHeader(object *model.Object) {
	if expiration := lifecycle.FormatExpiration(r.bucket.Lifecycle, object); expiration != "" {
		r.setHeader("x-amz-expiration", expiration)
	}
}

// postObject serves a browser upload. The form's fields take the place of the request's headers.
func (h *Handler) postObject(r *request) error {
	body, err := sigv4.NewBody(r.Request, nil)
	if err != nil {
		return err
	}
	metered := &meteredFormBody{source: body, writer: r.writer}
	form, err := postform.Parse(r.getHeader("Content-Type"), metered)
	if err = cmp.Or(metered.err, err); err != nil {
		return err
	}
	metered.hasReachedFile = true
	r.key, err = form.GetKey()
	if err != nil {
		return err
	}
	if err := validateKey(r.key); err != nil {
		return err
	}
	if err := h.authorizeForm(r, form); err != nil {
		return err
	}
	if algorithm, isSet := form.Fields["x-amz-server-side-encryption"]; isSet {
		if err := h.checkEncryption(algorithm); err != nil {
			return err
		}
	}
	put, err := h.convertForm(r, form)
	if err != nil {
		return err
	}
	put.EventType = model.EventPost
	object, err := h.storeObject(r, put)
	if err != nil {
		return err
	}
	return r.writeFormResult(form.Fields, formatETag(object.MD5, 0))
}

// meteredFormBody charges a request for the fields that precede its file, which anyone can send.
type meteredFormBody struct {
	source         io.Reader
	writer         http.ResponseWriter
	hasReachedFile bool
	// err is set if the charge was refused.
	err error
}

func (b *meteredFormBody) Read(data []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	count, err := b.source.Read(data)
	if !b.hasReachedFile {
		if err := httpserver.ChargeText(b.writer, data[:count]); err != nil {
			b.err = model.Errorf(model.CodeOverloaded, "%v", err)
			return 0, b.err
		}
	}
	return count, err
}

// authorizeForm accepts a form without a signature only if the bucket's policy lets everyone upload.
func (h *Handler) authorizeForm(r *request, form *postform.Form) (err error) {
	r.signer, err = newSigner(sigv4.ParseForm(form.Fields))
	if err != nil {
		return err
	}
	if r.signature != nil {
		if err := h.authenticateForm(r, form.Fields["policy"]); err != nil {
			return err
		}
	}
	access := policy.Access{Action: policy.PutObject, Key: r.key, Unknown: policy.NewHeaders | policy.NewTags}
	if err := r.requireAccess(access); err != nil || r.signature == nil {
		return err
	}
	return form.CheckPolicy(r.bucketName, time.Now())
}

func (h *Handler) authenticateForm(r *request, signedPolicy string) error {
	if err := h.resolveRequest(r); err != nil {
		return err
	}
	secret, err := r.findSecret(r.accessKey, time.Now())
	if err != nil {
		return err
	}
	if err := h.verifier.VerifyPolicy(r.signature, secret, signedPolicy); err != nil {
		return err
	}
	if err := r.markAuthenticated(); err != nil {
		return err
	}
	if r.bucket == nil {
		return newNoSuchBucketError(r.bucketName)
	}
	r.bindAuthorization()
	return nil
}

func (h *Handler) convertForm(r *request, form *postform.Form) (put objects.PutRequest, err error) {
	header := http.Header{}
	for name, value := range form.Fields {
		if name == "acl" {
			name = "x-amz-acl"
		}
		if strings.HasPrefix(name, "x-amz-") {
			if err := validateHeader(name, value); err != nil {
				return put, err
			}
		}
		header.Set(name, strings.Trim(value, " \t")) // HTTP drops this whitespace from a header.
	}
	err = cmp.Or(checkHeaders(header),
		r.checkConstraints(header, uploadConstraints|constraintLock), checkFullObjectType(header))
	if err != nil {
		return put, err
	}
	form.CheckLateField = checkLateField
	put.Requester, put.Bucket, put.Key = r.requester, r.bucket, r.key
	put.Condition, err = r.parseFormCondition(header)
	if err != nil {
		return put, err
	}
	put.Attributes, err = h.parseAttributes(r.bucket, header)
	if err != nil {
		return put, err
	}
	put.StorageClass, err = h.parseStorageClass(header)
	if err != nil {
		return put, err
	}
	put.Lock, err = h.parseObjectLock(r, header)
	if err != nil {
		return put, err
	}
	if document, hasTags := form.Fields["tagging"]; hasTags {
		put.Attributes.Tags, err = parseTagDocument([]byte(document), maxObjectTagCount)
		if err != nil {
			return put, err
		}
	}
	if err := r.authorizeNewObject(header, put.Attributes); err != nil {
		return put, err
	}
	expected, err := parseExpectedDigests(header)
	put.Payload = expected.buildPayload(form, -1, maxPayloadSize)
	if r.ContentLength >= 0 {
		put.Payload.MaxSize = min(r.ContentLength, maxPayloadSize)
	}
	return put, err
}

// parseFormCondition joins the conditions in the request's header and in the form's fields.
func (r *request) parseFormCondition(fields http.Header) (indexcmd.Condition, error) {
	condition, headerErr := r.parseWriteCondition()
	inFields, fieldErr := parseETagConditions(fields)
	err := cmp.Or(headerErr, fieldErr, addCondition(&condition, inFields.IfMatch, inFields.IfAbsent))
	return condition, err
}

// checkLateField checks a field that follows the file, and therefore has no effect.
func checkLateField(name string) error {
	if classifyConstraint(http.CanonicalHeaderKey(name)) != 0 {
		return fmt.Errorf("the field %.64q must precede the file", name)
	}
	if strings.EqualFold(name, "file") {
		return errors.New("it has a second file")
	}
	return nil
}

func (r *request) writeFormResult(fields map[string]string, etag string) error {
	redirect, hasRedirect := fields["success_action_redirect"]
	if !hasRedirect {
		redirect = fields["redirect"]
	}
	if target, err := url.Parse(redirect); err == nil && (target.Scheme == "http" || target.Scheme == "https") {
		result := "bucket=" + r.bucketName + "&key=" + url.QueryEscape(r.key) + "&etag=" + url.QueryEscape(etag)
		target.RawQuery = strings.TrimPrefix(target.RawQuery+"&"+result, "&")
		r.setHeader("Location", target.String())
		return r.writeStatus(http.StatusSeeOther)
	}
	r.setHeader("Location", r.getObjectURL())
	switch fields["success_action_status"] {
	case "200":
		return r.writeStatus(http.StatusOK)
	case "201":
		document := xmldoc.NewUnqualifiedBuilder("PostResponse")
		r.addObjectLocation(document, etag)
		r.writeBody(http.StatusCreated, "application/xml", document.Finish())
		return nil
	default:
		return r.writeStatus(http.StatusNoContent)
	}
}

func (r *request) addObjectLocation(document *xmldoc.Builder, etag string) {
	document.AddText("Location", r.getObjectURL())
	document.AddText("Bucket", r.bucketName)
	document.AddRepresentableText("Key", r.key)
	document.AddText("ETag", etag)
}
