package s3

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/policy"
	"photostore/internal/gateway/s3/xmldoc"
)

const (
	// ownerID is the one account that owns every bucket and object. Access keys hold rights within it.
	ownerID     = "photostore"
	ownerMarkup = "<ID>" + ownerID + "</ID><DisplayName>" + ownerID + "</DisplayName>"
	allUsersURI = "http://acs.amazonaws.com/groups/global/AllUsers"
	publicRead  = "public-read"
)

// parseCannedACL reports whether a canned ACL grants reading to everyone.
func parseCannedACL(name string) (isPublic bool, err error) {
	switch strings.ToLower(name) {
	case "", "private", "bucket-owner-read", "bucket-owner-full-control":
		return false, nil
	case publicRead:
		return true, nil
	case "public-read-write", "authenticated-read", "aws-exec-read", "log-delivery-write":
		return false, apierror.Unsupported("the canned ACL %s", name)
	}
	return false, model.Errorf(model.CodeInvalidArgument, "%.64q is not a canned ACL", name)
}

func formatCannedACL(isPublic bool) string {
	if isPublic {
		return publicRead
	}
	return "private"
}

// describeNewACL returns the header on which the condition key s3:x-amz-acl depends. An ACL document counts as the
// canned ACL that it equals.
func (r *request) describeNewACL(isPublic bool) http.Header {
	return http.Header{"X-Amz-Acl": {cmp.Or(r.getHeader("X-Amz-Acl"), formatCannedACL(isPublic))}}
}

// parseACLDocument accepts the grants that equal the canned ACL private or public-read.
func parseACLDocument(data []byte) (isPublic bool, err error) {
	var document struct {
		XMLName           xml.Name `xml:"AccessControlPolicy"`
		AccessControlList struct {
			Grants []struct {
				Grantee    struct{ ID, URI string }
				Permission string
			} `xml:"Grant"`
		}
	}
	if err := xmldoc.Parse(data, &document); err != nil {
		return false, err
	}
	hasOwner := false
	for _, grant := range document.AccessControlList.Grants {
		switch {
		case grant.Grantee.ID == ownerID && grant.Permission == "FULL_CONTROL":
			hasOwner = true
		case grant.Grantee.URI == allUsersURI && grant.Permission == "READ":
			isPublic = true
		default:
			return false, apierror.Unsupported("a grant other than FULL_CONTROL for the owner and READ for AllUsers")
		}
	}
	if !hasOwner {
		return false, apierror.Unsupported("an ACL without FULL_CONTROL for the owner")
	}
	return isPublic, nil
}

// readNewACL reads the ACL of PutBucketAcl or PutObjectAcl, and checks that the bucket permits it.
func (h *Handler) readNewACL(r *request) (isPublic bool, err error) {
	isPublic, err = h.readACL(r)
	if err != nil {
		return false, err
	}
	r.loggedACL = formatCannedACL(isPublic)
	if err := r.bucket.CheckACLsEnabled(); err != nil {
		return false, err
	}
	return isPublic, r.bucket.CheckNewACL(isPublic)
}

func (h *Handler) readACL(r *request) (isPublic bool, err error) {
	data, err := h.readDocument(r, maxSettingsSize)
	if err != nil {
		return false, err
	}
	switch name := r.getHeader("X-Amz-Acl"); {
	case name == "":
		return parseACLDocument(data)
	case len(data) > 0:
		return false, model.Errorf(model.CodeInvalidRequest, "the request has both x-amz-acl and an ACL document")
	default:
		return parseCannedACL(name)
	}
}

func (r *request) writeACL(isPublic bool) error {
	const grantee = `<Grant><Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type=`
	document := xmldoc.NewBuilder("AccessControlPolicy", 512)
	document.AddMarkup("<Owner>" + ownerMarkup + "</Owner><AccessControlList>")
	if isPublic {
		document.AddMarkup(grantee + `"Group"><URI>` + allUsersURI +
			"</URI></Grantee><Permission>READ</Permission></Grant>")
	}
	document.AddMarkup(grantee + `"CanonicalUser">` + ownerMarkup +
		"</Grantee><Permission>FULL_CONTROL</Permission></Grant>")
	document.Close("AccessControlList")
	return r.writeDocument(document)
}

func (h *Handler) getBucketACL(r *request) error {
	return r.writeACL(h.settings.getSettings(r.bucket).isListable)
}

func (h *Handler) putBucketACL(r *request) error {
	isPublic, err := h.readNewACL(r)
	if err != nil {
		return err
	}
	access := policy.Access{Action: policy.PutBucketACL, Header: r.describeNewACL(isPublic)}
	if err := r.requireAccess(access); err != nil {
		return err
	}
	// Only a public bucket has an ACL document.
	var document []byte
	if isPublic {
		document = []byte(publicRead)
	}
	return h.storeDocument(r, model.DocumentACL, document, http.StatusOK)
}

func (h *Handler) getObjectACL(r *request) error {
	if err := r.requireObject(); err != nil {
		return err
	}
	return r.writeACL(h.settings.getSettings(r.bucket).hasPublicACL(r.object))
}

func (h *Handler) putObjectACL(r *request) error {
	isPublic, err := h.readNewACL(r)
	if err != nil {
		return err
	}
	return h.updateObject(r, indexcmd.UpdateObject{IsPublic: &isPublic}, http.StatusOK)
}

func (h *Handler) updateObject(r *request, update indexcmd.UpdateObject, status int) error {
	if err := h.authorizeUpdate(r, &update); err != nil {
		return err
	}
	return h.commitUpdate(r, update, status)
}

// commitUpdate follows the authorization of update.
func (h *Handler) commitUpdate(r *request, update indexcmd.UpdateObject, status int) error {
	update.Target, update.Version = r.getTarget(), r.version
	result, err := h.index.CommitFor(r.Context(), r.requester, indexcmd.Command{UpdateObject: &update})
	if err != nil {
		return err
	}
	r.setVersionHeader(versionHeader, r.bucket, result.Version, result.IsNullVersion)
	return r.writeStatus(status)
}
