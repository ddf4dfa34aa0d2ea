package s3

import (
	"net/http"
	"slices"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/policy"
	"photostore/internal/gateway/s3/xmldoc"
)

func (h *Handler) putPolicy(r *request) error {
	data, err := h.readDocument(r, policy.MaxSize)
	if err != nil {
		return err
	}
	parsed, err := policy.ParseBucketPolicy(data, r.bucketName)
	if err != nil {
		return err
	}
	update := &indexcmd.UpdateBucket{Bucket: r.bucket.ID, DocumentKind: model.DocumentPolicy, Document: data}
	if parsed.NeedsFormat6() {
		if err := h.requireFormat6("a policy that does more than grant public reads"); err != nil {
			return err
		}
		if strings.EqualFold(r.getHeader("X-Amz-Confirm-Remove-Self-Bucket-Access"), "true") {
			return apierror.Unsupported("locking the owner of all buckets out of a policy")
		}
		if err := h.checkPrincipalsExist(r, parsed.ListAccessKeyIDs()); err != nil {
			return err
		}
		update.IsPrivatePolicy = !parsed.IsPublic()
	}
	return h.updateBucket(r, update, http.StatusNoContent)
}

// checkPrincipalsExist keeps a misspelled principal from making a Deny ineffective.
func (h *Handler) checkPrincipalsExist(r *request, accessKeyIDs []string) error {
	if len(accessKeyIDs) == 0 {
		return nil
	}
	result, err := h.queryRows(r, indexquery.Query{ListAccessKeys: true})
	if err != nil {
		return err
	}
	for _, id := range accessKeyIDs {
		if !slices.ContainsFunc(result.AccessKeys, func(key model.AccessKey) bool { return key.ID == id }) {
			return model.Errorf(apierror.MalformedPolicy,
				"the policy Principal %.200q does not exist; `photostore key list` shows the access key IDs", id)
		}
	}
	return nil
}

func (h *Handler) getPolicyStatus(r *request) error {
	document, settings := xmldoc.NewBuilder("PolicyStatus", 0), h.settings.getSettings(r.bucket)
	document.AddBool("IsPublic", settings.isListable || settings.hasPublicPolicy)
	return r.writeDocument(document)
}
