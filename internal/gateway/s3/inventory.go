package s3

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/policy"
	"photostore/internal/gateway/s3/xmldoc"
)

const (
	bucketARNPrefix = "arn:aws:s3:::"
	// maxInventoryPrefixSize leaves room in a key for the bucket, the ID and the name of a file.
	maxInventoryPrefixSize = 512
	maxAccountIDSize       = 64
)

// inventoryIDPattern excludes "." and "..", which a client would resolve in the path of a report.
var inventoryIDPattern = regexp.MustCompile(`^[A-Za-z0-9_-][A-Za-z0-9._-]{0,63}$`)

// inventoryDocument is the element InventoryConfiguration.
type inventoryDocument struct {
	XMLName     xml.Name `xml:"InventoryConfiguration"`
	ID          string   `xml:"Id"`
	IsEnabled   *bool
	Destination struct {
		S3BucketDestination inventoryDestinationElement
		Other               *xmldoc.Unsupported `xml:",any"`
	}
	Filter *struct {
		Prefix string
		Other  *xmldoc.Unsupported `xml:",any"`
	}
	IncludedObjectVersions string
	OptionalFields         struct {
		Field []string
		Other *xmldoc.Unsupported `xml:",any"`
	}
	Schedule struct {
		Frequency string
		Other     *xmldoc.Unsupported `xml:",any"`
	}
	Other *xmldoc.Unsupported `xml:",any"`
}

type inventoryDestinationElement struct {
	AccountID              string `xml:"AccountId"`
	Bucket, Format, Prefix string
	Encryption             struct {
		ServerSide *string             `xml:"SSE-S3"`
		Other      *xmldoc.Unsupported `xml:",any"`
	}
	Other *xmldoc.Unsupported `xml:",any"`
}

// parseChoice reports whether text, the content of the named element, is the second of its two values.
func parseChoice(name, text, first, second string) (isSecond bool, err error) {
	if text != first && text != second {
		return false, model.Errorf(apierror.MalformedXML, "%s must be %s or %s, not %.64q", name, first, second, text)
	}
	return text == second, nil
}

// convert leaves BucketID to the caller.
func (e *inventoryDestinationElement) convert() (destination model.InventoryDestination, err error) {
	name, isARN := strings.CutPrefix(e.Bucket, bucketARNPrefix)
	switch {
	case !isARN || ValidateBucketName(name) != nil:
		return destination, model.Errorf(model.CodeInvalidArgument,
			"the destination must have the form %sBUCKET, not %.100q", bucketARNPrefix, e.Bucket)
	case len(e.Prefix) > maxInventoryPrefixSize || len(e.AccountID) > maxAccountIDSize ||
		strings.ContainsAny(e.Prefix, "\r\n"):
		return destination, model.Errorf(model.CodeInvalidArgument,
			"the destination's Prefix must be one line of at most %d bytes, and its AccountId at most %d bytes",
			maxInventoryPrefixSize, maxAccountIDSize)
	case e.Format == "ORC":
		return destination, apierror.Unsupported("the inventory format ORC")
	}
	destination = model.InventoryDestination{
		BucketName: name, Prefix: e.Prefix, AccountID: e.AccountID, AsksForEncryption: e.Encryption.ServerSide != nil,
	}
	destination.IsParquet, err = parseChoice("Format", e.Format, "CSV", "Parquet")
	return destination, err
}

func parseInventory(data []byte) (*model.Inventory, error) {
	var document inventoryDocument
	if err := xmldoc.Parse(data, &document); err != nil {
		return nil, err
	}
	if document.IsEnabled == nil {
		return nil, model.Errorf(apierror.MalformedXML, "InventoryConfiguration must have IsEnabled")
	}
	if !inventoryIDPattern.MatchString(document.ID) {
		return nil, model.Errorf(model.CodeInvalidArgument,
			"the Id %.64q must be 1 to 64 letters, digits, dots, hyphens and underscores, and not begin with a dot",
			document.ID)
	}
	inventory := &model.Inventory{ID: document.ID, IsEnabled: *document.IsEnabled}
	for _, field := range document.OptionalFields.Field {
		if !slices.Contains(model.InventoryFields, field) {
			return nil, apierror.Unsupported("the inventory field %.64q", field)
		}
		if !slices.Contains(inventory.OptionalFields, field) {
			inventory.OptionalFields = append(inventory.OptionalFields, field)
		}
	}
	var errs [4]error
	if document.Filter != nil {
		inventory.Prefix, errs[0] = &document.Filter.Prefix, validateKey(document.Filter.Prefix)
	}
	inventory.Destination, errs[1] = document.Destination.S3BucketDestination.convert()
	inventory.IsWeekly, errs[2] = parseChoice("Frequency", document.Schedule.Frequency, "Daily", "Weekly")
	inventory.IncludesAllVersions, errs[3] = parseChoice(
		"IncludedObjectVersions", document.IncludedObjectVersions, "Current", "All")
	return inventory, cmp.Or(errs[:]...)
}

// addInventory appends the content of the element InventoryConfiguration.
func addInventory(document *xmldoc.Builder, inventory *model.Inventory) {
	document.AddText("Id", inventory.ID)
	document.AddBool("IsEnabled", inventory.IsEnabled)
	destination := &inventory.Destination
	document.AddMarkup("<Destination><S3BucketDestination>")
	document.AddOptionalText("AccountId", destination.AccountID)
	document.AddText("Bucket", bucketARNPrefix+destination.BucketName)
	document.AddText("Format", destination.GetFormatName())
	document.AddOptionalText("Prefix", destination.Prefix)
	if destination.AsksForEncryption {
		document.AddMarkup("<Encryption><SSE-S3/></Encryption>")
	}
	document.AddMarkup("</S3BucketDestination></Destination>")
	if inventory.Prefix != nil {
		document.Open("Filter")
		document.AddText("Prefix", *inventory.Prefix)
		document.Close("Filter")
	}
	versions, frequency := "Current", "Daily"
	if inventory.IncludesAllVersions {
		versions = "All"
	}
	if inventory.IsWeekly {
		frequency = "Weekly"
	}
	document.AddText("IncludedObjectVersions", versions)
	if len(inventory.OptionalFields) > 0 {
		document.Open("OptionalFields")
		for _, field := range inventory.OptionalFields {
			document.AddText("Field", field)
		}
		document.Close("OptionalFields")
	}
	document.AddMarkup("<Schedule><Frequency>" + frequency + "</Frequency></Schedule>")
}

func (h *Handler) putInventory(r *request) error {
	data, err := h.readDocument(r, maxSettingsSize)
	if err != nil {
		return err
	}
	inventory, err := parseInventory(data)
	if err = cmp.Or(err, h.requireFormat6("an inventory")); err != nil {
		return err
	}
	if id := r.query.GetValue("id"); id != inventory.ID {
		return model.Errorf(model.CodeInvalidArgument,
			"the query parameter id is %.64q, but the element Id is %q", id, inventory.ID)
	}
	destination := &inventory.Destination
	resolution, err := h.index.Resolve(r.Context(), r.getAccessKeyID(), destination.BucketName, "", model.LatestVersion)
	if err != nil {
		return err
	}
	if resolution.Bucket == nil {
		return model.Errorf(model.CodeInvalidArgument,
			"the destination bucket %q does not exist", destination.BucketName)
	}
	// The reports are written without an access key, so the caller must be allowed to write them itself.
	report := policy.Access{Action: policy.PutObject, Key: inventory.GetKeyPrefix(r.bucketName)}
	if decision := r.decideAccess(resolution.Bucket, &report); !decision.IsAllowed() {
		return r.newAccessDeniedError(destination.BucketName, report.Action, decision)
	}
	destination.BucketID = resolution.Bucket.ID
	return h.changeInventory(r, inventory)
}

func (h *Handler) deleteInventory(r *request) error {
	if id := r.query.GetValue("id"); r.bucket.FindInventory(id) == nil {
		return model.NewNoSuchInventoryError(r.bucketName, id)
	}
	return h.changeInventory(r, nil)
}

func (h *Handler) changeInventory(r *request, inventory *model.Inventory) error {
	change := &indexcmd.InventoryChange{ID: r.query.GetValue("id"), Inventory: inventory}
	return h.updateBucket(r, &indexcmd.UpdateBucket{Bucket: r.bucket.ID, Inventory: change}, http.StatusNoContent)
}

// getInventory serves GetBucketInventoryConfiguration and, without an ID, ListBucketInventoryConfigurations.
// One page holds all inventories of a bucket.
func (h *Handler) getInventory(r *request) error {
	id, hasID := r.query.FindValue("id")
	if hasID {
		inventory := r.bucket.FindInventory(id)
		if inventory == nil {
			return model.NewNoSuchInventoryError(r.bucketName, id)
		}
		document := xmldoc.NewBuilder("InventoryConfiguration", 0)
		addInventory(document, inventory)
		return r.writeDocument(document)
	}
	document := xmldoc.NewBuilder("ListInventoryConfigurationsResult", 0)
	for index := range r.bucket.Inventories {
		document.Open("InventoryConfiguration")
		addInventory(document, &r.bucket.Inventories[index])
		document.Close("InventoryConfiguration")
	}
	document.AddBool("IsTruncated", false)
	return r.writeDocument(document)
}
