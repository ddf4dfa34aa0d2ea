package s3

import (
	"encoding/xml"
	"net/http"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/xmldoc"
)

// publicAccessBlock is the stored and the transmitted form of a public access block.
type publicAccessBlock struct {
	XMLName xml.Name `xml:"PublicAccessBlockConfiguration"`
	// The Block settings refuse new grants; see model.Bucket.CheckNewDocument. The other
	// two suspend the existing ones.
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
	document, err := xml.Marshal(block)
	if err != nil {
		return err
	}
	return h.storeDocument(r, model.DocumentPublicAccessBlock, document, http.StatusOK)
}

// addOwnership adds the object ownership to a bucket's documents, if it agrees with the ACL in them.
func (r *request) addOwnership(documents map[model.DocumentKind][]byte, ownership string) error {
	switch {
	case ownership == "ObjectWriter" || ownership == "BucketOwnerPreferred":
	case ownership != model.BucketOwnerEnforced:
		return model.Errorf(model.CodeInvalidArgument,
			"the object ownership must be BucketOwnerEnforced, BucketOwnerPreferred or ObjectWriter, not %.64q",
			ownership)
	}
	documents[model.DocumentOwnership] = []byte(ownership)
	bucket := model.Bucket{Documents: documents}
	return bucket.CheckNewDocument(model.DocumentOwnership, []byte(ownership))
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
