package s3

import (
	"encoding/xml"
	"net/http"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/policy"
	"photostore/internal/gateway/s3/xmldoc"
)

// bucketOwnerEnforced is the object ownership that turns ACLs off. The other two values change
// nothing, because one account owns every bucket and object.
const bucketOwnerEnforced = "BucketOwnerEnforced"

// publicAccessBlock is the stored and the transmitted form of a public access block.
// Every policy that the store accepts is public.
type publicAccessBlock struct {
	XMLName xml.Name `xml:"PublicAccessBlockConfiguration"`
	// The Block settings refuse new grants. The other two suspend the existing ones.
	BlockPublicACLs       bool `xml:"BlockPublicAcls"`
	IgnorePublicACLs      bool `xml:"IgnorePublicAcls"`
	BlockPublicPolicy     bool
	RestrictPublicBuckets bool
	Other                 *xmldoc.Unsupported `xml:",any"`
}

func (h *Handler) putPublicAccessBlock(r *request) error {
	var block publicAccessBlock
	if err := h.readXML(r, maxSettingsSize, &block); err != nil {
		return err
	}
	if err := r.requireFormat2("a public access block"); err != nil {
		return err
	}
	document, err := xml.Marshal(block)
	if err != nil {
		return err
	}
	return h.storeDocument(r, model.DocumentPublicAccessBlock, document, http.StatusOK)
}

// requireFormat2 refuses a setting that a gateway of release 0.1.0 would not enforce.
func (r *request) requireFormat2(setting string) error {
	if r.format < model.Format2 {
		return model.Errorf(model.CodeInvalidRequest,
			"%s can be set once every process of the cluster is upgraded", setting)
	}
	return nil
}

// addOwnership adds the object ownership to a bucket's documents, if it agrees with the ACL in them.
func (r *request) addOwnership(documents map[model.DocumentKind][]byte, ownership string) error {
	switch {
	case ownership == "ObjectWriter" || ownership == "BucketOwnerPreferred":
	case ownership != bucketOwnerEnforced:
		return model.Errorf(model.CodeInvalidArgument,
			"the object ownership must be BucketOwnerEnforced, BucketOwnerPreferred or ObjectWriter, not %.64q", ownership)
	case documents[model.DocumentACL] != nil:
		return model.Errorf(apierror.InvalidBucketACLWithObjectOwnership, "%s needs the bucket ACL private", ownership)
	default:
		if err := r.requireFormat2(ownership); err != nil {
			return err
		}
	}
	documents[model.DocumentOwnership] = []byte(ownership)
	return nil
}

func (h *Handler) putOwnership(r *request) error {
	var controls struct {
		XMLName xml.Name `xml:"OwnershipControls"`
		Rule    struct {
			ObjectOwnership string
			Other           *xmldoc.Unsupported `xml:",any"`
		}
		Other *xmldoc.Unsupported `xml:",any"`
	}
	if err := h.readXML(r, maxSettingsSize, &controls); err != nil {
		return err
	}
	documents := map[model.DocumentKind][]byte{model.DocumentACL: r.bucket.Documents[model.DocumentACL]}
	if err := r.addOwnership(documents, controls.Rule.ObjectOwnership); err != nil {
		return err
	}
	return h.storeDocument(r, model.DocumentOwnership, documents[model.DocumentOwnership], http.StatusOK)
}

func (h *Handler) getOwnership(r *request) error {
	ownership := r.bucket.Documents[model.DocumentOwnership]
	if ownership == nil {
		return model.Errorf(apierror.OwnershipControlsNotFound, "the bucket %q has no ownership controls", r.bucketName)
	}
	document := xmldoc.NewBuilder("OwnershipControls", 0)
	document.Open("Rule")
	document.AddText("ObjectOwnership", string(ownership))
	document.Close("Rule")
	return r.writeDocument(document)
}

// checkNewACL refuses a public ACL, of the bucket or an object, that the bucket's settings forbid.
func (h *Handler) checkNewACL(bucket *model.Bucket, isPublic bool) error {
	if !isPublic {
		return nil
	}
	switch settings := h.settings.getSettings(bucket); {
	case settings.disablesACLs:
		return newACLsDisabledError(bucket)
	case settings.block.BlockPublicACLs:
		return model.Errorf(apierror.AccessDenied, "the bucket %q has BlockPublicAcls set", bucket.Name)
	}
	return nil
}

func newACLsDisabledError(bucket *model.Bucket) error {
	return model.Errorf(apierror.AccessControlListNotSupported,
		"the bucket %q has no ACLs, because its object ownership is %s", bucket.Name, bucketOwnerEnforced)
}

func (h *Handler) putPolicy(r *request) error {
	data, err := h.readDocument(r, policy.MaxSize)
	if err != nil {
		return err
	}
	parsed, err := policy.Parse(data, r.bucketName)
	if err != nil {
		return err
	}
	if h.settings.getSettings(r.bucket).block.BlockPublicPolicy {
		return model.Errorf(apierror.AccessDenied, "the bucket %q has BlockPublicPolicy set", r.bucketName)
	}
	if parsed.HasCondition() {
		if err := r.requireFormat2("a policy with a Condition"); err != nil {
			return err
		}
	}
	return h.storeDocument(r, model.DocumentPolicy, data, http.StatusNoContent)
}

func (h *Handler) getPolicyStatus(r *request) error {
	document := xmldoc.NewBuilder("PolicyStatus", 0)
	isListable := h.settings.getSettings(r.bucket).isListable
	document.AddBool("IsPublic", isListable || r.bucket.Documents[model.DocumentPolicy] != nil)
	return r.writeDocument(document)
}
